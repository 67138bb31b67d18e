package halyard.gateway.orders;

import halyard.gateway.base.CoreLimits;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's unanswered attempts. A plain one is only a record in the {@link AttemptRing}. As soon as anything but its ack
 * concerns it, it moves to the {@link AttemptTable}, and is there just what the general path would have made of it.
 */
final class Attempts {
    private static final long FULL_LOOK_NS = 100_000_000;
    /** At this pace a look at the largest table takes about that long. */
    private static final long NS_A_LOOK = 400;

    private static final int LEAST_LOOKS = 256;

    final AttemptRing ring;

    private final int shard;
    private final Quota quota;
    private final AttemptTable table;
    /** Those that have left the ring, by the number that the replica still knows them by. */
    private final Long2ObjectHashMap<Attempt> byRingNumber = new Long2ObjectHashMap<>();

    private long nextFullLookNs;
    private long lookedNs;

    Attempts(int shard, CoreLimits limits, long seed) {
        this.shard = shard;
        quota = new Quota(shard, limits);
        ring = new AttemptRing(quota.uncounted());
        table = new AttemptTable(limits.shared.settings.pendingAttempts(), seed);
    }

    /** Whether the ring may take attempts, which no quota counts. */
    boolean hasAmpleRoom() {
        return quota.isAmple();
    }

    /** Whether nothing but the ring has any. */
    boolean areAllPlain() {
        return table.isEmpty();
    }

    /** See {@link Quota#admits}. */
    boolean admits(Sender sender, boolean urgent) {
        if (!quota.isAmple()) {
            emptyRing();
        }
        return quota.admits(sender, urgent);
    }

    boolean admitsLookup(Sender sender, boolean urgent) {
        return quota.admitsLookup(sender, urgent);
    }

    /** See {@link Quota#keepsPaced}. */
    boolean keepsPaced(Sender sender) {
        return quota.keepsPaced(sender);
    }

    boolean isQuiet(Sender sender) {
        emptyRing();
        return quota.isQuiet(sender);
    }

    boolean hasAnyOf(Sender sender) {
        for (long at = ring.nextOf(sender.key, 0); at < ring.end(); at = ring.nextOf(sender.key, at + 1)) {
            if (ring.sender(at).equals(sender)) {
                return true;
            }
        }
        return sender.on(shard).pendingAttempts > 0;
    }

    /** The caller fills it in, and then {@linkplain #add adds} it. */
    Attempt blank() {
        return table.blank();
    }

    void add(Attempt attempt) {
        table.add(attempt);
        quota.count(attempt.owner(), attempt.action.kind.isUrgent(), 1);
    }

    void remove(Attempt attempt) {
        forgetRingNumber(attempt);
        quota.count(attempt.owner(), attempt.action.kind.isUrgent(), -1);
        table.remove(attempt);
    }

    /** Makes {@link #find} forget the attempt's present number, so that late answers to it are ignored. */
    void renumber(Attempt attempt) {
        forgetRingNumber(attempt);
        table.renumber(attempt);
    }

    @Nullable
    Attempt find(long number) {
        if (!AttemptRing.owns(number)) {
            return table.find(number);
        }
        return ring.has(number) ? takeFromRing(number) : byRingNumber.get(number);
    }

    /** The attempt that a sequenced action came of, if it is still here. */
    @Nullable
    Attempt makerOf(Action sequenced) {
        Attempt maker = table.makerOf(sequenced);
        int session = sequenced.session;
        for (long at = ring.first(); maker == null && (at = ring.nextOf(session, at)) < ring.end(); ) {
            if (takeFromRing(at).made(sequenced)) {
                emptyRingUpTo(at); // They have been passed over.
                maker = table.makerOf(sequenced);
            }
        }
        return maker;
    }

    /** The same for an action that the live stream has shown already, which the ring can't have. */
    @Nullable
    Attempt makerOfEarlier(Action sequenced) {
        return table.makerOf(sequenced);
    }

    /** See {@link AttemptTable#firstAt}. Call {@link #makerOf} first. */
    @Nullable
    Attempt firstAt(Action sequenced) {
        return table.firstAt(sequenced);
    }

    @Nullable
    Attempt nextAt(Attempt attempt, Action sequenced) {
        return table.nextAt(attempt, sequenced);
    }

    /** Whether so many attempts at this very action are pending outside the ring. */
    boolean hasAttemptsAt(Action action, int least) {
        return table.hasAttemptsAt(action, least);
    }

    /** False only if its firm has no new order outside the ring. */
    boolean mayHaveOrdersOf(Sender sender) {
        return quota.ordersOfFirm(sender) > 0;
    }

    /** Whether a new order with this very session, scope and ID is pending outside the ring. */
    boolean hasNewOrderAt(Action action) {
        table.hashAll();
        Attempt newest = table.firstHashedAt(action);
        return newest != null && newest.action.kind == ActionKind.NEW;
    }

    /** The tags of the sender's pending attempts at this very action, oldest first. */
    List<Integer> tagsAt(Action action, Sender sender) {
        for (long at = ring.first(); (at = ring.nextOf(sender.key, at)) < ring.end(); ) {
            takeFromRing(at);
        }
        table.hashAll();
        var own = new ArrayList<Attempt>();
        for (Attempt at = table.firstHashedAt(action); at != null; at = table.nextAt(at, action)) {
            if (at.owner().equals(sender)) {
                own.add(at);
            }
        }
        return own.stream()
                .sorted(Comparator.comparingLong(at -> at.turn))
                .map(at -> at.action.attemptTag)
                .toList();
    }

    /** See {@link AttemptTable#hashAll}. */
    void hashAll() {
        table.hashAll();
    }

    /** All of them, in the order in which they came. It is for what concerns the whole shard, such as a takeover. */
    List<Attempt> inTurn() {
        emptyRing();
        List<Attempt> all = table.toList();
        all.sort(Comparator.comparingLong(attempt -> attempt.turn));
        return all;
    }

    /** Deadlines are nearly in the order of age. One that is out of that order may be found a little late. */
    void forEachOverdue(long busyNs, Consumer<Attempt> remover) {
        boolean looksAtAll = busyNs >= nextFullLookNs;
        nextFullLookNs = looksAtAll ? busyNs + FULL_LOOK_NS : nextFullLookNs;
        table.forEachOverdue(busyNs, remover);
        if (looksAtAll) {
            table.beginLookAtAll();
        }
        table.lookOn(busyNs, LEAST_LOOKS + (busyNs - lookedNs) / NS_A_LOOK, remover);
        lookedNs = busyNs;
        for (long at = ring.first(); at < ring.end(); at++) {
            if (ring.has(at) && busyNs > ring.answerByNs(at)) {
                remover.accept(takeFromRing(at));
            } else if (!looksAtAll && ring.has(at)) {
                break;
            }
        }
    }

    private void emptyRing() {
        emptyRingUpTo(ring.end());
    }

    private void emptyRingUpTo(long number) {
        while (ring.first() < number) {
            takeFromRing(ring.first());
        }
    }

    private Attempt takeFromRing(long number) {
        Attempt attempt = table.blank();
        ring.moveTo(attempt, number);
        add(attempt);
        attempt.ringNumber = number;
        byRingNumber.put(number, attempt);
        return attempt;
    }

    private void forgetRingNumber(Attempt attempt) {
        if (attempt.ringNumber != 0) {
            byRingNumber.remove(attempt.ringNumber);
            attempt.ringNumber = 0;
        }
    }
}
