package halyard.gateway.orders;

import halyard.orders.Action;
import halyard.runtime.HashChains;
import halyard.runtime.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's attempts that are on the general path, by number, by age and by ID. Most are sequenced in the order in which they came,
 * so the next in line is tried first, and only those that an event has passed over are hashed. It grows to its working size and then
 * makes no garbage.
 */
final class AttemptTable {
    private static final int SLOT_BITS = 24;

    private static final int ATTEMPTS_MADE_TOGETHER = 256;

    private final long seed;
    private final HashChains chains = new HashChains();

    private final List<Attempt> slots = new ArrayList<>();
    private final Slots places = new Slots();

    private @Nullable Attempt oldest;
    private @Nullable Attempt newest;

    /** Those older than this are in the chains, and no others. */
    private @Nullable Attempt nextInLine;
    /** Where the look at all deadlines goes on, while one is under way. */
    private @Nullable Attempt nextToLookAt;

    AttemptTable(int capacity, long seed) {
        if (capacity < 8 || capacity > 1 << (SLOT_BITS - 1)) {
            throw new IllegalArgumentException("pending attempts must be 8 to " + (1 << (SLOT_BITS - 1)));
        }
        this.seed = seed;
    }

    boolean isEmpty() {
        return oldest == null;
    }

    /** One from the pool, which must then be added. */
    Attempt blank() {
        int slot = places.take();
        if (slot == slots.size()) {
            // Many at once lie side by side.
            for (int i = 0; i < ATTEMPTS_MADE_TOGETHER; i++) {
                slots.add(new Attempt(slots.size()));
            }
        }
        return slots.get(slot);
    }

    void add(Attempt attempt) {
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

    List<Attempt> toList() {
        var all = new ArrayList<Attempt>();
        for (Attempt at = oldest; at != null; at = at.newer) {
            all.add(at);
        }
        return all;
    }

    /** It stops at the oldest that is not overdue. */
    void forEachOverdue(long busyNs, Consumer<Attempt> remover) {
        for (Attempt at = oldest, next; at != null && busyNs > at.answerByNs; at = next) {
            next = at.newer;
            remover.accept(at);
        }
    }

    /** Does nothing while such a look is under way. */
    void beginLookAtAll() {
        nextToLookAt = nextToLookAt == null ? oldest : nextToLookAt;
    }

    /** Goes on by so many attempts, since a look at a full table would hold up the whole core for 10 ms. */
    void lookOn(long busyNs, long most, Consumer<Attempt> remover) {
        for (long left = most; left > 0 && nextToLookAt != null; left--) {
            Attempt at = nextToLookAt;
            nextToLookAt = at.newer;
            if (busyNs > at.answerByNs) {
                remover.accept(at);
            }
        }
    }

    void remove(Attempt attempt) {
        if (attempt.equals(nextToLookAt)) {
            nextToLookAt = attempt.newer;
        }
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
        attempt.clear();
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

    @Nullable
    Attempt firstHashedAt(Action action) {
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

    private int hashOf(Action action) {
        return (int) action.clientId.quickHash(seed + action.session, action.account, action.instrument);
    }
}
