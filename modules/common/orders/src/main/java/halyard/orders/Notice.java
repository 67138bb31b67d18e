package halyard.orders;

/** Only an event: news of an instrument that changes no order. Volumes are unsigned, since a side's total may need 64 bits. */
public sealed interface Notice extends Control {
    int instrument();

    /** The instrument's last sequence number. A notice takes none. */
    long sequence();

    /** A call of this kind has begun, changed or ended. */
    record PhaseChange(int instrument, long sequence, TradingPhase phase, CallKind kind, TradingState state)
            implements Notice {}

    /** The state and phase in force: told with a delisting or a state that is set during a call, and shortly after a wider band has ended a hold. */
    record StateChange(int instrument, long sequence, TradingState state, MarketPhase phase) implements Notice {}

    /** What an uncross would give now. If that is nothing, the price is 0 and it has the best limits, with 0 for a side that has none. */
    record Indicative(int instrument, long sequence, long price, long demand, long supply, long bid, long offer)
            implements Notice {}

    /** What a call ended at. With no volume, it is the last price. A price of 0 withdraws it, after a bust. */
    record OfficialPrice(int instrument, long sequence, CallKind kind, long price, long volume, long timeMicros)
            implements Notice {}

    /**
     * An account's protection has tripped. Only its firm may see this.
     *
     * @param trip rises with each on its shard, and is 0 before {@link FeatureLevel#STORED_TRIPS}
     */
    record Freeze(int instrument, long sequence, int account, long trip) implements Notice {}

    /** The instrument is halted for good. */
    record Delisting(int instrument, long sequence) implements Notice {}

    /** A bust was asked for again. The first took the sequence number {@code first}. */
    record RepeatedBust(int instrument, long sequence, long first) implements Notice {}

    /** An operator asked for what can't be done. For a {@link Setting}, this stands in place of its event. */
    record Declined(int instrument, long sequence, Reason reason) implements Notice {}

    /** The order of the constants is stored. */
    enum Reason {
        NO_OPEN_ORDER,
        NO_SUCH_TRADE,
        NOT_OPEN,
        PRICE_OUTSIDE_BAND,
        DELISTED,
        /** The shard has all the risk limits or protections that it takes. */
        TOO_MANY,
        /** The same call has already opened or closed the instrument. */
        REPEATED_CALL,
        /** The day's positions are known, or another recount has taken this one's place. */
        NO_RECOUNT,
        /** The shard has already pulled quotes for that trip of protection. */
        REPEATED_TRIP
    }
}
