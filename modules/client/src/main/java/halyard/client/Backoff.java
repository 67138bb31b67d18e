package halyard.client;

/** How long to wait before an action is sent again. It has no random part, so that actions keep their order. */
public final class Backoff {
    /** How many different pauses there are. */
    public static final int STEPS = 6;

    private static final long FIRST_NS = 4_000_000;

    private Backoff() {}

    /** 4 ms after the first attempt and doubling to 128 ms, or the gateway's delay if that is longer. */
    public static long afterNs(int attempts, int retryAfterMs) {
        return Math.max(retryAfterMs * 1_000_000L, FIRST_NS << (Math.min(attempts, STEPS) - 1));
    }
}
