package halyard.gateway.orders;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.base.AwakeClock;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.Streams;
import halyard.gateway.uplink.GroupReader;
import halyard.gateway.uplink.RepeatedGroup;
import halyard.orders.Action;
import halyard.orders.StepKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends first outcomes again. A few bytes can ask for any number of fills, so each firm gets only so many in a turn,
 * and only as its clients drain. A session's repeats never interleave.
 *
 * <p>What is turned away here was sequenced, so it is answered as unknown. A reject could be taken to mean that it
 * never was.
 */
final class Repeats {
    private static final int EVENTS_A_TURN = 1024;
    /** Of one firm. The repeat that passes it is still taken, however long. */
    private static final long MAX_WAITING_BYTES = 16 << 20;
    /** What a repeat that waits takes beside its events. */
    private static final int OVERHEAD_BYTES = 1024;

    /** A firm may ask again for 250,000 fills a second of long repeats, since each costs a replica and its link too. */
    private static final long FILL_COST_NS = 4000;

    private static final long BURST_NS = 2_000_000_000;
    private static final int MAX_LONG_ACTIONS = 4096;

    /** {@code reports} is null unless they have yet to bring the ack of this very attempt. */
    private record Waiting(
            long request,
            long answerByNs,
            RepeatedGroup group,
            @Nullable Reader reports) {
        boolean isPassedByItsReport() {
            return reports != null && reports.reportNumber >= group.first().reportNumber;
        }
    }

    /** One session's repeats. */
    private static final class Line {
        final Sender sender;
        final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

        @Nullable
        RepeatedGroup begun;

        Line(Sender sender) {
            this.sender = sender;
        }

        boolean isEmpty() {
            return begun == null && waiting.isEmpty();
        }
    }

    private static final class Firm {
        final ArrayDeque<Line> turns = new ArrayDeque<>();
        /** The fills of actions that have had a long repeat, by their IDs' hashes. */
        final Long2LongHashMap longActions = new Long2LongHashMap(0);

        long waitingBytes;
        long turn = -1;
        int eventsLeft;
        long paidUntilNs;
    }

    private final AwakeClock clock;
    private final Int2ObjectHashMap<Firm> firms = new Int2ObjectHashMap<>();
    private final List<Firm> busy = new ArrayList<>();
    private final Map<Sender, Line> lines = new HashMap<>();
    private long turn;
    private boolean knowsLongActions;

    Repeats(AwakeClock clock) {
        this.clock = clock;
    }

    /** Whether the action is known to have a long repeat. */
    boolean isLong(int firmId, Action action) {
        return knowsLongActions && fillsOf(firms.get(firmId), action) > 0;
    }

    /** False if it {@link #isLong}, and the firm has lately asked for too many. */
    boolean mayAskFor(int firmId, Action action) {
        Firm firm = firms.get(firmId);
        long fills = fillsOf(firm, action);
        if (firm == null || fills == 0) {
            return true;
        }
        if (firm.paidUntilNs - clock.nowNs() > BURST_NS) {
            return false;
        }
        firm.paidUntilNs = Math.max(firm.paidUntilNs, clock.nowNs()) + fills * FILL_COST_NS;
        return true;
    }

    void send(Attempt attempt, RepeatedGroup group, Reader reports) {
        Sender sender = attempt.owner();
        if (attempt.action.isQuote() != group.first().action.isQuote()) {
            // The answer to one would be misread as the other's.
            sender.listener.onInvalid(
                    attempt.request,
                    (attempt.action.isQuote() ? "an order or amendment" : "a quote") + " has had this ID");
            return;
        }
        if (reports.mayBeCutBefore(group.first().epoch)) {
            sender.unknown(attempt.request); // Or it would undo this ack too, which stands.
            return;
        }
        group.request = attempt.request;
        Firm firm = firms.computeIfAbsent(sender.firmId(), (int absent) -> new Firm());
        int fills = group.laterEvents();
        if (fills > EVENTS_A_TURN) {
            if (firm.longActions.size() >= MAX_LONG_ACTIONS) {
                firm.longActions.clear();
            }
            knowsLongActions = true;
            firm.longActions.put(hashOf(attempt.action), fills);
        }
        refill(firm);
        if (fills <= firm.eventsLeft && !lines.containsKey(sender)) {
            firm.eventsLeft -= fills;
            group.rewind();
            while (sendNext(group, sender)) {
                // It goes whole.
            }
        } else if (firm.waitingBytes > MAX_WAITING_BYTES) {
            sender.unknown(attempt.request);
        } else {
            boolean isReportDue = group.isOriginal && reports.reportNumber < group.first().reportNumber;
            lineOf(sender, firm)
                    .waiting
                    .add(new Waiting(attempt.request, attempt.answerByNs, group.copy(), isReportDue ? reports : null));
            firm.waitingBytes += sizeOf(group);
        }
    }

    /** Ends a turn, and returns how long it can wait for the next. */
    long work() {
        long waitNs = Long.MAX_VALUE;
        for (int i = busy.size() - 1; i >= 0; i--) {
            Firm firm = busy.get(i);
            serve(firm);
            if (firm.turns.isEmpty()) {
                busy.remove(i);
            } else {
                waitNs = Math.min(waitNs, firm.eventsLeft == 0 ? 0 : Streams.POLL_NS);
            }
        }
        turn++;
        return waitNs;
    }

    void clear() {
        firms.clear();
        busy.clear();
        lines.clear();
    }

    private Line lineOf(Sender sender, Firm firm) {
        Line line = lines.get(sender);
        if (line == null) {
            line = new Line(sender);
            lines.put(sender, line);
            if (firm.turns.isEmpty()) {
                busy.add(firm);
            }
            firm.turns.add(line);
        }
        return line;
    }

    /** Its sessions take turns. One that gets nothing keeps its place. */
    private void serve(Firm firm) {
        firm.eventsLeft = EVENTS_A_TURN; // Or a storm of short repeats would leave nothing for those that wait.
        Line lastServed = null;
        for (int left = firm.turns.size(); left > 0; left--) {
            Line line = firm.turns.remove();
            dropOverdue(line, firm);
            if (sendSome(line, firm)) {
                lastServed = line;
            }
            if (line.isEmpty()) {
                lines.remove(line.sender);
            } else {
                firm.turns.add(line);
            }
        }
        if (lastServed != null && firm.turns.remove(lastServed)) {
            firm.turns.add(lastServed);
        }
    }

    private void dropOverdue(Line line, Firm firm) {
        boolean gone = !line.sender.isOpen();
        while (!line.waiting.isEmpty() && (gone || clock.busyNs() > line.waiting.element().answerByNs)) {
            Waiting overdue = line.waiting.remove();
            firm.waitingBytes -= sizeOf(overdue.group);
            if (!(overdue.isPassedByItsReport() && line.sender.listener.takesAnyReportForAnAnswer())) {
                line.sender.unknown(overdue.request);
            }
        }
        if (gone && line.begun != null) {
            firm.waitingBytes -= sizeOf(line.begun);
            line.begun = null;
        }
    }

    /** Returns whether it sent any. */
    private static boolean sendSome(Line line, Firm firm) {
        int before = firm.eventsLeft;
        for (; firm.eventsLeft > 0 && !line.isEmpty() && !line.sender.outflow.isBackedUp(); firm.eventsLeft--) {
            if (line.begun == null) {
                line.begun = line.waiting.remove().group;
                line.begun.rewind();
            }
            if (!sendNext(line.begun, line.sender)) {
                firm.waitingBytes -= sizeOf(line.begun);
                line.begun = null;
            }
        }
        return firm.eventsLeft < before;
    }

    /** Returns whether more events follow. */
    private static boolean sendNext(RepeatedGroup group, Sender sender) {
        GroupReader reader = group.next();
        EventReader event = reader.event;
        if (event.kind == EventKind.ACTION && event.stepKind == StepKind.OFFER) {
            sender.listener.onAck(event, true);
        } else if (event.kind == EventKind.ACTION && group.isOriginal) {
            sender.listener.onOriginalAck(group.request, event);
        } else if (event.kind == EventKind.ACTION) {
            sender.listener.onRepeat(group.request, event);
        } else if (event.kind == EventKind.FILL) {
            sender.listener.onFill(event, reader.taker(), true);
        }
        return group.hasMore();
    }

    private void refill(Firm firm) {
        if (firm.turn != turn) {
            firm.turn = turn;
            firm.eventsLeft = EVENTS_A_TURN;
        }
    }

    private static long fillsOf(@Nullable Firm firm, Action action) {
        return firm == null || firm.longActions.isEmpty() ? 0 : firm.longActions.get(hashOf(action));
    }

    /** The seed need be no secret: a firm can only make its own few entries collide. */
    private static long hashOf(Action action) {
        return action.clientId.hash(0, action.account, action.instrument);
    }

    private static long sizeOf(RepeatedGroup group) {
        return group.length() + (long) OVERHEAD_BYTES;
    }
}
