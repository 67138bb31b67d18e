package halyard.engine.sequencer;

import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.runtime.FairShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * On the primary: the few attempts that can't be sequenced as they come, because the matcher must be asked about an ID
 * or the journal is full. Each holds up what its own session sends after it, and no other session, unless it is
 * {@linkplain Attempt#isAside aside}.
 */
final class HeldAttempts {
    /** Decides an attempt whose turn it is. */
    interface Judge {
        /** Returns false if it must wait on. */
        boolean settle(Attempt attempt, long nowNs);
    }

    private static final int SLOT_BITS = 24;

    private static final int MOST_OF_A_QUIET_SESSION = 32;

    private final int capacity;
    private final Int2ObjectHashMap<ArrayDeque<Attempt>> bySession = new Int2ObjectHashMap<>();
    private final ArrayDeque<ArrayDeque<Attempt>> spareQueues = new ArrayDeque<>();
    private final List<Attempt> slots = new ArrayList<>();
    private final ArrayDeque<Attempt> free = new ArrayDeque<>();
    private final IntArrayList sessions = new IntArrayList();
    private final FairShare places;
    private int rounds;

    HeldAttempts(int capacity) {
        this.capacity = capacity;
        places = new FairShare(capacity);
    }

    boolean isEmpty() {
        return bySession.isEmpty();
    }

    /** The oldest that a session has here, if any. */
    @Nullable
    Attempt firstOf(int session) {
        ArrayDeque<Attempt> queue = bySession.isEmpty() ? null : bySession.get(session);
        return queue == null ? null : queue.getFirst();
    }

    /** New orders leave a quarter to cancels and reduces. */
    boolean hasRoomFor(Action action) {
        ArrayDeque<Attempt> queue = bySession.get(action.session);
        int room = places.free() - (action.kind.isUrgent() ? 0 : capacity / 4);
        boolean isQuiet = queue == null || queue.size() <= Math.min(MOST_OF_A_QUIET_SESSION, capacity / 32);
        return FairShare.hasRoom(places.heldBy(SessionKey.firm(action.session)), room, isQuiet);
    }

    /** Returns its copy, which has a ticket. */
    Attempt add(Attempt original, long nowNs) {
        Attempt attempt = free.pollLast();
        if (attempt == null) {
            attempt = new Attempt(original.from);
            attempt.ticket = slots.size();
            slots.add(attempt);
        }
        attempt.set(original);
        places.take(SessionKey.firm(attempt.action.session));
        attempt.heldNs = nowNs;
        attempt.isHeld = true;
        attempt.isAsked = false;
        lineUp(attempt);
        return attempt;
    }

    /** Has it hold up its session, from its old place if it has not left that yet. */
    void lineUp(Attempt attempt) {
        attempt.isAside = false;
        if (attempt.isInLine) {
            return;
        }
        attempt.isInLine = true;
        ArrayDeque<Attempt> queue = bySession.get(attempt.action.session);
        if (queue == null) {
            queue = spareQueues.isEmpty() ? new ArrayDeque<>() : spareQueues.removeLast();
            bySession.put(attempt.action.session, queue);
        }
        queue.addLast(attempt);
    }

    /** The attempt with a ticket, unless it has been settled since. */
    @Nullable
    Attempt find(long ticket) {
        Attempt attempt = slots.get((int) ticket & ((1 << SLOT_BITS) - 1));
        return attempt.ticket == ticket && attempt.isHeld ? attempt : null;
    }

    /** Settles a session's attempts in order, as far as it can. Those that are no longer held just go. */
    void advance(int session, Judge judge, long nowNs) {
        ArrayDeque<Attempt> queue = bySession.get(session);
        while (!queue.isEmpty()) {
            Attempt first = queue.getFirst();
            if (first.isHeld && !first.isAside) {
                if (!judge.settle(first, nowNs)) {
                    break;
                }
                first.isHeld = false;
            }
            queue.removeFirst().isInLine = false;
            if (!first.isHeld) {
                first.ticket += 1L << SLOT_BITS;
                free.addLast(first);
                places.release(SessionKey.firm(session));
            }
        }
        if (queue.isEmpty()) {
            spareQueues.addLast(bySession.remove(session));
        }
    }

    /** The same for every session, each time from another. */
    void advanceAll(Judge judge, long nowNs) {
        sessions.clear();
        for (var each = bySession.keySet().iterator(); each.hasNext(); ) {
            sessions.addInt(each.nextInt());
        }
        rounds++;
        for (int i = 0; i < sessions.size(); i++) {
            advance(sessions.getInt(Math.floorMod(rounds + i, sessions.size())), judge, nowNs);
        }
    }

    /** Lets a judge settle any attempt out of its turn. {@link #advanceAll} must follow. */
    void review(Judge judge, long nowNs) {
        for (ArrayDeque<Attempt> queue : bySession.values()) {
            for (Attempt attempt : queue) {
                attempt.isHeld = attempt.isHeld && !judge.settle(attempt, nowNs);
            }
        }
    }
}
