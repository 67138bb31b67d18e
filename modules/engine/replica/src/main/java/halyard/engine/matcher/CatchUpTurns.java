package halyard.engine.matcher;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Makes streams that are far behind give way to live orders. Together they get one message in each of the matcher's turns, in
 * rotation, so an ack waits for one at most and an idle matcher is all theirs.
 */
final class CatchUpTurns<T> {
    private final long farBytes;
    private final Set<T> line = new LinkedHashSet<>();
    private boolean isTaken;

    CatchUpTurns(long farBytes) {
        this.farBytes = farBytes;
    }

    /** Whether a stream may send now. One that may not keeps its place for as long as it asks in every turn. */
    boolean admits(T stream, long behindBytes) {
        if (behindBytes <= farBytes) {
            return true;
        }
        line.add(stream);
        if (isTaken || !line.iterator().next().equals(stream)) {
            return false;
        }
        isTaken = true;
        return line.remove(stream);
    }

    void onTurnEnded() {
        if (!isTaken && !line.isEmpty()) {
            line.remove(line.iterator().next()); // It has closed, or its link is backed up.
        }
        isTaken = false;
    }
}
