package halyard.history;

import halyard.orders.ClientId;

/**
 * Hashes an ID in its scope to 44 bits. Stored runs depend on it.
 *
 * <p>For one account and ID, no two instruments agree in the low 20 bits. A fill doesn't name its instrument, so this
 * is what makes a fill's account and ID enough to confirm a hit.
 */
record IdHasher(long seed, int usedBits) {
    static final int BITS = 44;
    static final long MAX_HASH = (1L << BITS) - 1;

    private static final long ODD_SPREADER = 0x9E3779B97F5L;

    long hash(int account, int instrument, ClientId id) {
        long unscoped = id.hash(seed, account, 0) >>> (Long.SIZE - usedBits) << (BITS - usedBits);
        return (unscoped + instrument * ODD_SPREADER) & MAX_HASH;
    }
}
