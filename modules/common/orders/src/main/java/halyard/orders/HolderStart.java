package halyard.orders;

/**
 * What the journal keeps about the start of the program that has a session's {@link Generation}.
 *
 * @param millis it started no earlier, by the shard's clock; 0 if that is not known
 * @param clearedRanks this many ranks, from its own up, have been compared with it, and it is held against none of them
 */
public record HolderStart(long millis, long clearedRanks) {
    private static final int RANK_BITS = 20;
    private static final long MAX_RANKS = (1L << RANK_BITS) - 1;
    private static final long MAX_MILLIS = (1L << 42) - 1;

    public HolderStart {
        millis = millis > 0 && millis <= MAX_MILLIS ? millis : 0;
        clearedRanks = millis == 0 ? 0 : Math.min(clearedRanks, MAX_RANKS);
    }

    public static HolderStart unpack(long packed) {
        return new HolderStart(packed >>> RANK_BITS, packed & MAX_RANKS);
    }

    /** It is 0 for an unknown start, and rises as ranks are cleared. */
    public long packed() {
        return millis << RANK_BITS | clearedRanks;
    }

    public HolderStart clearing(long ranks) {
        return new HolderStart(millis, Math.max(clearedRanks, ranks));
    }
}
