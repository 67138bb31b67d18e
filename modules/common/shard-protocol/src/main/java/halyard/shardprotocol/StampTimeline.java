package halyard.shardprotocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Proves how much of a shard's history had been sequenced by a past moment. Within an epoch, stamps advance no slower
 * than time does. So one final batch that was seen before the moment dates all of its epoch, also what was never seen.
 */
public final class StampTimeline {
    /** A final batch had this stamp by then, on the observer's monotonic clock. */
    public record Sighting(long clockNs, Stamp stamp) {
        public boolean provesMoreThan(Sighting earlier) {
            return earlier.isPassedBy(stamp.epoch(), stamp.micros(), clockNs);
        }

        private boolean isPassedBy(int epoch, long micros, long laterNs) {
            return epoch > stamp.epoch() || (epoch == stamp.epoch() && micros > microsAt(laterNs) + LEAST_GAIN_MICROS);
        }

        private long microsAt(long laterNs) {
            long passedNs = laterNs - clockNs;
            return stamp.micros() + (passedNs - passedNs / Moment.DRIFT_PARTS) / 1000;
        }
    }

    public static final int MAX_SIGHTINGS = 1024;

    /** A sighting is kept only if it proves this much more than the last, which in a busy shard takes a second. */
    private static final long LEAST_GAIN_MICROS = 1000;

    private final List<Sighting> sightings = new ArrayList<>();

    /** Batches must come in the history's order. Returns whether it kept the sighting. */
    public boolean note(int epoch, long micros, long clockNs) {
        while (!sightings.isEmpty() && last().clockNs > clockNs) {
            sightings.remove(sightings.size() - 1);
        }
        if (!sightings.isEmpty() && !last().isPassedBy(epoch, micros, clockNs)) {
            return false;
        }
        if (sightings.size() == MAX_SIGHTINGS) {
            thinOlderHalf();
        }
        sightings.add(new Sighting(clockNs, new Stamp(epoch, micros)));
        return true;
    }

    /** No batch up to this stamp was sequenced after the moment. */
    public Stamp reachedBy(long clockNs) {
        for (int i = sightings.size() - 1; i >= 0; i--) {
            Sighting sighting = sightings.get(i);
            if (sighting.clockNs <= clockNs) {
                return new Stamp(sighting.stamp.epoch(), sighting.microsAt(clockNs));
            }
        }
        return Stamp.NONE;
    }

    /** Takes in what another observer saw, dated by this one's clock. */
    public void merge(List<Sighting> others) {
        List<Sighting> all = Stream.concat(sightings.stream(), others.stream())
                .sorted(Comparator.comparingLong(Sighting::clockNs))
                .toList();
        sightings.clear();
        all.forEach(each -> note(each.stamp.epoch(), each.stamp.micros(), each.clockNs));
    }

    /** Oldest first. */
    public List<Sighting> sightings() {
        return List.copyOf(sightings);
    }

    private void thinOlderHalf() {
        for (int i = MAX_SIGHTINGS / 2; i > 0; i -= 2) {
            sightings.remove(i);
        }
    }

    private Sighting last() {
        return sightings.get(sightings.size() - 1);
    }
}
