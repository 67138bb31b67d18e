package halyard.check;

import halyard.orders.ByteReader;
import halyard.orders.Side;

/** A resting order in one of the record's snapshots, which are numbered from 1. */
record SnapshotOrder(int snapshot, long orderId, long priority, Side side, long price, long quantity) {
    void write(Coder out) {
        out.integer(snapshot);
        out.number(orderId);
        out.number(priority);
        out.constant(Wire.SIDES, side);
        out.number(price);
        out.number(quantity);
    }

    static SnapshotOrder read(ByteReader in) {
        return new SnapshotOrder(
                in.readVarInt(),
                in.readVarLong(),
                in.readVarLong(),
                Wire.SIDES[in.readVarInt()],
                in.readVarLong(),
                in.readVarLong());
    }
}
