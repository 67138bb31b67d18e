package halyard.gateway.orders;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session's actions and mass cancels on one shard in turn while one of them can't be sent. A session has a line
 * here only while an attempt waits, or a mass cancel is not known to be sequenced.
 * All its connections here share that line.
 */
final class SessionOrderQueue {
    /** A mass cancel that may have to be sent, or sent again. */
    interface MassCancel {
        long turn();

        Sender sender();

        /** Whether the present primary has been sent it, on the present link, and has not refused it. */
        boolean isOnItsWay();
    }

    private static final class Line {
        /** Their numbers by their turns. Those find nothing once an attempt has been answered. */
        final TreeMap<Long, Long> attempts = new TreeMap<>();

        final List<MassCancel> massCancels = new ArrayList<>();
    }

    private final Int2ObjectHashMap<Line> lines = new Int2ObjectHashMap<>();

    private final LongFunction<@Nullable Attempt> attempts;
    private long lastTurn;

    SessionOrderQueue(LongFunction<@Nullable Attempt> attempts) {
        this.attempts = attempts;
    }

    boolean hasLineOf(int session) {
        return lineOf(session) != null;
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    /** Numbers actions and mass cancels in the order that they come. */
    long nextTurn() {
        return ++lastTurn;
    }

    /** One that has come back from the primary goes ahead of later ones. */
    void add(Attempt attempt) {
        open(attempt.action.session).attempts.put(attempt.turn, attempt.number);
    }

    void add(MassCancel cancel) {
        open(cancel.sender().key).massCancels.add(cancel);
    }

    /** Does nothing if it isn't here. */
    void remove(MassCancel cancel) {
        Line line = lineOf(cancel.sender().key);
        if (line != null) {
            line.massCancels.remove(cancel);
        }
    }

    /** Whether something of the session's from before this turn has yet to be sent. */
    boolean blocks(int session, long turn) {
        Line line = lineOf(session);
        if (line == null) {
            return false;
        }
        for (int i = 0; i < line.massCancels.size() && line.massCancels.get(i).turn() < turn; i++) {
            if (!line.massCancels.get(i).isOnItsWay()) {
                return true;
            }
        }
        Attempt first = firstOf(line);
        return first != null && first.turn < turn;
    }

    /** Whether what is sent in this turn goes behind a mass cancel that may still be refused. */
    boolean followsMassCancel(int session, long turn) {
        Line line = lineOf(session);
        return line != null
                && !line.massCancels.isEmpty()
                && line.massCancels.get(0).turn() < turn;
    }

    boolean hasMassCancelBefore(Attempt attempt) {
        return followsMassCancel(attempt.action.session, attempt.turn);
    }

    boolean hasLaterOnItsWay(MassCancel cancel) {
        Line line = lineOf(cancel.sender().key);
        return line != null
                && line.massCancels.stream().anyMatch(other -> other.turn() > cancel.turn() && other.isOnItsWay());
    }

    /** Offers each line's attempts in turn, until one is not taken. One that is taken must get another number. */
    void release(Predicate<Attempt> takes) {
        for (var each = lines.values().iterator(); each.hasNext(); ) {
            Line line = each.next();
            Attempt first = firstOf(line);
            while (first != null && takes.test(first)) {
                first = firstOf(line);
            }
            if (first == null && line.massCancels.isEmpty()) {
                each.remove();
            }
        }
    }

    private @Nullable Attempt firstOf(Line line) {
        for (; !line.attempts.isEmpty(); line.attempts.pollFirstEntry()) {
            Attempt attempt = attempts.apply(line.attempts.firstEntry().getValue());
            if (attempt != null) {
                return attempt;
            }
        }
        return null;
    }

    private @Nullable Line lineOf(int session) {
        return lines.isEmpty() ? null : lines.get(session);
    }

    private Line open(int session) {
        return lines.computeIfAbsent(session, (int absent) -> new Line());
    }
}
