package halyard.gateway.pool;

/**
 * How far apart a pool's workers take their turns. Many sessions send a packet each, and waking a worker for every packet
 * costs both ends more than the packet does. See journal/crowd-tail.md.
 */
final class TurnGaps {
    /** So few fill their packets anyway, and a shorter rest would cost more than it saves. */
    static final int SESSIONS_WITHOUT_GAP = 32;

    static final long MAX_NS = 2_000_000;

    /** The gap grows with the square root of a worker's sessions, since the first hundred make most of the wake-ups. */
    private static final long FIRST_SESSION_NS = 80_000;

    /** Every other worker's orders and acks pass it too. */
    private static final int UPLINK_TURNS_IN_A_GAP = 4;

    private TurnGaps() {}

    /** It goes by the whole pool, so a worker that has a crowd's few busiest sessions rests too. */
    static long ofWorkerNs(long sessionsOfPool, int workers) {
        double each = (double) Math.max(0, sessionsOfPool - SESSIONS_WITHOUT_GAP) / Math.max(1, workers);
        return Math.min(MAX_NS, (long) (FIRST_SESSION_NS * Math.sqrt(each)));
    }

    /** For the worker that also runs the uplink. */
    static long ofUplinkNs(long workersGapNs) {
        return workersGapNs / UPLINK_TURNS_IN_A_GAP;
    }
}
