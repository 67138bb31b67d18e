package halyard.simulator;

import halyard.journal.Batch;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import org.agrona.DirectBuffer;

/**
 * Holds one batch's stamp against true time. Within an epoch, stamps less the journaled steps must advance as time does,
 * whatever is done to the clocks, since every timer goes by them.
 *
 * @param leavesMicros the books' time after the batch
 * @param appendedNs in the simulator's own time
 */
record StampAudit(long stampMicros, long leavesMicros, long appendedNs) {

    /** A batch may be stamped 20 ms before it is appended. */
    private static final long SLACK_MICROS = 25_000;

    private static final long DRIFT_PARTS = 10_000;

    static StampAudit of(DirectBuffer buffer, int batch, long nowNs) {
        int start = Batch.entriesStart(buffer, batch);
        var entries = new ByteReader().wrap(buffer, batch + start, Batch.length(buffer, batch) - start);
        var action = new Action();
        long stepMicros = 0;
        while (entries.hasMore()) {
            if (stepMicros != 0) {
                throw new SimulationFailure("an entry follows a step of the clock under the stamp from before it");
            } else if (!Control.isNext(entries)) {
                action.read(entries);
            } else if (Control.read(entries) instanceof MarketControl.ClockStep step) {
                stepMicros = step.micros();
            }
        }
        long stampMicros = Batch.timeMicros(buffer, batch);
        return new StampAudit(stampMicros, stampMicros + stepMicros, nowNs);
    }

    void requireToFollow(StampAudit earlier) {
        long countedMicros = stampMicros - earlier.leavesMicros;
        long passedMicros = (appendedNs - earlier.appendedNs) / 1000;
        if (countedMicros < 0 || Math.abs(countedMicros - passedMicros) > SLACK_MICROS + passedMicros / DRIFT_PARTS) {
            throw new SimulationFailure(
                    "the stamps count " + countedMicros + " microseconds where " + passedMicros + " have passed");
        }
    }
}
