package halyard.orders;

import org.jspecify.annotations.Nullable;

/** Orders a session's connections. Once one has acted on a shard, that shard takes only cancels from lower ones. */
public final class Generation {
    public static final long NONE = 0;

    private static final long BASE_LIMIT = 1L << 62;

    private Generation() {}

    /** Why a client can't give it, or null. The limit rises with the time, so that no session can use its generations up. */
    public static @Nullable String problem(long generation, long wallMicros) {
        return generation >= 1 && generation <= BASE_LIMIT + wallMicros ? null : "a generation must be 1 to 2^62";
    }
}
