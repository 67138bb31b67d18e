package halyard.replication;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.journal.Anchor;
import halyard.journal.Batch;
import halyard.journal.CommitLog;
import halyard.journal.Journal;
import halyard.journal.JournalSettings;
import halyard.journal.ReplicaIdentity;
import halyard.orders.FeatureLevel;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Disk;
import halyard.venue.EngineNode;
import halyard.venue.Geography;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.MutableDirectBuffer;

/** A replica's standing and journal, with no protocol around them. */
final class Standings {
    static final Timeouts TIMEOUTS = new Timeouts(Tuning.DEFAULT.takeoverTimeoutNs());

    private Standings() {}

    static Standing empty(FakeWorld world, FakeLoop loop, Site site) {
        List<EngineNode> engines = Stream.of(Site.values())
                .map(each -> new EngineNode(each.toString(), each, new Address(each.toString(), 100), List.of(0)))
                .toList();
        var venue = new Venue(1, 1, engines, List.of(), List.of(), List.of(), Map.of(), Tuning.DEFAULT);
        Disk disk = world.newDisk();
        JournalSettings settings = JournalSettings.tiny();
        var identity = new ReplicaIdentity(venue.id(), 1, 0, site.ordinal());
        var journal = new Journal(loop, disk, new CommitLog(disk, settings, 1), settings, identity, Anchor.ORIGIN);
        var tenancies = new Tenancies(venue, site, 0, journal.state(), loop);
        Geography geography = venue.geography();
        Peer[] peers = {
            new Peer(geography.nearestTo(site), geography), new Peer(geography.furthestFrom(site), geography)
        };
        return new Standing(
                site,
                geography.isFar(site),
                1,
                journal,
                tenancies,
                TIMEOUTS,
                new AgreedClock(loop, peers, journal.witness()));
    }

    static void appendStartRecord(Journal journal, int epoch) {
        MutableDirectBuffer record = Batch.newStartRecord(FeatureLevel.CURRENT, 0, false);
        journal.stampAndAppend(record, record.capacity(), epoch, 0);
    }
}
