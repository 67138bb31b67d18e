package halyard.runtime;

import java.util.concurrent.locks.LockSupport;

/** Keeps a file's writes apart. A writer that is slow anyway never sleeps. For one writer at a time. */
final class WriteGap {
    /** Linux ends a sleep about this much later than it was asked to. */
    private static final long TIMER_SLACK_NS = 50_000;

    private volatile long lastNs = System.nanoTime();

    /** Blocks until about this long after it last returned. */
    void await(long gapNs) {
        long wakeNs = lastNs + gapNs - TIMER_SLACK_NS;
        long nowNs = System.nanoTime();
        for (; nowNs < wakeNs; nowNs = System.nanoTime()) {
            LockSupport.parkNanos(wakeNs - nowNs);
        }
        lastNs = nowNs;
    }
}
