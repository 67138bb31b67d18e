package halyard.orders;

/**
 * A request for cancel-on-disconnect, as the primary has judged it. It covers the session's untied orders, unless one of them came
 * after its gateway had read it. Only the matcher knows that.
 *
 * @param generation of the holder that asked, or 0
 * @param asked the last position that its gateway knew of then
 * @param isCurrent its client had outlived all that was last decided of the guard. So it sets the period, and covers tied orders.
 * @param core the random number of the gateway core that sent it, which orders its own requests
 * @param isPresent its connection was still there
 * @param isOfLevel8 the guard has had it since before {@link FeatureLevel#SEEN_GUARDS}, so it only confirms that as of {@code asked}
 */
public record GuardDecision(
        int session,
        int graceMs,
        long generation,
        long asked,
        boolean isCurrent,
        long core,
        boolean isPresent,
        boolean isOfLevel8,
        GuardOrigin origin)
        implements Control {
    /** Of a request that a gateway has carried from another shard. */
    public static final long NO_CORE = 0;

    public static final int MAX_ENCODED_LENGTH = 48 + 15 * GuardOrigin.MAX_SHARDS;

    private static final int CURRENT = 1;
    private static final int PRESENT = 2;
    private static final int OF_LEVEL_8 = 4;

    public GuardDecision {
        if (session <= 0 || SessionKey.number(session) == 0 || Setting.Guard.problem(graceMs) != null) {
            throw new IllegalArgumentException("a session or its grace period is out of range");
        }
    }

    /** If so, only a sharer's order can have come after it. */
    public boolean isOfHolder() {
        return generation != Generation.NONE;
    }

    static GuardDecision readFields(ByteReader in) {
        int flags = in.readByte();
        return new GuardDecision(
                in.readVarInt(),
                in.readVarInt(),
                in.readVarLong(),
                in.readVarLong(),
                (flags & CURRENT) != 0,
                in.readWord(Long.BYTES),
                (flags & PRESENT) != 0,
                (flags & OF_LEVEL_8) != 0,
                GuardOrigin.read(in));
    }

    void writeFields(ByteWriter out) {
        out.writeByte((isCurrent ? CURRENT : 0) | (isPresent ? PRESENT : 0) | (isOfLevel8 ? OF_LEVEL_8 : 0));
        out.writeVarLong(session);
        out.writeVarLong(graceMs);
        out.writeVarLong(generation);
        out.writeVarLong(asked);
        out.writeWord(core, Long.BYTES);
        origin.write(out);
    }
}
