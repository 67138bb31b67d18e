package halyard.testbed;

import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The cap on each replica's memory for IDs, in a cluster that has not started. */
final class IdMemory {
    private IdMemory() {}

    /** Returns the cap in force. The nodes read the venue file when they start. */
    static int cap(LocalCluster cluster, @Nullable Integer askedMb) {
        Venue venue = cluster.venue();
        Tuning usual = venue.tuning();
        int capMb = Objects.requireNonNullElse(askedMb, usual.idMemoryMb());
        Tuning capped = new Tuning(
                usual.takeoverTimeoutMs(),
                usual.spinMicros(),
                capMb,
                usual.journalSegmentMb(),
                usual.warmUpSeconds(),
                usual.beatMicros(),
                usual.recentHistoryMb(),
                usual.geography());
        VenueFile.write(venue.withTuning(capped), cluster.folder().paths().venueFile());
        return capMb;
    }
}
