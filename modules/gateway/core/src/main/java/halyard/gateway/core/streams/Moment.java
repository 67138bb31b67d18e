package halyard.gateway.core.streams;

import halyard.gateway.core.Shard;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * When a session that has no cursor for a shard wants its reports to start.
 *
 * @param clockNs on this gateway's own clock
 * @param timeMicros the engines' time of day, which counts instead unless it is 0
 * @param fastestMicros for a time of day, what the fastest shard's clocks showed at {@code clockNs}
 */
public record Moment(long clockNs, long timeMicros, long fastestMicros) {
    /** A client may name any number, and nothing may overflow. */
    private static final long MAX_AGE_NS = TimeUnit.DAYS.toNanos(36_500);

    public Moment(long clockNs, long timeMicros) {
        this(clockNs, timeMicros, 0);
    }

    public static Moment ofClock(long clockNs) {
        return new Moment(clockNs, 0);
    }

    /** A time of day may be from any shard's clocks, so it is taken for the fastest shard's, which errs towards early. */
    public Moment onTheClock(long nowNs, Shard[] shards) {
        if (!isTimeOfDay()) {
            return ofClock(Math.max(nowNs - MAX_AGE_NS, Math.min(clockNs, nowNs)));
        }
        long fastest = Arrays.stream(shards)
                .mapToLong(shard -> shard.replicas.earliestMicrosAt(nowNs))
                .filter(micros -> micros != Long.MAX_VALUE)
                .max()
                .orElse(0);
        return new Moment(nowNs, timeMicros, fastest);
    }

    boolean isTimeOfDay() {
        return timeMicros != 0;
    }
}
