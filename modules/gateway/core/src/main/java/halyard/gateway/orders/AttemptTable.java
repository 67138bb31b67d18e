package halyard.gateway.orders;

import halyard.gateway.base.CoreLimits;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.AttemptTags;
import halyard.orders.SessionKey;
import halyard.runtime.HashChains;
import halyard.runtime.SharedBudget;
import halyard.runtime.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A shard's unanswered attempts, by number, by age and by ID. Nearly all are sequenced in the order in which they came, so the
 * next in line is tried first, and only those that an event has passed over are hashed. It grows to its working size and then
 * makes no garbage.
 */
public final class AttemptTable {
    private static final int SLOT_BITS = 24;
    private static final long FULL_LOOK_NS = 100_000_000;
    private static final int QUIET_PENDING = 32;

    private static final int ATTEMPTS_MADE_TOGETHER = 256;

    /** Pending attempts by kind, of one firm. */
    public static final class Share {
        private int orders;
        private int urgent;

        private void count(Action action, int change) {
            if (action.kind.isUrgent()) {
                urgent += change;
            } else {
                orders += change;
            }
        }
    }

    // Of all the gateway's workers.
    private final SharedBudget.Part orders;
    private final SharedBudget.Part urgents;

    private final Int2ObjectHashMap<Share> byFirm = new Int2ObjectHashMap<>();

    private final int shard;
    private final int capacity;
    private final long seed;
    private final HashChains chains = new HashChains();

    private final List<Attempt> slots = new ArrayList<>();
    private final Slots places = new Slots();
    private long nextFullLookNs;
    private @Nullable Attempt oldest;
    private @Nullable Attempt newest;

    /** Those older than this are in the chains, and no others. */
    private @Nullable Attempt nextInLine;

    private final AttemptTags tags;

    AttemptTable(int shard, CoreLimits limits, long seed) {
        capacity = limits.shared.settings.pendingAttempts();
        if (capacity < 8 || capacity > 1 << SLOT_BITS) {
            throw new IllegalArgumentException("pending attempts must be 8 to " + (1 << SLOT_BITS));
        }
        this.shard = shard;
        orders = limits.emptyPartOf("orders on shard " + shard, capacity);
        urgents = limits.emptyPartOf("cancels and reduces on shard " + shard, capacity);
        this.seed = seed;
        tags = new AttemptTags(seed);
    }

    /**
     * New orders leave a quarter of the table to cancels and reduces. A firm may have only as many of a kind as places
     * are still free, so however loud it is, it leaves room to others. Beyond that it may cancel each of its orders,
     * and a quiet session of its own goes on.
     */
    boolean admits(Session session, boolean urgent) {
        Share share = shareOf(session);
        long free = capacity - orders.used() - urgents.used();
        long room = urgent ? free : Math.min(free, capacity - capacity / 4 - orders.used());
        return room > 0 && ((urgent ? share.urgent - share.orders : share.orders) < room || isQuiet(session));
    }

    /** For a resubmission that is only looked up, when {@link #admits} says no. It leaves an eighth of the table. */
    boolean admitsLookup(Session session) {
        return shareOf(session).orders < capacity - capacity / 8 - orders.used() - urgents.used();
    }

    private SharedBudget.Part partOf(Action action) {
        return action.kind.isUrgent() ? urgents : orders;
    }

    boolean isQuiet(Session session) {
        return session.pendingAttempts[shard] <= Math.min(QUIET_PENDING, capacity / 32);
    }

    Attempt add(Session session, Action action) {
        int slot = places.take();
        if (slot == slots.size()) {
            // Many at once lie side by side.
            for (int i = 0; i < ATTEMPTS_MADE_TOGETHER; i++) {
                slots.add(new Attempt(slots.size()));
            }
        }
        Attempt attempt = slots.get(slot);
        attempt.session = session;
        session.pendingAttempts[shard]++;
        shareOf(session).count(action, 1);
        partOf(action).add(1);
        attempt.action.set(action);
        if (action.attemptTag == Action.NO_ATTEMPT) {
            attempt.action.attemptTag = tags.next();
        }
        attempt.isHashed = false;
        nextInLine = nextInLine == null ? attempt : nextInLine;
        attempt.older = newest;
        attempt.newer = null;
        if (newest == null) {
            oldest = attempt;
        } else {
            newest.newer = attempt;
        }
        newest = attempt;
        return attempt;
    }

    /** Makes {@link #find} forget the attempt's present number, so that late answers to it are ignored. */
    void renumber(Attempt attempt) {
        attempt.number += 1L << SLOT_BITS;
    }

    @Nullable
    Attempt find(long number) {
        int slot = slotOf(number);
        return slot < slots.size() && slots.get(slot).number == number ? slots.get(slot) : null;
    }

    /** The attempt that this sequenced action came of, if it is still here. */
    @Nullable
    Attempt makerOf(Action sequenced) {
        if (nextInLine != null && nextInLine.made(sequenced)) {
            return nextInLine;
        }
        for (Attempt attempt = firstHashedAt(sequenced); attempt != null; attempt = nextAt(attempt, sequenced)) {
            if (attempt.made(sequenced)) {
                return attempt;
            }
        }
        while (nextInLine != null && !nextInLine.made(sequenced)) {
            hash(nextInLine);
        }
        return nextInLine;
    }

    /**
     * The newest of the attempts at a sequenced action. Those that came after its maker may be left out. They then fare as if
     * they had come after the event, and get a repeat from a replica.
     */
    @Nullable
    Attempt firstAt(Action sequenced) {
        Attempt maker = makerOf(sequenced);
        return maker == null || maker.isHashed ? firstHashedAt(sequenced) : maker;
    }

    /** The next older one. */
    @Nullable
    Attempt nextAt(Attempt attempt, Action action) {
        return attempt.isHashed ? search(chains.after(slotOf(attempt.number)), action) : firstHashedAt(action);
    }

    @Nullable
    Attempt oldest() {
        return oldest;
    }

    /** Deadlines are nearly in the order of age. One that had waited before it came here may be found a little late. */
    void forEachOverdue(long busyNs, Consumer<Attempt> remover) {
        boolean looksAtAll = busyNs >= nextFullLookNs;
        nextFullLookNs = looksAtAll ? busyNs + FULL_LOOK_NS : nextFullLookNs;
        for (Attempt at = oldest, next; at != null && (looksAtAll || busyNs > at.answerByNs); at = next) {
            next = at.newer;
            if (busyNs > at.answerByNs) {
                remover.accept(at);
            }
        }
    }

    void remove(Attempt attempt) {
        if (attempt.isHashed) {
            chains.remove(slotOf(attempt.number));
        } else if (attempt.equals(nextInLine)) {
            nextInLine = attempt.newer;
        }
        if (attempt.older == null) {
            oldest = attempt.newer;
        } else {
            attempt.older.newer = attempt.newer;
        }
        if (attempt.newer == null) {
            newest = attempt.older;
        } else {
            attempt.newer.older = attempt.older;
        }
        attempt.owner().pendingAttempts[shard]--;
        shareOf(attempt.owner()).count(attempt.action, -1);
        partOf(attempt.action).add(-1);
        attempt.session = null;
        renumber(attempt);
        places.free(slotOf(attempt.number));
    }

    /** Whether so many attempts at this very action are pending. */
    boolean hasAttemptsAt(Action action, int least) {
        hashAll();
        int count = 0;
        for (Attempt at = firstHashedAt(action); at != null && count < least; at = nextAt(at, action)) {
            count++;
        }
        return count == least;
    }

    /** After this, {@link #firstAt} leaves out none of those that are here now. */
    void hashAll() {
        while (nextInLine != null) {
            hash(nextInLine);
        }
    }

    private void hash(Attempt firstInLine) {
        chains.add(hashOf(firstInLine.action), slotOf(firstInLine.number));
        firstInLine.isHashed = true;
        nextInLine = firstInLine.newer;
    }

    private @Nullable Attempt firstHashedAt(Action action) {
        return oldest != null && oldest.isHashed ? search(chains.first(hashOf(action)), action) : null;
    }

    private @Nullable Attempt search(int from, Action action) {
        for (int slot = from; slot != HashChains.NONE; slot = chains.after(slot)) {
            if (slots.get(slot).isFor(action)) {
                return slots.get(slot);
            }
        }
        return null;
    }

    private static int slotOf(long number) {
        return (int) number & ((1 << SLOT_BITS) - 1);
    }

    private Share shareOf(Session session) {
        Share share = session.shares[shard];
        if (share == null) {
            share = byFirm.computeIfAbsent(SessionKey.firm(session.key), (int firm) -> new Share());
            session.shares[shard] = share;
        }
        return share;
    }

    private int hashOf(Action action) {
        return (int) action.clientId.quickHash(seed + action.session, action.account, action.instrument);
    }
}
