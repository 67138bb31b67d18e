package halyard.orders;

/** A final position of a shard, in the history of one era. */
public record EraPosition(int era, long position) {
    public static final EraPosition START = new EraPosition(0, 0);

    public EraPosition orLater(EraPosition other) {
        return other.era > era || (other.era == era && other.position > position) ? other : this;
    }

    public static EraPosition read(ByteReader in) {
        return new EraPosition(in.readVarInt(), in.readVarLong());
    }

    public void write(ByteWriter out) {
        out.writeVarLong(era);
        out.writeVarLong(position);
    }
}
