package halyard.gateway.orders;

import halyard.gateway.uplink.Submission;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Attempts of one kind that wait for credit. Firms take turns, and each firm's sessions take its turns in order. */
final class Lane<T extends Lane.Entry> {
    /** What a lane needs of an attempt. */
    static class Entry extends Submission {
        /** On the loop's own clock. */
        long receivedNs;

        @Nullable
        Line line;

        private @Nullable Entry ahead;
        private @Nullable Entry behind;
    }

    /** Takes an attempt that has left the lane. */
    interface Exit<T> {
        void take(T attempt);
    }

    private static final int ATTEMPTS_A_TURN = 16;

    /** One session's attempts, oldest first. */
    static final class Line {
        private final Lane<?> lane;
        private final Firm firm;
        private @Nullable Entry first;
        private @Nullable Entry last;
        private int size;
        private boolean hasTurn;

        private Line(Lane<?> lane, Firm firm) {
            this.lane = lane;
            this.firm = firm;
        }

        boolean isEmpty() {
            return first == null;
        }

        /** About how many attempts of the lane would go before one that was added now. */
        long ahead() {
            return Math.min(lane.size, (long) size * firm.turns.size() * lane.turns.size());
        }

        void add(Entry attempt) {
            size++;
            attempt.line = this;
            attempt.ahead = last;
            attempt.behind = null;
            if (last == null) {
                first = attempt;
            } else {
                last.behind = attempt;
            }
            last = attempt;
            lane.onAdded(this);
        }

        void remove(Entry attempt) {
            if (attempt.ahead == null) {
                first = attempt.behind;
            } else {
                attempt.ahead.behind = attempt.behind;
            }
            if (attempt.behind == null) {
                last = attempt.ahead;
            } else {
                attempt.behind.ahead = attempt.ahead;
            }
            attempt.line = null;
            size--;
            lane.size--;
        }
    }

    private static final class Firm {
        final ArrayDeque<Line> turns = new ArrayDeque<>();
    }

    private final Class<T> type;
    private final Int2ObjectHashMap<Firm> firms = new Int2ObjectHashMap<>();
    private final ArrayDeque<Firm> turns = new ArrayDeque<>();
    private int size;
    private int linesWithTurns;

    Lane(Class<T> type) {
        this.type = type;
    }

    @Nullable
    T firstOf(Line line) {
        return type.cast(line.first);
    }

    Line newLine(int firm) {
        return new Line(this, firms.computeIfAbsent(firm, (int absent) -> new Firm()));
    }

    int size() {
        return size;
    }

    /** It may still count one whose last attempt has just left. */
    int waitingFirms() {
        return size == 0 ? 0 : turns.size();
    }

    /** Offers up to {@code credit} attempts to the exit, which must remove each. It passes over lines that can't go, and returns how many went. */
    int serve(int credit, Predicate<T> mayGo, Exit<T> exit) {
        int left = credit;
        for (int idle = 0; left > 0 && size > 0 && idle < linesWithTurns; ) {
            Line line = turns.getFirst().turns.getFirst();
            int before = left;
            while (left > 0
                    && before - left < ATTEMPTS_A_TURN
                    && line.first != null
                    && mayGo.test(type.cast(line.first))) {
                exit.take(type.cast(line.first));
                left--;
            }
            idle = left < before || line.first == null ? 0 : idle + 1;
            endTurn();
        }
        return credit - left;
    }

    /** Offers the exit each attempt that came before a time, in the lines whose first passes the test. It may remove them. */
    void forEachBefore(long timeNs, Predicate<T> test, Exit<T> exit) {
        for (int firm = turns.size(); firm > 0; firm--) {
            ArrayDeque<Line> lines = turns.getFirst().turns;
            for (int line = lines.size(); line > 0; line--) {
                T first = firstOf(lines.getFirst());
                for (T attempt = first != null && test.test(first) ? first : null, next;
                        attempt != null && attempt.receivedNs < timeNs;
                        attempt = next) {
                    next = type.cast(((Entry) attempt).behind);
                    exit.take(attempt);
                }
                lines.addLast(lines.removeFirst());
            }
            turns.addLast(turns.removeFirst());
        }
    }

    /** The exit may remove each. */
    void forEachIn(Line line, Exit<T> exit) {
        for (Entry attempt = line.first, next; attempt != null; attempt = next) {
            next = attempt.behind;
            exit.take(type.cast(attempt));
        }
    }

    private void onAdded(Line line) {
        size++;
        if (!line.hasTurn) {
            line.hasTurn = true;
            linesWithTurns++;
            if (line.firm.turns.isEmpty()) {
                turns.addLast(line.firm);
            }
            line.firm.turns.addLast(line);
        }
    }

    private void endTurn() {
        Firm firm = turns.removeFirst();
        Line line = firm.turns.removeFirst();
        line.hasTurn = line.first != null;
        if (line.hasTurn) {
            firm.turns.addLast(line);
        } else {
            linesWithTurns--;
        }
        if (!firm.turns.isEmpty()) {
            turns.addLast(firm);
        }
    }
}
