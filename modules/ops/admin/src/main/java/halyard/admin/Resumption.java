package halyard.admin;

import halyard.admin.ReplicaLink.Answer;
import halyard.admin.ReplicaLink.OverrideState;
import halyard.orders.Era;
import halyard.orders.Site;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * One try to override a shard's halt. Whether it took effect is read from what the two replicas have stored: a primary may
 * appear only hours later, once an emptied replica has copied the history.
 */
final class Resumption {
    /** The way to the shard's replicas. */
    interface Replicas {
        Answer resume(Site site, Site missing, int leastEra);

        /** Empty without an answer. With {@code withdraw}, an override that has not been used ends first. */
        Optional<OverrideState> ask(Site site, boolean withdraw);
    }

    /** A gateway takes about a second to find an engine that has just started. */
    private static final Duration RELINK_LIMIT = Duration.ofSeconds(3);

    private final Replicas replicas;
    private final Site missing;
    private final List<Site> pair;
    private final Duration patience;
    private final List<OverrideState> before;

    /** Throws {@link ClusterException} unless both replicas answer. */
    Resumption(Replicas replicas, Site missing, Duration patience) {
        this.replicas = replicas;
        this.missing = missing;
        this.patience = patience;
        pair = Arrays.stream(Site.values()).filter(site -> site != missing).toList();
        before = askBoth(false);
        if (before.size() < pair.size()) {
            throw new ClusterException("both other replicas must be running");
        }
    }

    boolean followsPendingOne() {
        return before.stream().anyMatch(OverrideState::isPending);
    }

    /** Throws {@link ClusterException} if either replica would refuse the override for a gateway that it can't reach. */
    void requireKeepersInReach(StoppedGateways stopped) {
        List<String> unreached = Wait.poll(
                patience.compareTo(RELINK_LIMIT) < 0 ? patience : RELINK_LIMIT,
                () -> pair.stream()
                        .flatMap(site -> replicas.ask(site, false).stream()
                                .flatMap(state -> state.unreachedKeepers().stream())
                                .filter(name -> !stopped.covers(name, site)))
                        .toList(),
                List::isEmpty);
        if (!unreached.isEmpty()) {
            throw new ClusterException("nothing was changed; an engine can't reach " + String.join(" and ", unreached)
                    + " in its own site, or not on the machine where it ran before. Such a gateway may keep a pledge by which "
                    + missing
                    + " could undo later acks. Mend its link, or make sure that it is stopped there and add --stopped "
                    + String.join(",", unreached));
        }
    }

    /** What became of earlier commands, for an operator who was left in doubt. */
    String past() {
        if (followsPendingOne()) {
            return "An earlier override may yet take effect; ask again in a few seconds.";
        }
        return latest(before) == 0
                ? "Neither replica has gone on under an override."
                : "The last override that took effect began era " + Era.of(latest(before)) + ".";
    }

    /**
     * Returns the new era. Throws {@link ClusterException} only if none has begun or ever will, and else {@link
     * UnfinishedException}.
     */
    int run(int leastEra) {
        int firstEra = Math.max(leastEra, Era.of(latest(before)) + 1);
        Optional<String> objection = offer(leastEra);
        List<OverrideState> states = objection.isPresent()
                ? List.of()
                : Wait.poll(patience, () -> askBoth(false), all -> countIn(firstEra, all) == pair.size());
        if (countIn(firstEra, states) == 0) {
            boolean withdrawn = isSettled(Wait.poll(patience, () -> askBoth(true), this::isSettled));
            // Asked again, since the second may have led the first into the era between their two answers.
            states = Wait.poll(withdrawn ? patience : Duration.ZERO, () -> askBoth(false), this::isSettled);
            if (countIn(firstEra, states) == 0) {
                String why = objection.orElse(pair.get(0) + " and " + pair.get(1) + " elected no primary");
                throw withdrawn && isSettled(states) ? lapsed(why, firstEra, states) : unknown(why, firstEra);
            }
        }
        return Era.of(latest(states));
    }

    private Optional<String> offer(int leastEra) {
        for (Site site : pair) {
            Answer answer = replicas.resume(site, missing, leastEra);
            if (!answer.accepted()) {
                return Optional.of(site + " did not accept the override: " + answer.message());
            }
        }
        return Optional.empty();
    }

    /** A promise can't be taken back, so an election that was under way has used its era up. That is an effect. */
    private RuntimeException lapsed(String why, int firstEra, List<OverrideState> states) {
        int era = Era.of(states.stream().mapToInt(OverrideState::promised).max().orElse(0));
        String advice = ", so it is safe to bring " + missing + " back";
        return era < firstEra
                ? new ClusterException(why + "; the override has had no effect and never will" + advice)
                : new UnfinishedException(why + "; the override got only as far as using era " + era
                        + " up, and clients will hear of a cut. Run this command again to finish it."
                        + " Until then nothing is lost, and no site is left out" + advice);
    }

    private UnfinishedException unknown(String why, int firstEra) {
        return new UnfinishedException(why + "; it is not known whether the override has taken effect. Keep " + missing
                + " stopped, and keep its folder. Once both others answer, run this command without --accept-loss:"
                + " the override is in effect if that names era " + firstEra + " or later");
    }

    private List<OverrideState> askBoth(boolean withdraw) {
        return pair.stream()
                .flatMap(site -> replicas.ask(site, withdraw).stream())
                .toList();
    }

    private boolean isSettled(List<OverrideState> states) {
        return states.size() == pair.size() && states.stream().noneMatch(OverrideState::isPending);
    }

    private static long countIn(int firstEra, List<OverrideState> states) {
        return states.stream()
                .filter(state -> !state.isPending() && Era.of(state.forcedEpoch()) >= firstEra)
                .count();
    }

    private static int latest(Collection<OverrideState> states) {
        return states.stream().mapToInt(OverrideState::forcedEpoch).max().orElse(0);
    }
}
