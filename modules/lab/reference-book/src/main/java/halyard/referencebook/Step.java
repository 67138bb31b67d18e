package halyard.referencebook;

import halyard.orders.CallKind;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** One of the things that an {@link Input} made happen. */
public sealed interface Step {
    int instrument();

    /** The number that the step took. A {@link Notice} takes none, and names the last one taken. */
    long sequence();

    /** One order's result and fills. That order is the taker of each. */
    record OfOrder(int instrument, long sequence, Cause cause, Ruling ruling) implements Step {}

    /** A trade is undone. */
    record Bust(int instrument, long sequence, Execution trade) implements Step {}

    /** A step that changes no order. */
    sealed interface Notice extends Step {}

    /** A call of this kind has begun, changed or ended. */
    record PhaseChange(int instrument, long sequence, TradingPhase phase, CallKind kind, TradingState state)
            implements Notice {}

    /** What an uncross would give now. If that is nothing, the best limits, with 0 for a side that has none. */
    record Indicative(
            int instrument, long sequence, @Nullable AuctionPrice price, long bid, long offer) implements Notice {}

    /** What a call ended at. With no volume, it is the last price. */
    record OfficialPrice(int instrument, long sequence, CallKind kind, long price, BigInteger volume, long timeMicros)
            implements Notice {}

    /** An account's protection has tripped. */
    record Freeze(int instrument, long sequence, int account, long trip) implements Notice {}

    /** The instrument is halted for good. */
    record Delisting(int instrument, long sequence) implements Notice {}

    /** The first answer to a bust that was asked for again. */
    record RepeatedBust(int instrument, long sequence, Bust first) implements Notice {}

    /** An operator asked for what can't be done. */
    record Declined(int instrument, long sequence, Reason reason) implements Notice {}

    /** Why an operator's input was declined. */
    enum Reason {
        NO_OPEN_ORDER,
        NO_SUCH_TRADE,
        NOT_OPEN,
        PRICE_OUTSIDE_BAND,
        DELISTED,
        REPEATED_CALL
    }
}
