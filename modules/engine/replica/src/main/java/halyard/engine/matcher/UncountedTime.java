package halyard.engine.matcher;

import halyard.journal.Batch;
import halyard.orders.FeatureLevel;
import org.agrona.DirectBuffer;

/**
 * The time between an earlier release's last entry and the start record that raised its shard to {@link FeatureLevel#JOURNALED_STEPS}.
 * That release let it count for timers, but journaled none on a quiet shard, and the books take it for a step. Replays must stay as they
 * are, so the primary takes that step back with its first entry.
 */
public final class UncountedTime {
    private UncountedTime() {}

    /** How much is uncounted after a batch, given the level and the last stamp before it. */
    public static long after(long uncountedMicros, int level, long lastMicros, DirectBuffer buffer, int batch) {
        if (!Batch.isStartRecord(buffer, batch)) {
            return 0;
        }
        boolean raises = level < FeatureLevel.JOURNALED_STEPS
                && Batch.featureLevel(buffer, batch) >= FeatureLevel.JOURNALED_STEPS;
        return raises && lastMicros != 0 ? Math.max(0, Batch.timeMicros(buffer, batch) - lastMicros) : uncountedMicros;
    }
}
