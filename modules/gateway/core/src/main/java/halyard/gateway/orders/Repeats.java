package halyard.gateway.orders;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.base.AwakeClock;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.Streams;
import halyard.gateway.session.Session;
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
public final class Repeats {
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
        final Session session;
        final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

        @Nullable
        RepeatedGroup begun;

        Line(Session session) {
            this.session = session;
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
    private final Map<Session, Line> lines = new HashMap<>();
    private long turn;

    public Repeats(AwakeClock clock) {
        this.clock = clock;
    }

    /** False if the action is known to have a long repeat, and the firm has lately asked for too many. */
    public boolean mayAskFor(int firmId, Action action) {
        Firm firm = firms.get(firmId);
        long fills = firm == null || firm.longActions.isEmpty() ? 0 : firm.longActions.get(hashOf(action));
        if (firm == null || fills == 0) {
            return true;
        }
        if (firm.paidUntilNs - clock.nowNs() > BURST_NS) {
            return false;
        }
        firm.paidUntilNs = Math.max(firm.paidUntilNs, clock.nowNs()) + fills * FILL_COST_NS;
        return true;
    }

    public void send(Attempt attempt, RepeatedGroup group, Reader reports) {
        Session session = attempt.owner();
        if (attempt.action.isQuote() != group.first().action.isQuote()) {
            // The answer to one would be misread as the other's.
            session.client.onInvalid(
                    attempt.request,
                    (attempt.action.isQuote() ? "an order or amendment" : "a quote") + " has had this ID");
            return;
        }
        group.request = attempt.request;
        Firm firm = firms.computeIfAbsent(session.firmId(), (int absent) -> new Firm());
        int fills = group.laterEvents();
        if (fills > EVENTS_A_TURN) {
            if (firm.longActions.size() >= MAX_LONG_ACTIONS) {
                firm.longActions.clear();
            }
            firm.longActions.put(hashOf(attempt.action), fills);
        }
        refill(firm);
        if (fills <= firm.eventsLeft && !lines.containsKey(session)) {
            firm.eventsLeft -= fills;
            group.rewind();
            while (sendNext(group, session)) {
                // It goes whole.
            }
        } else if (firm.waitingBytes > MAX_WAITING_BYTES) {
            session.unknown(attempt.request);
        } else {
            boolean isReportDue = group.isOriginal && reports.reportNumber < group.first().reportNumber;
            lineOf(session, firm)
                    .waiting
                    .add(new Waiting(attempt.request, attempt.answerByNs, group.copy(), isReportDue ? reports : null));
            firm.waitingBytes += sizeOf(group);
        }
    }

    /** Ends a turn, and returns how long it can wait for the next. */
    public long work() {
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

    public void clear() {
        firms.clear();
        busy.clear();
        lines.clear();
    }

    private Line lineOf(Session session, Firm firm) {
        Line line = lines.get(session);
        if (line == null) {
            line = new Line(session);
            lines.put(session, line);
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
                lines.remove(line.session);
            } else {
                firm.turns.add(line);
            }
        }
        if (lastServed != null && firm.turns.remove(lastServed)) {
            firm.turns.add(lastServed);
        }
    }

    private void dropOverdue(Line line, Firm firm) {
        boolean gone = !line.session.isOpen();
        while (!line.waiting.isEmpty() && (gone || clock.busyNs() > line.waiting.element().answerByNs)) {
            Waiting overdue = line.waiting.remove();
            firm.waitingBytes -= sizeOf(overdue.group);
            if (!(overdue.isPassedByItsReport() && line.session.client.takesAnyReportForAnAnswer())) {
                line.session.unknown(overdue.request);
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
        for (; firm.eventsLeft > 0 && !line.isEmpty() && !line.session.outflow.isBackedUp(); firm.eventsLeft--) {
            if (line.begun == null) {
                line.begun = line.waiting.remove().group;
                line.begun.rewind();
            }
            if (!sendNext(line.begun, line.session)) {
                firm.waitingBytes -= sizeOf(line.begun);
                line.begun = null;
            }
        }
        return firm.eventsLeft < before;
    }

    /** Returns whether more events follow. */
    private static boolean sendNext(RepeatedGroup group, Session session) {
        GroupReader reader = group.next();
        EventReader event = reader.event;
        if (event.kind == EventKind.ACTION && event.stepKind == StepKind.OFFER) {
            session.client.onAck(event, true);
        } else if (event.kind == EventKind.ACTION && group.isOriginal) {
            session.client.onOriginalAck(group.request, event);
        } else if (event.kind == EventKind.ACTION) {
            session.client.onRepeat(group.request, event);
        } else if (event.kind == EventKind.FILL) {
            session.client.onFill(event, reader.taker(), true);
        }
        return group.hasMore();
    }

    private void refill(Firm firm) {
        if (firm.turn != turn) {
            firm.turn = turn;
            firm.eventsLeft = EVENTS_A_TURN;
        }
    }

    /** The seed need be no secret: a firm can only make its own few entries collide. */
    private static long hashOf(Action action) {
        return action.clientId.hash(0, action.account, action.instrument);
    }

    private static long sizeOf(RepeatedGroup group) {
        return group.length() + (long) OVERHEAD_BYTES;
    }
}
