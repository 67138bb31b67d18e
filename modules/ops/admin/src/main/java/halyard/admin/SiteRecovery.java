package halyard.admin;

import halyard.monitor.ReplicaState;
import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ShardState;
import halyard.orders.HistoryCut;
import halyard.orders.Reopening;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Brings a venue back on the one site that is left and an empty stand-in. Every step can be run again. */
public final class SiteRecovery {
    private final Venue venue;
    private final StoppedGateways stopped;
    private final Effects effects = new Effects();
    private final List<Integer> shards;

    /** What the surviving replica has of a shard. The time is that of its last position. */
    public record Remains(ShardState state, ReplicaState survivor, OptionalLong timeMicros) {
        public boolean needsRecovery() {
            return state.primary() == null;
        }
    }

    /** The lost sites' gateways need not be among the {@code stopped}: to recover is to vouch for those. */
    public SiteRecovery(Venue venue, StoppedGateways stopped) {
        this.venue = venue;
        this.stopped = stopped;
        shards = IntStream.range(0, venue.shardCount()).boxed().toList();
    }

    /** Changes nothing. Throws {@link ClusterException} if a shard that needs the site can't go on from it. */
    public List<Remains> survey(Site from) {
        var all = new ArrayList<Remains>();
        for (ShardState state : ReplicaLink.probeAll(venue, venue.credentials().ofOperator())) {
            ReplicaState survivor = state.replica(from);
            if (state.primary() == null && isOut(survivor)) {
                throw new ClusterException("shard " + state.id() + " can't be recovered, since " + survivor);
            }
            if (state.primary() == null && survivor.position() == 0 && survivor.epoch() == 0) {
                throw new ClusterException(from + " has nothing of shard " + state.id()
                        + "; name the site that is left, or restore a backup");
            }
            all.add(new Remains(state, survivor, ReplicaLink.timeOf(venue, state.id(), from, survivor.position())));
        }
        return all;
    }

    /** Throws {@link ClusterException} unless each shard without a primary has the survivor, one stand-in and no third, and the survivor reaches its gateways. */
    public void requireReady(List<Remains> surveyed) {
        surveyed.stream()
                .filter(Remains::needsRecovery)
                .forEach(remains -> operatorOf(remains).requireKeepersInReach(siteToLeaveOut(remains)));
        if (surveyed.stream().noneMatch(Remains::needsRecovery)
                && shards.stream().allMatch(shard -> barringCut(shard) == null)) {
            throw new ClusterException("every shard has a primary and is open, so there is nothing to recover");
        }
    }

    /**
     * Returns once every shard takes cancels. Throws {@link UnfinishedException} if only some do, or may.
     *
     * @param onCut hears of each shard that bars orders, also by an earlier run, from any thread
     */
    public void recover(List<Remains> surveyed, UsedEras used, int leastEra, BiConsumer<Integer, HistoryCut> onCut) {
        requireReady(surveyed);
        onEachShard("keep both lost sites stopped, and run it again", shard -> {
            Remains remains = surveyed.get(shard);
            HistoryCut cut = remains.needsRecovery() ? beginEra(remains, used, leastEra) : barringCut(shard);
            if (cut != null) {
                onCut.accept(shard, cut);
            }
        });
    }

    /** Lets every shard take orders, and returns how many did not. It changes none unless all have a primary. */
    public int open() {
        var barred = new ConcurrentHashMap<Integer, Reopening>();
        String advice = "run it again";
        onEachShard(advice, shard -> {
            if (!rulesOf(shard).hasPrimary()) {
                throw new ClusterException("it has no primary, so no shard was opened");
            }
            HistoryCut cut = barringCut(shard);
            if (cut != null) {
                barred.put(shard, new Reopening(cut.era()));
            }
        });
        onEachShard(advice, shard -> {
            Reopening reopening = barred.get(shard);
            if (reopening != null) {
                rulesOf(shard).change(rules -> List.of(reopening));
            }
        });
        return barred.size();
    }

    private HistoryCut beginEra(Remains remains, UsedEras used, int leastEra) {
        int shard = remains.state.id();
        int era;
        try {
            era = operatorOf(remains)
                    .recoverWithout(siteToLeaveOut(remains), used, leastEra)
                    .era();
            effects.note();
        } catch (UnfinishedException e) {
            effects.note();
            throw new ClusterException("it is not known whether its new era has begun");
        }
        return EraStart.awaitCut(era, () -> look(shard));
    }

    private ShardOperator operatorOf(Remains remains) {
        return new ShardOperator(venue, remains.state.id(), stopped.andAllOutside(remains.survivor.site(), venue));
    }

    private EraStart.Sight look(int shard) {
        ShardState state = ReplicaLink.probe(venue, shard, Set.of()).join();
        Site primary = state.primary();
        ReplicaLink.Reading reading = primary == null ? null : ReplicaLink.read(venue, shard, primary, true);
        return new EraStart.Sight(
                state.replicas().stream().filter(SiteRecovery::isOut).count() <= 1,
                reading == null
                        ? List.of()
                        : reading.rules().definitions().cuts().all(),
                System.nanoTime());
    }

    private static boolean isOut(ReplicaState replica) {
        return replica.phase() == Standing.UNREACHABLE || replica.phase() == Standing.DIVERGED;
    }

    private static Site siteToLeaveOut(Remains remains) {
        List<Site> stopped = remains.state.replicas().stream()
                .filter(replica -> replica.phase() == Standing.UNREACHABLE)
                .map(ReplicaState::site)
                .toList();
        if (stopped.size() == 1) {
            return stopped.get(0);
        }
        throw new ClusterException(
                stopped.isEmpty()
                        ? "all three replicas are running; mend their links, or stop the two lost ones and start one stand-in; "
                                + remains.state
                        : "shard " + remains.state.id() + " needs a second copy; start an engine of " + stopped.get(0)
                                + " or " + stopped.get(1) + " on an empty folder");
    }

    private @Nullable HistoryCut barringCut(int shard) {
        return rulesOf(shard).read().definitions().cuts().barring();
    }

    private ShardRules rulesOf(int shard) {
        return new ShardRules(venue, shard, effects);
    }

    private void onEachShard(String advice, Consumer<Integer> job) {
        effects.run(
                () -> {
                    SortedMap<Integer, String> failures = ShardJobs.run(shards, job);
                    if (!failures.isEmpty()) {
                        throw new ClusterException(
                                "shard " + failures.firstKey() + ": " + failures.get(failures.firstKey())
                                        + (failures.size() == 1 ? "" : " (" + failures.size() + " shards failed)"));
                    }
                },
                advice);
    }
}
