package halyard.web.net;

/** A rate, with bursts of up to a second's worth. */
public final class Allowance {
    private static final long SECOND_NS = 1_000_000_000;

    private final long costNs;
    /** When it would be whole again. */
    private long wholeNs;

    public Allowance(int perSecond) {
        costNs = SECOND_NS / perSecond;
    }

    public boolean take(long nowNs) {
        if (wholeNs - nowNs >= SECOND_NS) {
            return false;
        }
        wholeNs = Math.max(wholeNs, nowNs) + costNs;
        return true;
    }
}
