package halyard.admin;

import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ShardState;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Reads and changes one shard's rules at its primary, and waits out a takeover. Failures are {@link ClusterException}s. */
record ShardRules(Venue venue, int shard) {
    private static final Duration PRIMARY_LIMIT = Duration.ofSeconds(15);
    private static final Duration SPREAD_LIMIT = Duration.ofSeconds(2);
    private static final Duration SWEEP_LIMIT = Duration.ofMinutes(30);
    private static final int SETTINGS_A_COMMAND = 4096;

    Rules read() {
        Optional<Rules> rules = Wait.poll(
                PRIMARY_LIMIT,
                () -> Optional.ofNullable(state().primary()).map(site -> ReplicaLink.rules(venue, shard, site)),
                Optional::isPresent);
        return rules.orElseThrow(() -> new ClusterException("there is no primary to ask; " + state()));
    }

    /** Returns once the settings are final. They are sent again after a takeover, which does no harm. */
    void change(List<Setting> settings) {
        for (int from = 0; from < settings.size(); from += SETTINGS_A_COMMAND) {
            List<Setting> some = settings.subList(from, Math.min(settings.size(), from + SETTINGS_A_COMMAND));
            ReplicaLink.Answer answer = Wait.poll(PRIMARY_LIMIT, () -> tryToChange(some), ReplicaLink.Answer::accepted);
            if (!answer.accepted()) {
                throw new ClusterException("shard " + shard + " did not confirm the change: " + answer.message());
            }
        }
    }

    /** Cancels the Day orders that rest now, and returns once they are gone. An end that is under way finishes first. */
    Setting.DayEnd endDay() {
        Setting.DayEnd next = awaitDayEnd(0).next();
        change(List.of(next));
        return awaitDayEnd(next.day());
    }

    private Setting.DayEnd awaitDayEnd(int day) {
        Predicate<Setting.DayEnd> over = end -> end.finished() && end.day() >= day;
        Setting.DayEnd end = Wait.poll(SWEEP_LIMIT, () -> read().lastDayEnd(), over);
        if (!over.test(end)) {
            throw new ClusterException("its Day orders are still being cancelled");
        }
        return end;
    }

    /** Gives the backups a moment to match what the primary has, since gateways learn of changes from them. */
    void awaitBackups() {
        long position = state().position();
        Wait.until(
                SPREAD_LIMIT,
                () -> state().replicas().stream()
                        .allMatch(replica -> !replica.serves() || replica.position() >= position));
    }

    private ReplicaLink.Answer tryToChange(List<Setting> settings) {
        ShardState state = state();
        Site primary = state.primary();
        return primary == null
                ? new ReplicaLink.Answer(false, state.toString())
                : ReplicaLink.changeRules(venue, shard, primary, settings);
    }

    private ShardState state() {
        ShardState state = ReplicaLink.probe(venue, shard, Set.of()).join();
        if (state.replicas().stream().allMatch(replica -> replica.phase() == Standing.UNREACHABLE)) {
            throw new ClusterException("no replica answers; " + state);
        }
        return state;
    }
}
