package halyard.shardprotocol;

/**
 * Names a keeper of pledges, and its <i>term</i>. The high bits are drawn once for a machine's memory, which one process has
 * at a time. The low ones count the terms. A keeper seals only the pledges of its present term, but still rules on the earlier.
 */
public final class KeeperNonce {
    /** In place of the asker's life: the pledge is to be broken if no two lives have had it sealed. */
    public static final long ANY_ONE_LIFE = -1;

    private static final long TERM_BITS = 0xffff;

    private KeeperNonce() {}

    /** Never 0. */
    public static long first(long random) {
        return (random & ~TERM_BITS) | 1;
    }

    public static boolean isLast(long nonce) {
        return (nonce & TERM_BITS) == TERM_BITS;
    }

    public static boolean isSameKeeper(long one, long other) {
        return one != 0 && other != 0 && (one & ~TERM_BITS) == (other & ~TERM_BITS);
    }

    public static boolean isLater(long one, long than) {
        return isSameKeeper(one, than) && one > than;
    }
}
