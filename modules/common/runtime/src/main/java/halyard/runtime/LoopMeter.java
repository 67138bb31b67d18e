package halyard.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What one real loop has counted and timed. Only its thread writes; any may read. */
public final class LoopMeter {
    /** An empty poll that took longer had yielded its core. */
    private static final long LONGEST_POLL_NS = 5_000;

    private static final Set<LoopMeter> RUNNING = ConcurrentHashMap.newKeySet();

    public final String name;
    private final Durations[] stages = new Durations[2 * AckStage.values().length];
    private final AtomicLong turns = new AtomicLong();
    private final AtomicLong pollingNs = new AtomicLong();

    LoopMeter(String name) {
        this.name = name;
        Arrays.setAll(stages, unused -> new Durations());
    }

    /** Those of this process's loops. */
    public static List<LoopMeter> running() {
        return List.copyOf(RUNNING);
    }

    public Durations of(AckStage stage, boolean atPrimary) {
        return stages[2 * stage.ordinal() + (atPrimary ? 1 : 0)];
    }

    public long turns() {
        return turns.get();
    }

    /** The CPU time of polls that found nothing. */
    public long pollingNs() {
        return pollingNs.get();
    }

    void open() {
        RUNNING.add(this);
    }

    void close() {
        RUNNING.remove(this);
    }

    void onTurn() {
        turns.setOpaque(turns.getPlain() + 1);
    }

    void onEmptyPoll(long tookNs) {
        pollingNs.setOpaque(pollingNs.getPlain() + Math.min(tookNs, LONGEST_POLL_NS));
    }
}
