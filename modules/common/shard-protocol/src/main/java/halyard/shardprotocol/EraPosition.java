package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;

/** A final position of a shard, in the history of one era. */
public record EraPosition(int era, long position) {
    public static final EraPosition START = new EraPosition(0, 0);

    public EraPosition orLater(EraPosition other) {
        return other.era > era || (other.era == era && other.position > position) ? other : this;
    }

    static EraPosition read(ByteReader in) {
        return new EraPosition(in.readVarInt(), in.readVarLong());
    }

    void write(ByteWriter out) {
        out.writeVarLong(era);
        out.writeVarLong(position);
    }
}
