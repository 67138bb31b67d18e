package halyard.orders;

import org.jspecify.annotations.Nullable;

/** Orders a session's connections. Once one has acted on a shard, that shard takes only cancels from lower ones. */
public final class Generation {
    public static final long NONE = 0;

    private static final long BASE_LIMIT = 1L << 62;
    /**
     * More than a library's logons between two actions, and as microseconds less than a program takes to start. It
     * differs from the libraries' own leap, so that two from one generation don't tie.
     */
    private static final long LEAP = 100_000;

    private Generation() {}

    /** Passes the logons that its owner has made without acting. It stops at 2^62, or it could outrun the clients' limit. */
    public static long leapFrom(long journaled) {
        return Math.max(journaled, Math.min(journaled + LEAP, BASE_LIMIT));
    }

    /** Why a client can't give it, or null. The limit rises with the time, so that no session can use its generations up. */
    public static @Nullable String problem(long generation, long wallMicros) {
        return generation >= 1 && generation <= BASE_LIMIT + wallMicros ? null : "a generation must be 1 to 2^62";
    }
}
