package halyard.orders;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Orders a session's connections. Once one has acted on a shard, that shard takes only cancels from lower ones. Its upper
 * half is its program's <em>rank</em>, which shard 0 gives. The program counts its own connections in the lower half.
 */
public final class Generation {
    public static final long NONE = 0;

    private static final long BASE_LIMIT = 1L << 62;
    private static final long LIMIT_RISE_PER_MICRO = 1024;
    private static final int CONNECTION_BITS = 22;

    private Generation() {}

    public static long rankOf(long generation) {
        return generation >>> Integer.SIZE;
    }

    public static boolean areOfOneProgram(long generation, long other) {
        return generation >>> CONNECTION_BITS == other >>> CONNECTION_BITS;
    }

    /** Chance tells two programs apart if shard 0 has lost history, and gives a rank again. */
    public static long firstOf(long rank, RandomGenerator random) {
        return rank << Integer.SIZE | random.nextLong(1L << (Integer.SIZE - CONNECTION_BITS)) << CONNECTION_BITS;
    }

    /** Why a client can't give it, or null. The limit rises with the time, so that no session can use its generations up. */
    public static @Nullable String problem(long generation, long wallMicros) {
        return generation >= 1 && (generation - BASE_LIMIT) / LIMIT_RISE_PER_MICRO <= wallMicros
                ? null
                : "a generation must be 1 to 2^62";
    }
}
