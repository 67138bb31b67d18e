package halyard.gateway.core.streams;

import java.util.concurrent.TimeUnit;

/**
 * When a session that has no cursor for a shard wants its reports to start.
 *
 * @param clockNs on this gateway's own clock
 * @param timeMicros the engines' time of day, which counts instead unless it is 0
 */
public record Moment(long clockNs, long timeMicros) {
    /** A client may name any number, and nothing may overflow. */
    private static final long MAX_AGE_NS = TimeUnit.DAYS.toNanos(36_500);

    public static Moment ofClock(long clockNs) {
        return new Moment(clockNs, 0);
    }

    public Moment notAfter(long nowNs) {
        return new Moment(Math.max(nowNs - MAX_AGE_NS, Math.min(clockNs, nowNs)), timeMicros);
    }

    boolean isTimeOfDay() {
        return timeMicros != 0;
    }
}
