package halyard.gateway.core;

/** Until when an order may be sequenced, on the loop's clock, if its client gives no deadline. */
public final class Expiry {
    /** For an order that is shed before it reaches the core, whatever its own deadline. */
    public static final long SHED = 0;

    /** Half of the promised 2 seconds. The rest is for the way to the gateway and the way back. */
    public static final long LIFE_NS = 1_000_000_000;

    private Expiry() {}

    /** For input that came no earlier than that. */
    public static long ofInputSince(long sinceNs) {
        return Math.min(sinceNs, Long.MAX_VALUE - LIFE_NS) + LIFE_NS;
    }
}
