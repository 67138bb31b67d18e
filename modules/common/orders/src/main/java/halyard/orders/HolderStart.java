package halyard.orders;

/**
 * What the journal keeps about the start of the program that has a session's {@link Generation}.
 *
 * @param millis it started no earlier, by the shard's clock; 0 if that is not known
 * @param clearedRank the highest whose program was found not to be the earlier, counting its own rank as 1; or 0
 */
public record HolderStart(long millis, long clearedRank) {
    private static final int RANK_BITS = 20;
    private static final long MAX_RANK = (1L << RANK_BITS) - 1;
    private static final long MAX_MILLIS = (1L << 42) - 1;

    public HolderStart {
        millis = millis > 0 && millis <= MAX_MILLIS ? millis : 0;
        clearedRank = millis == 0 ? 0 : Math.min(clearedRank, MAX_RANK);
    }

    public static HolderStart unpack(long packed) {
        return new HolderStart(packed >>> RANK_BITS, packed & MAX_RANK);
    }

    /** It is 0 for an unknown start, and rises with the cleared rank. */
    public long packed() {
        return millis << RANK_BITS | clearedRank;
    }

    public HolderStart clearing(long rank) {
        return new HolderStart(millis, Math.max(clearedRank, rank));
    }
}
