package halyard.testbed;

import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.Site;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** North dies while South is far behind on the hot shard alone. */
final class LaggingStandby implements Scenario.Script {
    private static final double LEAST_HOT_SHARE = 0.35;
    /** About what a matcher gets through before a stalled index stops it. */
    private static final long UNINDEXED_ENTRIES = 2_500_000;

    /** A little more than an entry takes on its way from West. */
    private static final int PACKED_BYTES = 24;

    /** A dial, its handshake, the first statuses, the election and the first ack. */
    private static final int ROUND_TRIPS = 5;

    private static final long LOOK_NS = Trial.SECOND_NS / 5;

    /** A stretch in which South fell behind, and by how many entries. */
    private record Fall(long fromNs, long toNs, long entries) {}

    private final Trial trial;
    private final ScenarioSize size;
    private final List<Fall> falls = new ArrayList<>();
    private final List<Resumption> resumptions = new ArrayList<>();

    LaggingStandby(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
    }

    @Override
    public double expectedSeconds() {
        return size.runs() * (lagSeconds() + size.seconds() + 20);
    }

    @Override
    public void play() {
        LocalCluster cluster = trial.cluster;
        Profile profile = hotInNorth(trial, size);
        int hot = trial.shardOf(profile.hotInstruments().get(0));
        IdMemory.cap(cluster, size.idMemoryMb());
        Handicap handicap =
                size.lag().unmatched() ? new StalledMatcher(cluster, hot) : new BlockedReplica(cluster, hot);
        Outages kills = new Outages();
        double limitMs = limitMs(size.lag().entries(), farBytesASecond());
        trial.ackStops.allow(limitMs);
        trial.start();
        for (Site near : List.of(Site.NORTH, Site.SOUTH)) {
            cluster.link(near, Site.WEST).narrow(cluster.venue(), farBytesASecond());
        }
        LoadReport report = trial.load(trial.trafficFor(profile, expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 1; run <= size.runs(); run++) {
                falls.add(leaveSouthBehind(load, hot, handicap));
                long killNs = trial.announce(load, "kill north and release south (" + run + ")");
                // South must not hear from North again, nor wait for North's processes to die.
                cluster.isolate(Site.NORTH);
                resumptions.add(new Resumption(cluster, hot, Instant.now()));
                handicap.release();
                cluster.kill(Site.NORTH.toString());
                kills.sitOut(load, killNs, size.seconds());
                load.say("start north");
                trial.mend(load);
            }
            load.stop();
        });

        Scorecard card = trial.card;
        double[] stopsMs = resumptions.stream().mapToDouble(Resumption::tookMs).toArray();
        card.noteEach("Without acks after each kill, ms", stopsMs);
        double[] gaps = kills.ackGapsMs(report);
        card.noteEach("The same as the load saw it, ms", gaps);
        card.noteEach(
                "Entries behind at each kill",
                falls.stream().mapToDouble(fall -> (double) fall.entries).toArray());
        card.requireAll(
                "entries that South had not " + (size.lag().unmatched() ? "matched" : "received") + ", least",
                falls.stream().mapToLong(Fall::entries).min().orElse(0),
                size.lag().entries());
        // Acks wait for West only if South's journal is behind too.
        card.show(
                "p50 in the second before a kill, median, ms",
                Scorecard.median(falls.stream()
                        .mapToDouble(fall -> report.window(
                                        Math.max(fall.fromNs, fall.toNs - Trial.SECOND_NS), fall.toNs)
                                .northAndSouth()
                                .p50())
                        .toArray()));
        card.show("without acks, median, ms", Scorecard.median(stopsMs));
        card.requireAtMost("without acks, worst, ms", Scorecard.worst(stopsMs), limitMs);
        card.atMost("ack gap, median, ms", Scorecard.median(gaps), 1_000);
        card.requireAtMost("ack gap, worst, ms", Scorecard.worst(gaps), Math.max(AckStops.LIMIT_MS, limitMs));
        card.show("attempts in doubt, and resubmitted", (double) report.inDoubt());
    }

    private Fall leaveSouthBehind(CheckedLoad load, int shard, Handicap handicap) {
        long fromNs = trial.announce(load, "hold back south's replica of shard " + shard);
        long giveUpNs = fromNs + (long) ((2 * lagSeconds() + 10) * Trial.SECOND_NS);
        long lag = 0;
        while (lag < size.lag().entries() && load.elapsedNs() < giveUpNs) {
            handicap.hold();
            load.awaitElapsed(load.elapsedNs() + LOOK_NS);
            ShardState state = trial.cluster.shards().get(shard);
            ReplicaState south = state.replica(Site.SOUTH);
            lag = south.phase() == ReplicaState.Standing.UNREACHABLE ? 0 : state.position() - south.position();
        }
        return new Fall(fromNs, load.elapsedNs(), lag);
    }

    private double lagSeconds() {
        long entries = size.lag().entries() + (size.lag().unmatched() ? UNINDEXED_ENTRIES : 0);
        return entries / (LEAST_HOT_SHARE * size.rate());
    }

    private long farBytesASecond() {
        return size.lag().farMbit() * 1_000_000L / Byte.SIZE;
    }

    /**
     * 0.8 s up to 2 million entries and 2 s at 10 million, or half a second over the crossing. It passes 2 s only if the
     * link's own time does.
     */
    static double limitMs(long entries, long bytesASecond) {
        double crossingMs = 1000.0 * entries * PACKED_BYTES / bytesASecond;
        if (crossingMs + ROUND_TRIPS * ClusterPlan.FAR_MS > AckStops.LIMIT_MS) {
            return 500 + crossingMs;
        }
        return Math.min(AckStops.LIMIT_MS, 500 + Math.max(150 * Math.max(2, entries / 1e6), crossingMs));
    }

    static Profile hotInNorth(Trial trial, ScenarioSize size) {
        while (true) {
            Profile profile = size.endlessPeak().withScope(trial.wholeVenue());
            int hot = trial.shardOf(profile.hotInstruments().get(0));
            if (trial.cluster.venue().homeOf(hot) == Site.NORTH) {
                return profile;
            }
        }
    }
}
