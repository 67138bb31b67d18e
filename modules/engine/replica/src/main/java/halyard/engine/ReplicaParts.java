package halyard.engine;

import halyard.history.History;
import halyard.journal.CommitLog;
import halyard.journal.Journal;
import halyard.journal.ReplicaIdentity;
import halyard.orders.Site;
import halyard.replication.Replication;
import halyard.replication.Timeouts;
import halyard.runtime.Disk;
import halyard.runtime.Loop;
import halyard.venue.Venue;

/** What the jobs of one replica share. */
record ReplicaParts(
        Venue venue,
        Site site,
        int shard,
        Loop loop,
        Disk disk,
        ReplicaSettings settings,
        Journal journal,
        History history,
        Replication replication,
        ShardMatcher matcher,
        Dealer dealer) {

    /** Opens the replica's folder, or throws if it is another replica's. Blocks. */
    static ReplicaParts open(
            Venue venue, Site site, int shard, Loop loop, Disk disk, CommitLog log, ReplicaSettings settings) {
        MatchedState state = CheckpointFile.readLatest(disk, loop.random().nextLong(), loop);
        var identity = new ReplicaIdentity(venue.id(), venue.shardCount(), shard, site.ordinal());
        var journal = new Journal(loop, disk.folder("journal"), log, settings.journal(), identity, state.anchor());
        var history = new History(loop, disk.folder("history"), settings.history(), venue.id(), state.historyOffset);
        var replication = new Replication(venue, site, shard, loop, journal);
        var matcher = new ShardMatcher(state, journal, history, replication, settings.markEvery());
        loop.log("starts at position " + state.position + ", with " + (journal.end() - state.journalOffset)
                + " bytes of journal after it");
        return new ReplicaParts(
                venue, site, shard, loop, disk, settings, journal, history, replication, matcher, new Dealer());
    }

    Timeouts timeouts() {
        return new Timeouts(venue.tuning().takeoverTimeoutNs());
    }

    /** Whether its answers may reach a client. */
    boolean isServing() {
        return replication.hasCaughtUp() && !replication.standsAside() && matcher.hasWholeHistory();
    }
}
