package halyard.gateway.core.orders;

import halyard.orders.ActionKind;

/** Until when an order may be sequenced, on the loop's clock, if its client gives no deadline. */
public final class Expiry {
    /** Half of the promised 2 seconds. The rest is for the way to the gateway and the way back. */
    public static final long LIFE_NS = 1_000_000_000;

    /** An action that is submitted with this is never sequenced. As a resubmission it still gets its first outcome. */
    public static final long PAST = 0;

    private Expiry() {}

    /** Marks the expiry of a request from a connection that is being shed. A marked one lies in the past. */
    public static long shed(long expiresNs) {
        return -Math.max(1, Math.abs(expiresNs));
    }

    public static boolean isShed(long expiresNs) {
        return expiresNs < 0;
    }

    /** Without the mark. Shedding expires a new order or replace, and leaves the others their own time. */
    static long of(ActionKind kind, long expiresNs) {
        return kind.isUrgent() ? Math.abs(expiresNs) : Math.max(PAST, expiresNs);
    }

    /** How long ago the input with this expiry, marked or not, may have come. */
    public static long ageOfInput(long expiresNs, long nowNs) {
        return Math.max(0, nowNs + LIFE_NS - Math.abs(expiresNs));
    }

    /** For input that came no earlier than that. */
    public static long ofInputSince(long sinceNs) {
        return Math.min(sinceNs, Long.MAX_VALUE - LIFE_NS) + LIFE_NS;
    }
}
