package halyard.gateway.core.orders;

import halyard.gateway.core.CoreLimits;
import halyard.gateway.core.session.Session;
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

/** A shard's unanswered attempts, by number, by ID and by age. It grows to its working size and then makes no garbage. */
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

    Attempt add(Session session, Action action, int hash) {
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
        chains.add(hash, slot);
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

    /** The start of a chain, newest first, that holds all attempts at this action among others. */
    @Nullable
    Attempt candidatesFor(Action action) {
        return at(chains.first(hashOf(action)));
    }

    @Nullable
    Attempt candidateAfter(Attempt attempt) {
        return at(chains.after(slotOf(attempt.number)));
    }

    /** The attempt that this sequenced action came of, if it is still here. */
    @Nullable
    Attempt makerOf(Action sequenced) {
        Attempt attempt = candidatesFor(sequenced);
        while (attempt != null && !attempt.made(sequenced)) {
            attempt = candidateAfter(attempt);
        }
        return attempt;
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
        chains.remove(slotOf(attempt.number));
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

    /** Whether so many attempts at this very action are pending that more would only lengthen their chain. */
    boolean isCrowded(Action action, int hash, int limit) {
        int count = 0;
        for (Attempt at = at(chains.first(hash)); at != null; at = candidateAfter(at)) {
            count += at.isFor(action) ? 1 : 0;
        }
        return count >= limit;
    }

    private static int slotOf(long number) {
        return (int) number & ((1 << SLOT_BITS) - 1);
    }

    private @Nullable Attempt at(int slot) {
        return slot == HashChains.NONE ? null : slots.get(slot);
    }

    private Share shareOf(Session session) {
        Share share = session.shares[shard];
        if (share == null) {
            share = byFirm.computeIfAbsent(SessionKey.firm(session.key), (int firm) -> new Share());
            session.shares[shard] = share;
        }
        return share;
    }

    int hashOf(Action action) {
        return (int) action.clientId.quickHash(seed + action.session, action.account, action.instrument);
    }
}
