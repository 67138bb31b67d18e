package halyard.engine.sequencer;

import halyard.shardprotocol.Stamp;
import halyard.shardprotocol.StampTimeline;
import halyard.shardprotocol.StampTimeline.Sighting;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * When batches reached the journal, of epochs that aren't yet known to be final. Their primary may report them and die,
 * so that word of it comes only after an outage. A sighting proves nothing unless its very batch turns out final.
 */
final class EarlySightings {
    private record Held(long offset, Sighting sighting) {}

    private final ArrayDeque<Held> held = new ArrayDeque<>();

    void add(long offset, Sighting sighting) {
        while (!held.isEmpty() && held.getLast().offset >= offset) {
            held.removeLast();
        }
        if (held.isEmpty() || sighting.provesMoreThan(held.getLast().sighting)) {
            if (held.size() == StampTimeline.MAX_SIGHTINGS) {
                held.removeLast(); // The earlier ones still date what it did, only less closely.
            }
            held.add(new Held(offset, sighting));
        }
    }

    /** Hears each final batch, in order. */
    @Nullable
    Sighting confirm(long offset, int epoch, long micros) {
        while (!held.isEmpty() && held.getFirst().offset <= offset) {
            Held first = held.removeFirst();
            if (first.offset == offset && first.sighting.stamp().equals(new Stamp(epoch, micros))) {
                return first.sighting;
            }
        }
        return null;
    }
}
