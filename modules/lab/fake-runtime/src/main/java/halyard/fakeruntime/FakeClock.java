package halyard.fakeruntime;

import java.util.random.RandomGenerator;

/** One loop's clocks: its own origin, and a rate that is off by up to 50 parts in a million. */
final class FakeClock {
    private static final long WALL_START_MICROS = 1_800_000_000_000_000L;
    private static final long MAX_ORIGIN_NS = 1L << 50;
    private static final long FOREVER_NS = 1L << 52;
    private static final double MAX_DRIFT = 50e-6;

    private final Timeline timeline;
    private final long originNs;
    private final double rate;
    private long wallOffsetMicros;

    FakeClock(Timeline timeline, RandomGenerator dice) {
        this.timeline = timeline;
        // A machine that has just booted shows the code that takes 0 for long ago.
        originNs = dice.nextInt(8) == 0 ? 0 : dice.nextLong(MAX_ORIGIN_NS);
        rate = 1 + dice.nextDouble(-MAX_DRIFT, MAX_DRIFT);
    }

    long nanoTime() {
        return originNs + (long) (timeline.nowNs() * rate);
    }

    long wallMicros() {
        return WALL_START_MICROS + wallOffsetMicros + timeline.nowNs() / 1000;
    }

    void jumpWall(long micros) {
        wallOffsetMicros += micros;
    }

    /** The world's time at which {@link #nanoTime} has reached a deadline. */
    long worldTimeOf(long deadlineNs) {
        return deadlineNs <= originNs ? 0 : (long) (Math.min(deadlineNs - originNs, FOREVER_NS) / rate) + 2;
    }
}
