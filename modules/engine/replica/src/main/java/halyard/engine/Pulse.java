package halyard.engine;

import halyard.runtime.Loop;
import java.util.function.LongConsumer;

/**
 * Lets a sequencer's thread be heard in the middle of a long turn, so that one which is only busy isn't taken for lost. The
 * work itself drives it, so a thread that is stuck stays silent.
 */
public final class Pulse {
    private static final long BETWEEN_TURNS = Long.MAX_VALUE;
    private static final long INTERVAL_NS = 10_000_000;

    private final Loop loop;
    private LongConsumer beat;
    private long dueNs = BETWEEN_TURNS;

    Pulse(Loop loop, LongConsumer beat) {
        this.loop = loop;
        this.beat = beat;
    }

    void setBeat(LongConsumer ofWholeThread) {
        beat = ofWholeThread;
    }

    /** Call it after a piece of work, with no frame half written. */
    public void onProgress() {
        onProgress(loop.nanoTime());
    }

    void onProgress(long nowNs) {
        if (dueNs == BETWEEN_TURNS) {
            dueNs = nowNs + INTERVAL_NS;
        } else if (nowNs >= dueNs) {
            beat.accept(nowNs);
            dueNs = loop.nanoTime() + INTERVAL_NS;
        }
    }

    void onTurnEnded() {
        onProgress();
        dueNs = BETWEEN_TURNS;
    }
}
