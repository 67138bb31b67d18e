package halyard.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All that the record says about one sequence number of one instrument. */
final class Step {
    final int instrument;
    final long sequence;
    final List<AckedAction> acked = new ArrayList<>(1);
    final List<SeenUpdate> updates = new ArrayList<>(3);
    final List<SeenFill> fills = new ArrayList<>(0);
    final List<SeenAck> cuts = new ArrayList<>(0);
    /** The book just after this number, in any snapshots taken then. */
    final List<SnapshotOrder> snapshotOrders = new ArrayList<>(0);
    /** The sequence number of the action whose ID is this one's ref, or 0 if the record has no ack for that ID. */
    long refSequence;

    Step(int instrument, long sequence) {
        this.instrument = instrument;
        this.sequence = sequence;
    }

    @Nullable
    SeenAck ack() {
        return acked.isEmpty() ? null : acked.get(0).ack();
    }

    List<Sighting> sightings() {
        var sightings = new ArrayList<Sighting>(updates.size() + acked.size() + fills.size());
        for (SeenUpdate update : updates) {
            sightings.add(update);
        }
        for (AckedAction action : acked) {
            sightings.add(action.ack());
        }
        for (SeenFill fill : fills) {
            sightings.add(fill);
        }
        for (SeenAck cut : cuts) {
            sightings.add(cut);
        }
        return sightings;
    }
}
