package halyard.orders;

import java.util.ArrayList;
import java.util.List;

/** What an instrument takes: its state, its largest order in lots, its band in ticks, and its phase. Each end is allowed. */
public record InstrumentStatus(
        int instrument, TradingState state, long maxQuantity, long minPrice, long maxPrice, MarketPhase phase) {
    private static final TradingState[] STATES = TradingState.values();

    /** Open, with the widest limits. Every instrument is listed so. */
    public static InstrumentStatus unrestricted(int instrument) {
        return new InstrumentStatus(
                instrument, TradingState.OPEN, Action.MAX_QUANTITY, 1, Action.MAX_PRICE, MarketPhase.CONTINUOUS);
    }

    /** What it becomes by a change of this instrument. */
    public InstrumentStatus with(StatusChange change) {
        return with(change.setting()).in(change.setting() instanceof Setting.Trading ? change.phase() : phase);
    }

    /** The same, but the phase stays. */
    public InstrumentStatus with(Setting setting) {
        if (setting instanceof Setting.Trading trading) {
            return new InstrumentStatus(instrument, trading.state(), maxQuantity, minPrice, maxPrice, phase);
        }
        return setting instanceof Setting.Limits set
                ? new InstrumentStatus(instrument, state, set.maxQuantity(), set.minPrice(), set.maxPrice(), phase)
                : this;
    }

    public InstrumentStatus in(MarketPhase next) {
        return new InstrumentStatus(instrument, state, maxQuantity, minPrice, maxPrice, next);
    }

    public boolean hasMaxQuantity() {
        return maxQuantity < Action.MAX_QUANTITY;
    }

    public boolean hasMinPrice() {
        return minPrice > 1;
    }

    public boolean hasMaxPrice() {
        return maxPrice < Action.MAX_PRICE;
    }

    public void write(ByteWriter out) {
        out.writeVarLong(instrument);
        out.writeByte(state.ordinal());
        out.writeVarLong(maxQuantity);
        out.writeVarLong(minPrice);
        out.writeVarLong(maxPrice);
        out.writeByte(phase.ordinal());
    }

    /** Reads up to the reader's limit, or throws {@link MalformedDataException}. */
    public static List<InstrumentStatus> readAll(ByteReader in) {
        var statuses = new ArrayList<InstrumentStatus>();
        while (in.hasMore()) {
            statuses.add(new InstrumentStatus(
                    in.readVarInt(),
                    ByteReader.constant(STATES, in.readByte()),
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readVarLong(),
                    ByteReader.constant(MarketPhase.values(), in.readByte())));
        }
        return statuses;
    }
}
