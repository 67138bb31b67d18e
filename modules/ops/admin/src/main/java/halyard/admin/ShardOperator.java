package halyard.admin;

import halyard.monitor.ReplicaState;
import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ShardState;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;

/** What an operator can ask of one shard, on this machine or on others. Failures are {@link ClusterException}s. */
public final class ShardOperator {
    private static final Duration SETTLE_LIMIT = Duration.ofSeconds(15);

    private final Venue venue;
    private final int shard;

    public ShardOperator(Venue venue, int shard) {
        if (shard < 0 || shard >= venue.shardCount()) {
            throw new ClusterException("there is no shard " + shard + "; they are 0 to " + (venue.shardCount() - 1));
        }
        this.venue = venue;
        this.shard = shard;
    }

    /** Returns once the site leads, with the shard's state then. */
    public ShardState handOver(Site to) {
        ShardState before = state();
        Site primary = before.primary();
        if (primary == null) {
            throw new ClusterException("there is no primary to hand over; " + before);
        }
        ReplicaLink.Answer answer = ReplicaLink.handover(venue, shard, primary, to);
        if (!answer.accepted()) {
            throw new ClusterException(primary + " did not hand shard " + shard + " over: " + answer.message());
        }
        return await(state -> state.primary() == to, to + " did not take over");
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
     * Returns once the two remaining replicas have a primary. The era is noted before it can be used. With no record of
     * the eras and no word from the operator, the replicas go on only if both remember them.
     *
     * @param leastEra the operator's word that it and all later ones are unused, or 0
     */
    public ShardState resumeWithout(Site missing, UsedEras used, int leastEra) {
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
        for (Site site : Site.values()) {
            if (site != missing) {
                ReplicaLink.Answer answer = ReplicaLink.resume(venue, shard, site, missing, era);
                if (!answer.accepted()) {
                    throw new ClusterException(site + " did not resume shard " + shard + ": " + answer.message());
                }
            }
        }
        ShardState resumed = await(state -> state.primary() != null, "no primary appeared");
        used.note(shard, Era.of(resumed.epoch()));
        return resumed;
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
