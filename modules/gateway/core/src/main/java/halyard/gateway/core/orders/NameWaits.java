package halyard.gateway.core.orders;

import halyard.gateway.core.names.NameChecks;
import halyard.gateway.core.names.RequestNote;
import halyard.orders.ActionKind;
import halyard.runtime.Loop;
import halyard.shardprotocol.NameList;
import org.agrona.collections.LongArrayList;

/**
 * The two cases in which a text client's attempt can't leave at once: it gives an ID to another order while earlier
 * requests still depend on that ID, or its names don't fit in a list yet. A cancel waits here, and holds nothing up. Any
 * other action waits in its session's line.
 */
final class NameWaits {
    private final Loop loop;
    private final NameChecks checks;
    private final Dispatch dispatch;
    private final NameList names = new NameList();
    /** Their numbers, which find nothing once they have been answered. */
    private final LongArrayList cancels = new LongArrayList();

    private long nextLookNs = Long.MIN_VALUE;

    NameWaits(Loop loop, NameChecks checks, Dispatch dispatch) {
        this.loop = loop;
        this.checks = checks;
        this.dispatch = dispatch;
    }

    boolean isEmpty() {
        return cancels.isEmpty();
    }

    /** A cut list is rejected if its first name is. A replace may run that risk, so that a pipeline of them needn't wait. */
    boolean holdsUp(Attempt attempt) {
        RequestNote note = attempt.note;
        if (note == null) {
            return false;
        }
        long nowNs = loop.recentNanoTime();
        boolean needsWholeList =
                attempt.action.hasRef() && (attempt.action.kind.isUrgent() || !note.followsUnanswered(nowNs));
        return note.awaitsEarlier(nowNs) || (needsWholeList && !checks.listWhole(note, names));
    }

    /** Returns false, having done nothing, unless it is a cancel that must wait. */
    boolean takesAside(Attempt attempt) {
        boolean waits = attempt.action.kind == ActionKind.CANCEL && holdsUp(attempt);
        if (waits) {
            dispatch.table.renumber(attempt);
            attempt.state = Attempt.State.IN_LINE;
            cancels.addLong(attempt.number);
        }
        return waits;
    }

    /** Moves the cancels that may go to the {@link Backlog}. */
    void release() {
        if (!cancels.isEmpty() && loop.recentNanoTime() >= nextLookNs) {
            nextLookNs = loop.recentNanoTime() + Backlog.LOOK_NS;
            cancels.removeIfLong(this::leaves);
        }
    }

    private boolean leaves(long number) {
        Attempt cancel = dispatch.table.find(number);
        if (cancel == null) {
            return true;
        }
        boolean goes = !holdsUp(cancel);
        if (goes) {
            dispatch.enqueue(cancel, false);
        }
        return goes;
    }
}
