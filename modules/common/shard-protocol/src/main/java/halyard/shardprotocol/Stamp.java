package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;

/** The epoch and time that a primary gives a batch. Along a shard's history they never go down. */
public record Stamp(int epoch, long micros) implements Comparable<Stamp> {
    /** Before every batch. */
    public static final Stamp NONE = new Stamp(0, 0);

    /** After all of an epoch's batches. */
    public static Stamp endOf(int epoch) {
        return new Stamp(epoch, Long.MAX_VALUE / 2);
    }

    public static Stamp read(ByteReader in) {
        return new Stamp(in.readVarInt(), in.readWord(Long.BYTES));
    }

    public void write(ByteWriter out) {
        out.writeVarLong(epoch);
        out.writeWord(micros, Long.BYTES);
    }

    public Stamp orLater(Stamp other) {
        return compareTo(other) < 0 ? other : this;
    }

    @Override
    public int compareTo(Stamp other) {
        return epoch == other.epoch ? Long.compare(micros, other.micros) : Integer.compare(epoch, other.epoch);
    }
}
