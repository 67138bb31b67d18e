package halyard.book.markets;

import java.util.concurrent.TimeUnit;

/**
 * How journals from before {@link halyard.orders.FeatureLevel#JOURNALED_STEPS} are read. They lack most steps of the clock,
 * so the books guessed those from the stamps. This is frozen, for their replay.
 */
public final class GuessedSteps {

    private static final long MAX_SETBACK_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long MAX_SETBACK_BEFORE_SHIFTS_MICROS = TimeUnit.MINUTES.toMicros(1);

    private GuessedSteps() {}

    /** What the books' clock says after a stamp. One that is far behind shows that the clock was wrong. */
    public static long timeAfter(long nowMicros, long stampMicros) {
        return stampMicros < nowMicros - MAX_SETBACK_BEFORE_SHIFTS_MICROS
                ? Math.max(0, stampMicros)
                : Math.max(nowMicros, stampMicros);
    }

    /** The step back that a stamp shows, or 0. */
    public static long setbackAt(long nowMicros, long stampMicros) {
        long stepMicros = Math.max(0, stampMicros) - nowMicros;
        return stepMicros < -MAX_SETBACK_MICROS ? stepMicros : 0;
    }

    /**
     * A timer that a step back leaves within its length may be from before a step that nobody saw, so it follows only as far
     * as the journaled ones went, which is {@code gainMicros}.
     */
    public static TimerShift shift(long nowMicros, long stepMicros, long gainMicros) {
        return (endMicros, lengthMicros) -> {
            if (endMicros <= nowMicros) {
                return 0;
            }
            if (endMicros == Long.MAX_VALUE) {
                return endMicros;
            }
            boolean mayPredateTheError = endMicros <= nowMicros + stepMicros + lengthMicros;
            return endMicros + (mayPredateTheError ? Math.max(stepMicros, -gainMicros) : stepMicros);
        };
    }
}
