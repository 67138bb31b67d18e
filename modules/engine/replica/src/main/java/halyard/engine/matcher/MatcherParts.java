package halyard.engine.matcher;

import halyard.book.memory.BookMemory;
import halyard.engine.ReplicaSettings;
import halyard.history.History;
import halyard.orders.Site;
import halyard.replication.StampClock;
import halyard.replication.Tenancies;
import halyard.replication.Timeouts;
import halyard.runtime.Disk;
import halyard.runtime.Loop;
import halyard.venue.Venue;

/** What the jobs on the matcher's thread share. */
public record MatcherParts(
        Venue venue,
        Site site,
        int shard,
        Loop loop,
        Disk disk,
        ReplicaSettings settings,
        BookMemory bookMemory,
        History history,
        ShardMatcher matcher,
        SequencerView sequencer,
        StampClock stamps,
        Tenancies tenancies) {

    public Timeouts timeouts() {
        return new Timeouts(venue.tuning().takeoverTimeoutNs());
    }

    /** Whether its answers may reach a client. */
    boolean isServing() {
        SequencerView.Standing standing = sequencer.standing();
        return standing.hasCaughtUp()
                && !standing.standsAside()
                && !sequencer.isDiverged()
                && matcher.hasExactHistory()
                && history.missingBytes() == 0;
    }
}
