package halyard.client;

import halyard.orders.Action;
import halyard.runtime.HashChains;
import halyard.runtime.Slots;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pool of submissions, with the open ones found by ID or by request number. It grows only as far as it is used. */
final class SubmissionTable {
    private static final int SLOT_BITS = 24;
    private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

    private final long seed;
    private final List<Submission> slots = new ArrayList<>();
    private final Slots places = new Slots();

    private final HashChains chains = new HashChains();
    private @Nullable Submission oldest;
    private @Nullable Submission newest;
    private int size;
    private long requestCount;

    SubmissionTable(long seed) {
        this.seed = seed;
    }

    int size() {
        return size;
    }

    void reserve(int count) {
        while (slots.size() < count) {
            slots.add(new Submission(slots.size()));
        }
    }

    /** Opens a submission. If another has the same ID, both are marked as reused. */
    Submission open(Action action) {
        int slot = places.take();
        reserve(slot + 1);
        Submission submission = slots.get(slot);
        submission.action.set(action);
        submission.hash = action.clientId.quickHash(seed, action.account, action.instrument);
        submission.reused = false;
        size++;
        chains.add((int) submission.hash, slot);
        for (Submission other = after(submission); other != null; other = after(other)) {
            if (other.hasId(submission.hash, action.account, action.instrument, action.clientId)) {
                other.reused = true;
                submission.reused = true;
            }
        }
        submission.older = newest;
        submission.newer = null;
        if (newest == null) {
            oldest = submission;
        } else {
            newest.newer = submission;
        }
        newest = submission;
        return submission;
    }

    /**
     * The oldest open submission past {@code afterSerial} and up to {@code lastSerial} that has been sent with the ack's ID, and gets no
     * better answer. One with the ack's tag can't wait for a better one: the report never comes again, and a barrier would call it lost.
     */
    @Nullable
    Submission answeredBy(Ack ack, long afterSerial, long lastSerial) {
        long hash = ack.clientId.quickHash(seed, ack.account, ack.instrument);
        Submission first = null;
        for (Submission other = at(chains.first((int) hash)); other != null; other = after(other)) {
            if (other.wasSent
                    && (other.inDoubt || !ack.isEarlier || ack.attemptTag == other.action.attemptTag)
                    && other.serial > afterSerial
                    && other.serial <= (first == null ? lastSerial : first.serial)
                    && other.hasId(hash, ack.account, ack.instrument, ack.clientId)) {
                first = other;
            }
        }
        return first;
    }

    /** A positive number that no other attempt of this client has. */
    long newRequest(Submission submission) {
        requestCount = (requestCount + 1) & (Long.MAX_VALUE >> SLOT_BITS);
        submission.request = requestCount << SLOT_BITS | submission.slot;
        return submission.request;
    }

    @Nullable
    Submission inFlight(long request) {
        int slot = (int) request & SLOT_MASK;
        Submission submission = slot < slots.size() ? slots.get(slot) : null;
        return submission != null && submission.state == Submission.State.IN_FLIGHT && submission.request == request
                ? submission
                : null;
    }

    @Nullable
    Submission oldest() {
        return oldest;
    }

    /** A copy of the open ones, in the session's order. */
    List<Submission> all() {
        var all = new ArrayList<Submission>(size);
        for (Submission submission = oldest; submission != null; submission = submission.newer) {
            all.add(submission);
        }
        return all;
    }

    void close(Submission submission) {
        chains.remove(submission.slot);
        if (submission.older == null) {
            oldest = submission.newer;
        } else {
            submission.older.newer = submission.newer;
        }
        if (submission.newer == null) {
            newest = submission.older;
        } else {
            submission.newer.older = submission.older;
        }
        submission.become(Submission.State.DONE);
        size--;
    }

    /** Returns a closed submission to the pool, once no queue holds it. */
    void recycle(Submission submission) {
        places.free(submission.slot);
    }

    private @Nullable Submission after(Submission submission) {
        return at(chains.after(submission.slot));
    }

    private @Nullable Submission at(int slot) {
        return slot == HashChains.NONE ? null : slots.get(slot);
    }
}
