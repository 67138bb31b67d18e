package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What cancel-on-disconnect may and must take of one session's orders. It sees only what clients did and heard, and when. It knows
 * nothing of positions. Times are in milliseconds.
 */
final class GuardPromises {
    /** Two events this close may reach a gateway in either order. */
    private static final long BLUR_MS = 150;
    /** A heartbeat may be this much older than the truth, if its gateway was just cut off. */
    private static final long HEARTBEAT_AGE_MS = 1500;

    private static final long NEVER = Long.MIN_VALUE / 2;

    static final class Connection {
        /** 0 for a sharer, and for a logon that never gets its rank. */
        final long generation;

        final long cameMs;
        int graceMs;
        long askedMs = NEVER;
        /** Its gateway then knew all that had happened until this. */
        long knewUntilMs;

        /** Its last message that could ask again. */
        long spokeMs = NEVER;
        /** When it was last there, at a gateway that reached the primary. */
        long heardMs = NEVER;

        long guardedMs = NEVER;
        boolean wasEverOutOfReach;
        boolean hasReleased;

        Connection(long generation, long cameMs) {
            this.generation = generation;
            this.cameMs = cameMs;
        }

        boolean outranks(@Nullable Connection other) {
            return other != null && other.generation != 0 && other.generation <= generation;
        }
    }

    /**
     * An order, an amendment or a quote.
     *
     * @param by null over HTTP
     */
    record Sent(String order, @Nullable Connection by, boolean hasOption, boolean entersOrder, long sentMs) {
        boolean isUntied() {
            return by != null && !hasOption && entersOrder;
        }
    }

    /** A release, or a disconnect that took tied orders. */
    private record Ending(
            long fromMs, long heardMs, @Nullable Connection by) {}

    private record Open(Sent sent, boolean isTied, long heardMs) {}

    final List<Connection> connections = new ArrayList<>();
    /** Level 8's rules keep fewer promises. */
    long raisedMs = Long.MAX_VALUE;

    private final List<Sent> untiedSent = new ArrayList<>();
    private final Map<String, Open> open = new LinkedHashMap<>();
    private final List<Ending> endings = new ArrayList<>();
    private final List<Open> startedGuards = new ArrayList<>();
    private long untiedHeardMs = NEVER;
    private long cancelledMs = NEVER;

    List<String> openOrders() {
        return List.copyOf(open.keySet());
    }

    void onSent(Sent sent) {
        if (sent.isUntied()) {
            untiedSent.add(sent);
        }
    }

    void onRested(Sent sent, long nowMs) {
        boolean isOfLevel8 = sent.sentMs < raisedMs;
        var rested = new Open(sent, !sent.isUntied() || isOfLevel8, nowMs);
        if (sent.entersOrder || (sent.hasOption && open.containsKey(sent.order))) {
            open.put(sent.order, rested);
        }
        if (sent.hasOption) {
            startedGuards.add(rested);
        }
        Connection by = sent.by;
        if (sent.isUntied() && by != null) {
            untiedHeardMs = nowMs;
            if (!by.hasReleased && !isOfLevel8) {
                endings.add(new Ending(by.cameMs, nowMs, by));
            }
            by.hasReleased |= !isOfLevel8;
        }
    }

    void onDisconnect(String order, long nowMs) {
        Open gone = open.remove(order);
        if (gone == null) {
            return; // A quote's other side.
        }
        cancelledMs = nowMs;
        requireAbsence(order, gone.isTied, nowMs);
        if (!gone.isTied) {
            assertThat(connections)
                    .as("one that had seen %s, or came after its holder", order)
                    .anyMatch(each -> each.graceMs != 0
                            && (gone.sent.sentMs < each.askedMs + BLUR_MS || each.outranks(gone.sent.by)));
            return;
        }
        for (Ending ending : endings) {
            assertThat(ending.heardMs > nowMs - 2 * BLUR_MS || isAskedForSince(ending))
                    .as("%s was cancelled, and nobody has asked since %s", order, ending)
                    .isTrue();
        }
        if (nowMs - 2 * BLUR_MS > raisedMs) {
            endings.add(new Ending(nowMs - BLUR_MS, nowMs, null));
        }
    }

    /** Call it once every fault has ended, and every connection has been gone for the longest period. */
    void requireAllTaken() {
        for (Connection each : connections) {
            if (each.graceMs != 0 && (each.generation != 0 || each.askedMs > raisedMs)) {
                requireTakenFor(each);
            }
        }
        for (Open start : startedGuards) {
            if (untiedHeardMs < start.heardMs) {
                requireGone(
                        order -> order.isTied && order.heardMs <= start.heardMs, "the option of " + start.sent.order);
            }
        }
    }

    private void requireTakenFor(Connection asker) {
        String request = "the request at " + asker.askedMs;
        long knownMs = asker.knewUntilMs - BLUR_MS;
        boolean isPassed =
                asker.generation != 0 && connections.stream().anyMatch(other -> other.generation > asker.generation);
        boolean hasSeenUntied =
                untiedSent.stream().allMatch(order -> order.sentMs < knownMs || asker.outranks(order.by))
                        && (untiedHeardMs < knownMs || untiedSent.stream().allMatch(order -> asker.outranks(order.by)));
        if (hasSeenUntied && asker.askedMs > raisedMs && (!isPassed || asker.guardedMs != NEVER)) {
            boolean hasOrderedSince = untiedSent.stream().anyMatch(order -> order.sentMs >= asker.askedMs);
            requireGone(order -> !order.isTied && !hasOrderedSince, request);
        }
        boolean isLastWord = untiedHeardMs < knownMs
                && cancelledMs < knownMs
                && connections.stream()
                        .allMatch(other -> other.equals(asker)
                                || Math.max(other.cameMs, other.spokeMs) < knownMs - HEARTBEAT_AGE_MS);
        if (isLastWord) {
            requireGone(order -> order.isTied && order.heardMs < knownMs, request);
        }
        long confirmedMs = Math.max(asker.askedMs - BLUR_MS, asker.guardedMs - HEARTBEAT_AGE_MS);
        if (asker.guardedMs != NEVER
                && (asker.askedMs > raisedMs || untiedHeardMs < confirmedMs)
                && untiedSent.stream().allMatch(order -> order.sentMs < confirmedMs)) {
            requireGone(order -> order.isTied && order.heardMs < confirmedMs, request + ", which was confirmed");
        }
    }

    private void requireGone(Predicate<Open> isCovered, String cause) {
        assertThat(open.values().stream().filter(isCovered).map(order -> order.sent.order))
                .as("what has outlived %s", cause)
                .isEmpty();
    }

    private void requireAbsence(String order, boolean isTied, long nowMs) {
        List<Connection> askers =
                connections.stream().filter(each -> each.graceMs != 0).toList();
        assertThat(askers).as("those who asked for %s to go", order).isNotEmpty();
        int shortestMs = askers.stream()
                .filter(each -> !isTied || askers.stream().noneMatch(other -> hasReplacedPeriodOf(each, other)))
                .mapToInt(each -> each.graceMs)
                .min()
                .orElseThrow();
        assertThat(askers)
                .as("those who were present within %d ms of the cancel of %s", shortestMs, order)
                .noneMatch(each -> each.guardedMs != NEVER && each.heardMs > nowMs - shortestMs + BLUR_MS);
    }

    /** No generation puts a request behind that of a sharer who asked after its client's last message. */
    private boolean hasReplacedPeriodOf(Connection earlier, Connection sharer) {
        return sharer.generation == 0
                && sharer.guardedMs != NEVER
                && sharer.knewUntilMs == sharer.askedMs
                && sharer.askedMs > Math.max(raisedMs, earlier.spokeMs + HEARTBEAT_AGE_MS)
                && startedGuards.stream()
                        .noneMatch(start -> earlier.equals(start.sent.by) && start.heardMs > sharer.askedMs);
    }

    /** A generation that the shard had yet to hear of comes after all that an earlier holder did. */
    private boolean isAskedForSince(Ending ending) {
        long endersGeneration = ending.by == null ? 0 : ending.by.generation;
        return startedGuards.stream().anyMatch(start -> start.heardMs >= ending.heardMs)
                || connections.stream()
                        .filter(each -> each.graceMs != 0)
                        .anyMatch(each -> each.spokeMs > ending.fromMs - BLUR_MS
                                || (each.wasEverOutOfReach
                                        && endersGeneration != 0
                                        && each.generation > endersGeneration));
    }
}
