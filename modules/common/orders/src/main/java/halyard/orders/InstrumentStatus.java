package halyard.orders;

import java.util.ArrayList;
import java.util.List;

/** What an instrument takes: its state, its largest order in lots, and its band in ticks. Each end is allowed. */
public record InstrumentStatus(int instrument, TradingState state, long maxQuantity, long minPrice, long maxPrice) {
    private static final TradingState[] STATES = TradingState.values();

    /** Open, with the widest limits. Every instrument is listed so. */
    public static InstrumentStatus unrestricted(int instrument) {
        return new InstrumentStatus(instrument, TradingState.OPEN, Action.MAX_QUANTITY, 1, Action.MAX_PRICE);
    }

    /** What it becomes by a setting of this instrument. */
    public InstrumentStatus with(Setting setting) {
        if (setting instanceof Setting.Trading trading) {
            return new InstrumentStatus(instrument, trading.state(), maxQuantity, minPrice, maxPrice);
        }
        return setting instanceof Setting.Limits set
                ? new InstrumentStatus(instrument, state, set.maxQuantity(), set.minPrice(), set.maxPrice())
                : this;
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
                    in.readVarLong()));
        }
        return statuses;
    }
}
