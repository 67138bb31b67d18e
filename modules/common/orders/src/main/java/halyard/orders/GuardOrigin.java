package halyard.orders;

import java.util.List;

/**
 * What another gateway needs to carry a holder's request for cancel-on-disconnect to the shards that lack it.
 *
 * @param count how often the holder's connection had asked, or 0 if no holder has
 * @param hasSharer a sharer's request went with it
 * @param asked by shard, what its gateway knew then. It is empty if there is nothing to carry.
 */
public record GuardOrigin(int count, boolean hasSharer, List<EraPosition> asked) {
    /** So that an entry is bounded. On any later shard, a carried request has seen nothing. */
    public static final int MAX_SHARDS = 24;

    public static final GuardOrigin OF_SHARER = new GuardOrigin(0, true, List.of());

    public GuardOrigin {
        asked = List.copyOf(asked.subList(0, Math.min(asked.size(), MAX_SHARDS)));
    }

    public EraPosition askedOn(int shard) {
        return shard < asked.size() ? asked.get(shard) : EraPosition.START;
    }

    /** For a request that is not to be carried on. */
    public GuardOrigin withoutPositions() {
        return new GuardOrigin(count, hasSharer, List.of());
    }

    public static GuardOrigin read(ByteReader in) {
        return new GuardOrigin(in.readVarInt(), in.readByte() != 0, EncodedLists.readCounted(in, EraPosition::read));
    }

    public void write(ByteWriter out) {
        out.writeVarLong(count);
        out.writeByte(hasSharer ? 1 : 0);
        EncodedLists.writeCounted(asked, EraPosition::write, out);
    }
}
