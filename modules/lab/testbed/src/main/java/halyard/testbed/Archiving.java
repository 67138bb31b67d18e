package halyard.testbed;

import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.history.StoredHistory;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.orders.Site;
import halyard.runtime.FileDisk;
import halyard.venue.EngineNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.nio.file.Path;
import java.util.List;

/** A history of ten times the fast disk's cap stays under that cap, and loses no answer. */
final class Archiving implements Scenario.Script {
    private static final double MB = 1 << 20;
    private static final int CAPS = 10;
    /** Somewhat less than an action leaves in the log. */
    private static final int BYTES_AN_ACTION = 36;

    private static final int LEAST_CAP_MB = 16;
    private static final int LOOKS = 200;

    private final Trial trial;
    private final ScenarioSize size;
    private final Profile bulk;
    private final Path archive;
    private long mostRecentBytes;

    Archiving(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        bulk = Profile.of(Profile.freshSeed(), new Phase(size.rate(), size.actions()));
        archive = trial.cluster.folder().paths().root().resolve("archive");
    }

    @Override
    public double expectedSeconds() {
        return bulk.seconds() + size.seconds();
    }

    @Override
    public void play() {
        int shards = trial.cluster.venue().shardCount();
        int capMb = (int) Math.max(LEAST_CAP_MB, size.actions() * BYTES_AN_ACTION / MB / shards / CAPS);
        configure(capMb);
        trial.start();
        FlowSource opening = trial.flow(Profile.of(Profile.freshSeed(), new Phase(size.rate(), 2 * FirstIds.COUNT)));
        FirstIds first = new FirstIds(trial.cluster.folder(), opening);
        trial.loadUnrecorded(opening, load -> {});
        LoadReport report = trial.load(trial.traffic(bulk), this::watchDisks);

        long logBytes = 0;
        long archivedBytes = 0;
        for (int shard = 0; shard < shards; shard++) {
            try (StoredHistory history = history(Site.NORTH, shard)) {
                logBytes += history.end();
                archivedBytes += history.archivedBytes();
            }
        }
        Scorecard card = trial.card;
        Window all = report.window(0, Long.MAX_VALUE);
        card.atLeast("history of the mean shard, in caps", logBytes / MB / shards / capMb, CAPS);
        card.atMost("most of a replica's log not archived, MB", mostRecentBytes / MB, capMb);
        card.show("archived, in all sites, MB", Folders.size(archive) / MB);
        card.show("archive's size, % of its events", 100.0 * Folders.size(archive) / Site.COUNT / archivedBytes);
        card.show("p99, ms", Scorecard.p99(all));
        card.atMost("rejected, %", all.rejectedPercent(), 0.01);
        trial.attempt(() -> first.resubmitThroughFaults(trial, size));
    }

    private void configure(int capMb) {
        Venue venue = trial.cluster.venue();
        Tuning usual = venue.tuning();
        List<EngineNode> engines = venue.engines().stream()
                .map(node -> node.withStorage(archive, node.journal()))
                .toList();
        var capped = new Tuning(
                usual.takeoverTimeoutMs(),
                usual.spinMicros(),
                usual.idMemoryMb(),
                usual.journalSegmentMb(),
                usual.warmUpSeconds(),
                usual.beatMicros(),
                capMb,
                usual.geography());
        VenueFile.write(
                venue.withTuning(capped).withEngines(engines),
                trial.cluster.folder().paths().venueFile());
    }

    /** Halfway, West's engine is killed and started again. */
    private void watchDisks(CheckedLoad load) {
        for (int look = 1; look <= LOOKS; look++) {
            load.awaitElapsedOrEnd((long) (bulk.seconds() * Trial.SECOND_NS * look / LOOKS));
            for (Site site : Site.values()) {
                for (int shard = 0; shard < trial.cluster.venue().shardCount(); shard++) {
                    try (StoredHistory history = history(site, shard)) {
                        mostRecentBytes = Math.max(mostRecentBytes, history.end() - history.archivedBytes());
                    }
                }
            }
            if (look == LOOKS / 2) {
                trial.announce(load, "Killing West's engine, and starting it again");
                trial.cluster.kill(trial.cluster.engineIn(Site.WEST));
                trial.restore();
            }
        }
    }

    private StoredHistory history(Site site, int shard) {
        return new StoredHistory(
                FileDisk.scratch(trial.dataOf(site).resolve("shard-" + shard).resolve("history")));
    }
}
