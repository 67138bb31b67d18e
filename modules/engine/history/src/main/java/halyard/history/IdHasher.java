package halyard.history;

import halyard.orders.ClientId;

/**
 * Hashes an ID in its scope to all 63 bits of a positive long. Stored runs depend on it.
 *
 * <p>For one account and ID, no two instruments agree in the low 20 bits of the {@link #head}. A fill doesn't name its
 * instrument, so this is what makes a fill's account and ID enough to confirm a hit.
 */
record IdHasher(long seed, int usedBits) {
    static final int BITS = 63;
    static final long MAX_HASH = Long.MAX_VALUE;
    static final int HEAD_BITS = 44;
    static final int REST_BITS = BITS - HEAD_BITS;

    private static final long ODD_SPREADER = 0x9E3779B97F5L;

    /** The first bits. They are enough for what is in memory, and are all that releases before 0.3.0 stored. */
    static long head(long hash) {
        return hash >>> REST_BITS;
    }

    long hash(int account, int instrument, ClientId id) {
        long unscoped = id.hash(seed, account, 0) >>> (Long.SIZE - usedBits) << (BITS - usedBits);
        return (unscoped + ((instrument * ODD_SPREADER) << REST_BITS)) & MAX_HASH;
    }
}
