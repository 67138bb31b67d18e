package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.ReplicaLink;
import halyard.admin.Wait;
import halyard.flow.Phase;
import halyard.monitor.ReplicaState;
import halyard.monitor.ReplicaState.Standing;
import halyard.orders.Site;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.util.List;
import java.util.function.Predicate;

/** How fast one shard's standby matches its journal again after its process is killed. */
final class ReplayBench {
    /** A checkpoint comes after two segments, so these are large enough to put it off until after the load. */
    private static final int JOURNAL_BYTES_AN_ACTION = 64;

    private static final int LARGEST_SEGMENT_MB = 1024;

    private final BenchRig rig;
    private final Phase load;

    ReplayBench(BenchRig rig) {
        this.rig = rig;
        load = rig.size.phaseAt(rig.size.rate());
    }

    /** Returns its table. */
    List<String> run() {
        double[] rates = new double[rig.size.runs()];
        for (int run = 0; run < rates.length; run++) {
            rig.narrator.accept(Text.format("Run %d of %d for replay at a restart", run + 1, rates.length));
            rates[run] = rig.measureOneShard(load.rate(), 2 * load.seconds(), (trial, folder) -> replayRate(trial));
        }
        rig.result("replay_rate", Math.rint(Scorecard.median(rates)));
        Scorecard card = new Scorecard();
        card.noteEach("The rate at which each run replayed", rates);
        card.atLeast("replay: actions a second, on one shard", Scorecard.median(rates), 5_000_000);
        return card.lines();
    }

    private double replayRate(Trial trial) {
        LocalCluster cluster = trial.cluster;
        putOffCheckpoints(cluster);
        trial.start();
        trial.load(trial.traffic(trial.wholeVenue(), load), running -> {});
        long end = cluster.shards().get(0).position();
        awaitStandby(cluster, state -> state.position() >= end);

        cluster.kill(cluster.engineIn(Site.SOUTH));
        long startedNs = System.nanoTime();
        cluster.startMissing(LocalCluster.DEFAULT_PATIENCE);
        long from = awaitStandby(cluster, state -> state.phase() != Standing.UNREACHABLE)
                .position();
        long fromNs = System.nanoTime();
        awaitStandby(cluster, state -> state.position() >= end);
        long toNs = System.nanoTime();

        if (from >= end) {
            throw new ClusterException("the replay was over before it could be timed; raise --rate or --seconds");
        }
        rig.narrator.accept(Text.format(
                "Replayed %,d of %,d entries in %.2f s, ending %.2f s after the process started",
                end - from, end, (toNs - fromNs) / 1e9, (toNs - startedNs) / 1e9));
        return (end - from) * 1e9 / (toNs - fromNs);
    }

    private void putOffCheckpoints(LocalCluster cluster) {
        Venue venue = cluster.venue();
        Tuning usual = venue.tuning();
        long neededMb = load.rows() * JOURNAL_BYTES_AN_ACTION / (2 << 20) + 1;
        int segmentMb = (int) Math.min(LARGEST_SEGMENT_MB, Math.max(usual.journalSegmentMb(), neededMb));
        Tuning roomy = new Tuning(
                usual.takeoverTimeoutMs(), usual.spinMicros(), usual.idMemoryMb(), segmentMb, usual.warmUpSeconds());
        VenueFile.write(venue.withTuning(roomy), cluster.folder().paths().venueFile());
    }

    private static ReplicaState awaitStandby(LocalCluster cluster, Predicate<ReplicaState> goal) {
        ReplicaState state =
                Wait.poll(LocalCluster.DEFAULT_PATIENCE, () -> ReplicaLink.probe(cluster.venue(), 0, Site.SOUTH), goal);
        if (!goal.test(state)) {
            throw new ClusterException("the standby did not catch up: " + state);
        }
        return state;
    }
}
