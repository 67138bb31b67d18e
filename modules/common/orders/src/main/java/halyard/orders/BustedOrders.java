package halyard.orders;

import org.jspecify.annotations.Nullable;

/** The two orders of a trade, just after its bust. One that had ended by then is null. */
public record BustedOrders(
        @Nullable OpenOrder buy, @Nullable OpenOrder sell) {
    public static final int MAX_ENCODED_LENGTH = 2 * (1 + OpenOrder.MAX_ENCODED_LENGTH);

    public static BustedOrders read(ByteReader in) {
        return new BustedOrders(readSide(in), readSide(in));
    }

    public @Nullable OpenOrder of(Side side) {
        return side == Side.BUY ? buy : sell;
    }

    public void write(ByteWriter out) {
        for (Side side : Side.values()) {
            OpenOrder order = of(side);
            out.writeByte(order == null ? 0 : 1);
            if (order != null) {
                order.write(out);
            }
        }
    }

    private static @Nullable OpenOrder readSide(ByteReader in) {
        if (in.readByte() == 0) {
            return null;
        }
        var order = new OpenOrder();
        order.read(in);
        return order;
    }
}
