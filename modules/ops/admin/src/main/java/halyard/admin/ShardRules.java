package halyard.admin;

import halyard.monitor.ReplicaState;
import halyard.monitor.ReplicaState.Standing;
import halyard.monitor.ShardState;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.Era;
import halyard.orders.MarketControl;
import halyard.orders.MarketStatus;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TradingState;
import halyard.venue.Venue;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Reads and changes one shard's rules at its primary, and waits out a takeover. Failures are {@link ClusterException}s. */
record ShardRules(Venue venue, int shard, Effects effects) {
    private static final Duration PRIMARY_LIMIT = Duration.ofSeconds(15);
    private static final Duration SPREAD_LIMIT = Duration.ofSeconds(2);
    private static final Duration SWEEP_LIMIT = Duration.ofMinutes(30);
    private static final int SETTINGS_A_COMMAND = 4096;

    /** They have every change that was final before the call. */
    Rules read() {
        return reading().rules();
    }

    /** As the furthest replica has them, even with no primary. Empty if none answers. */
    Rules glance() {
        return probe().replicas().stream()
                .filter(replica -> replica.serves() || replica.phase() == Standing.SEEKING)
                .max(Comparator.comparingInt(ReplicaState::epoch).thenComparingLong(ReplicaState::position))
                .map(replica -> ReplicaLink.read(venue, shard, replica.site(), false))
                .map(ReplicaLink.Reading::rules)
                .orElseGet(Rules::new);
    }

    int era() {
        return Era.of(state().epoch());
    }

    boolean hasPrimary() {
        return probe().primary() != null;
    }

    ReplicaLink.Reading reading() {
        return Wait.poll(
                        PRIMARY_LIMIT,
                        () -> Optional.ofNullable(state().primary())
                                .map(site -> ReplicaLink.read(venue, shard, site, true)),
                        Optional::isPresent)
                .orElseThrow(() -> new ClusterException("there is no primary to ask; " + state()));
    }

    /**
     * Returns the settings that a plan makes of the present rules, once they are final. It reads and plans again after a
     * takeover, or if another command came between.
     */
    List<Setting> change(Function<Rules, List<Setting>> plan) {
        var settings = new ArrayList<Setting>();
        ReplicaLink.Answer answer = Wait.poll(
                PRIMARY_LIMIT,
                () -> {
                    Rules rules = read();
                    settings.clear();
                    settings.addAll(plan.apply(rules));
                    return tryToChange(settings, rules);
                },
                ReplicaLink.Answer::accepted);
        if (!answer.accepted()) {
            throw new ClusterException("shard " + shard + " did not confirm the change: " + answer.message());
        }
        if (settings.stream().anyMatch(Setting::isForGateways)) {
            awaitBackups();
        }
        return settings;
    }

    /** Returns once they are final. After a takeover it gives them again, and the shard skips those that it has had. */
    void journal(List<? extends MarketControl> controls) {
        journal(controls, CommandStep.NO_FINGERPRINT);
    }

    /** The same, and the shard also declines those that it has had with this fingerprint, until {@link #finish}. */
    void journal(List<? extends MarketControl> controls, long fingerprint) {
        long command = new SecureRandom().nextLong();
        journalRepeatable(IntStream.range(0, controls.size())
                .mapToObj(index -> new CommandStep(command, index, fingerprint, controls.get(index)))
                .toList());
    }

    /** For controls that do nothing when they come a second time. */
    void journalRepeatable(List<? extends Control> controls) {
        for (int from = 0; from < controls.size(); from += SETTINGS_A_COMMAND) {
            List<? extends Control> some = controls.subList(from, Math.min(controls.size(), from + SETTINGS_A_COMMAND));
            ReplicaLink.Answer answer =
                    Wait.poll(PRIMARY_LIMIT, () -> tryToJournal(some), ReplicaLink.Answer::accepted);
            if (!answer.accepted()) {
                throw new ClusterException("shard " + shard + " did not confirm the change: " + answer.message());
            }
        }
    }

    void finish(long fingerprint) {
        if (fingerprint != CommandStep.NO_FINGERPRINT) {
            journal(List.of(new MarketControl.FinishCommand(fingerprint)));
        }
    }

    List<MarketStatus> markets(List<Integer> instruments) {
        return ask(link -> link.markets(instruments));
    }

    /** Puts a question to the primary, and again to the next if that fails. */
    <T> T ask(ReplicaLink.Question<T> question) {
        return Wait.poll(
                        PRIMARY_LIMIT,
                        () -> Optional.ofNullable(state().primary())
                                .flatMap(site -> ReplicaLink.ask(venue, shard, site, question)),
                        Optional::isPresent)
                .orElseThrow(() -> new ClusterException("there is no primary to ask; " + state()));
    }

    /** Cancels the Day orders that rest now, and returns once they are gone. An end that is under way finishes first. */
    Setting.DayEnd endDay() {
        Setting.DayEnd next = awaitDayEnd(0).next();
        change(rules -> List.of(next));
        return awaitDayEnd(next.day());
    }

    Setting.DayEnd awaitDayEnd(int day) {
        Predicate<Setting.DayEnd> over = end -> end.finished() && end.day() >= day;
        Setting.DayEnd end = Wait.poll(SWEEP_LIMIT, () -> read().lastDayEnd(), over);
        if (!over.test(end)) {
            throw new ClusterException("its Day orders are still being cancelled");
        }
        return end;
    }

    /** Gives the backups a moment to match what the primary has, since gateways learn of changes from them. */
    private void awaitBackups() {
        long position = probe().position();
        Wait.until(
                SPREAD_LIMIT,
                () -> probe().replicas().stream()
                        .allMatch(replica -> !replica.serves() || replica.position() >= position));
    }

    private ReplicaLink.Answer tryToJournal(List<? extends Control> steps) {
        ShardState state = state();
        Site primary = state.primary();
        if (primary == null) {
            return ReplicaLink.Answer.refused(state.toString());
        }
        return effects.note(ReplicaLink.changeRules(venue, shard, primary, steps));
    }

    private ReplicaLink.Answer tryToChange(List<Setting> settings, Rules read) {
        boolean dependsOnRead = !onlyHaltsVenue(settings) && settings.stream().anyMatch(ShardRules::dependsOnRead);
        ReplicaLink.Answer answer = ReplicaLink.Answer.ACCEPTED;
        for (int from = 0; from < settings.size() && answer.accepted(); from += SETTINGS_A_COMMAND) {
            List<Setting> some = settings.subList(from, Math.min(settings.size(), from + SETTINGS_A_COMMAND));
            ShardState state = state();
            Site primary = state.primary();
            if (primary == null) {
                return ReplicaLink.Answer.refused(state.toString());
            }
            answer = dependsOnRead
                    ? ReplicaLink.changeRulesIf(venue, shard, primary, read.operatorHash(), some)
                    : ReplicaLink.changeRules(venue, shard, primary, some);
            effects.note(answer);
            some.forEach(read::apply);
        }
        return answer;
    }

    /**
     * Limits keep what was read of them, a listing takes an ID that was free, and the venue's state goes by each instrument's
     * own. A halt by name need not wait for a check.
     */
    private static boolean dependsOnRead(Setting setting) {
        return setting instanceof Setting.Limits
                || setting instanceof Setting.Listing
                || (setting instanceof Setting.AskedState asked && asked.isForVenue());
    }

    /** No state is stricter, so nothing that came between can matter. */
    private static boolean onlyHaltsVenue(List<Setting> settings) {
        return settings.stream()
                .filter(setting -> !(setting instanceof Setting.Trading))
                .allMatch(new Setting.AskedState(Setting.AskedState.VENUE, TradingState.HALTED)::equals);
    }

    private ShardState probe() {
        return ReplicaLink.probe(venue, shard, Set.of()).join();
    }

    private ShardState state() {
        ShardState state = probe();
        if (state.replicas().stream().allMatch(replica -> replica.phase() == Standing.UNREACHABLE)) {
            throw new ClusterException("no replica answers; " + state);
        }
        return state;
    }
}
