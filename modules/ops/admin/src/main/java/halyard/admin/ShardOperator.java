package halyard.admin;

import halyard.monitor.ReplicaState;
import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ShardState;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;

/** What an operator can ask of one shard, on this machine or on others. */
public final class ShardOperator {
    private static final Duration SETTLE_LIMIT = Duration.ofSeconds(15);

    private final Venue venue;
    private final int shard;
    private final StoppedGateways stopped;

    /** An override that is in effect. The shard may have no primary yet. */
    public record Resumed(int era, ShardState state) {}

    public ShardOperator(Venue venue, int shard) {
        this(venue, shard, StoppedGateways.NONE);
    }

    ShardOperator(Venue venue, int shard, StoppedGateways stopped) {
        if (shard < 0 || shard >= venue.shardCount()) {
            throw new ClusterException("there is no shard " + shard + "; they are 0 to " + (venue.shardCount() - 1));
        }
        this.venue = venue;
        this.shard = shard;
        this.stopped = stopped;
    }

    /** Returns once the site leads, with the shard's state then. */
    public ShardState handOver(Site to) {
        return handOver(to, new Effects());
    }

    ShardState handOver(Site to, Effects effects) {
        ShardState before = state();
        Site primary = before.primary();
        if (primary == null) {
            throw new ClusterException("there is no primary to hand over; " + before);
        }
        ReplicaLink.Answer answer = effects.note(ReplicaLink.handover(venue, shard, primary, to));
        if (!answer.accepted()) {
            throw new ClusterException(primary + (answer.inDoubt() ? " did not confirm" : " refused")
                    + " the handover of shard " + shard + ": " + answer.message());
        }
        return await(state -> state.primary() == to, to + " did not take over");
    }

    /** What became of earlier overrides. Throws unless both other replicas answer. */
    String pastOverrides(Site missing) {
        return resumption(missing, false).past();
    }

    /** For a dry run. An override checks that too. */
    void requireKeepersInReach(Site missing) {
        resumption(missing, false).requireKeepersInReach(stopped);
    }

    /** Refuses unless the shard is halted for want of just this site, and says what going on could lose. */
    public String riskOfResumingWithout(Site missing) {
        ShardState state = state();
        List<ReplicaState> remaining = state.replicas().stream()
                .filter(replica -> replica.site() != missing)
                .toList();
        if (state.primary() != null) {
            throw new ClusterException(
                    "shard " + shard + " has a primary in " + state.primary() + " and needs no override");
        }
        if (state.replica(missing).phase() != Standing.UNREACHABLE) {
            throw new ClusterException(missing + " is running; mend its links or stop it first; " + state);
        }
        if (remaining.stream().anyMatch(replica -> replica.phase() == Standing.UNREACHABLE)) {
            throw new ClusterException("both other replicas must be running; " + state);
        }
        long position = Math.max(remaining.get(0).position(), remaining.get(1).position());
        return "Shard " + shard + " would go on from the better of the journals in "
                + remaining.get(0).site() + " and "
                + remaining.get(1).site()
                + ". If either has lost or rolled back its disk, acked actions that only it and "
                + missing + " held are lost for good, and their sequence numbers are given out again. "
                + (position == 0
                        ? "Neither has matched anything, so the shard may begin again empty."
                        : "They have matched up to position " + position + ".");
    }

    /**
     * Returns only if the override is in effect, and fails as {@link Resumption#run} does. The era is noted before it can be
     * used. With no record of the eras and no word from the operator, the replicas go on only if both remember them.
     *
     * @param leastEra the operator's word that it and all later ones are unused, or 0
     */
    public Resumed resumeWithout(Site missing, UsedEras used, int leastEra) {
        return override(resumption(missing, false), used, leastEra);
    }

    /** Like {@link #resumeWithout}, but the era takes no orders until it is opened. */
    Resumed recoverWithout(Site missing, UsedEras used, int leastEra) {
        Resumption resumption = resumption(missing, true);
        if (resumption.followsPendingOne()) {
            throw new ClusterException(resumption.past()); // That one's era would be open.
        }
        return override(resumption, used, leastEra);
    }

    private Resumed override(Resumption resumption, UsedEras used, int leastEra) {
        resumption.requireKeepersInReach(stopped);
        int reached = state().replicas().stream()
                .mapToInt(replica -> Era.of(replica.epoch()))
                .max()
                .orElse(0);
        OptionalInt recorded = used.latest(shard);
        int era = 0;
        if (recorded.isPresent() || leastEra > 0) {
            era = Math.max(leastEra, Math.max(reached, recorded.orElse(0)) + 1);
            used.note(shard, era);
        }
        int begun = resumption.run(era);
        try {
            used.note(shard, begun);
        } catch (RuntimeException e) {
            throw new UnfinishedException(
                    "the override is in effect, but era " + begun
                            + " could not be noted, so give the next one a higher --era",
                    e);
        }
        return new Resumed(begun, Wait.poll(SETTLE_LIMIT, this::state, state -> state.primary() != null));
    }

    private Resumption resumption(Site missing, boolean barsOrders) {
        var replicas = new Resumption.Replicas() {
            @Override
            public ReplicaLink.Answer resume(Site site, Site without, int leastEra) {
                return ReplicaLink.resume(venue, shard, site, without, leastEra, barsOrders, stopped);
            }

            @Override
            public Optional<ReplicaLink.OverrideState> ask(Site site, boolean withdraw) {
                return ReplicaLink.askOverride(venue, shard, site, withdraw);
            }
        };
        return new Resumption(replicas, missing, SETTLE_LIMIT);
    }

    private ShardState state() {
        return ReplicaLink.probe(venue, shard, Set.of()).join();
    }

    private ShardState await(Predicate<ShardState> goal, String failure) {
        ShardState state = Wait.poll(SETTLE_LIMIT, this::state, goal);
        if (!goal.test(state)) {
            throw new ClusterException(failure + " within " + SETTLE_LIMIT.toSeconds() + " s; " + state);
        }
        return state;
    }
}
