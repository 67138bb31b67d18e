package halyard.web.socket;

import halyard.gateway.base.Deadline;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.SocketQueue;
import halyard.orders.AccountRanges;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.AttemptTags;
import halyard.orders.Generation;
import halyard.orders.MassCancel;
import halyard.shardprotocol.Naming;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.Requests;
import halyard.web.json.Risk;
import halyard.web.net.Closing;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns the messages of a WebSocket that has logged on into calls on its session. */
final class SocketRequests {
    private final WebPort port;
    private final SessionSocket connection;
    private final GatewayCore core;

    private final Session session;
    private final SocketAnswers answers;
    private boolean askedForStatus;

    SocketRequests(WebPort port, SessionSocket connection, Session session, SocketAnswers answers) {
        this.port = port;
        this.connection = connection;
        core = port.core();

        this.session = session;
        this.answers = answers;
    }

    /** By the subscription that is in force. */
    boolean askedForStatus() {
        return askedForStatus;
    }

    void take(byte[] json, Deadline deadline) {
        long request = SocketReports.NO_REQUEST;
        try {
            Fields fields = Fields.ofJson(json);
            request = fields.number(Field.REQUEST, 0, Long.MAX_VALUE, SocketReports.NO_REQUEST);
            if (connection.peer.isOpen()) {
                dispatch(fields.text(Field.TYPE), request, fields, deadline);
            }
        } catch (BadRequest e) {
            e.tell(answers.replyTo(request));
        }
    }

    private void dispatch(String type, long request, Fields fields, Deadline deadline) {
        session.timer.onInput(type.equals("poll") && !session.feed.isSubscribed());
        switch (type) {
            case "new" -> submit(ActionKind.NEW, request, fields, deadline);
            case "cancel" -> submit(ActionKind.CANCEL, request, fields, deadline);
            case "reduce" -> submit(ActionKind.REDUCE, request, fields, deadline);
            case "replace" -> submit(ActionKind.REPLACE, request, fields, deadline);
            case "mass_cancel" -> {
                MassCancel cancel = Requests.massCancel(fields, core).marked(wideTag(fields));
                fields.requireAllRead();
                session.massCancel(request, cancel, deadline);
            }
            case "mass_quote" ->
                answers.quotes.start(
                        session, fields, withOwnExpiry(deadline, ownExpiryNs(fields)), answers.replyTo(request));
            case "change_risk" -> callRisk(Risk.change(fields, wideTag(fields), core), request, deadline);
            case "risk" -> callRisk(Risk.question(fields, core), request, deadline);
            case "order_status" -> {
                Requests.OrderName name = Requests.orderName(fields, core);
                fields.requireAllRead();
                long number = answers.numberStatusQuery(request, name);
                session.queries.order(number, name.account(), name.instrument().id(), name.clientId(), deadline);
            }
            case "open_orders" -> {
                Requests.Scope scope = fields.flag(Field.OWN_SESSION, false)
                        ? new Requests.Scope(AccountRanges.OWN_SESSION, Requests.instrumentOrAll(fields, core))
                        : Requests.scope(fields, core);
                fields.requireAllRead();
                session.queries.openOrders(request, scope.account(), scope.instrument(), deadline);
            }
            case "instruments" -> {
                fields.requireAllRead();
                port.market().instruments(core, answers.replyTo(request), json -> answers.sendEncoded(request, json));
            }
            case "trading_status" -> port.market().tradingStatus(fields, false, answers.replyTo(request));
            case "depth" -> port.market().depth(fields, false, answers.replyTo(request));
            case "trades" -> port.market().trades(fields, answers.replyTo(request));
            case "subscribe" -> subscribe(request, fields);
            case "unsubscribe" -> {
                fields.requireAllRead();
                session.feed.unsubscribe();
            }
            case "start_from" -> {
                String firstLogon = Objects.requireNonNullElse(fields.optional(Field.FIRST_LOGON), "");
                fields.optional(Field.CLOCK_NS); // Earlier clients date their first logon.
                fields.requireAllRead();
                session.start.endDeferral(firstLogon);
            }
            case "generation" -> {
                long generation = fields.number(Field.GENERATION, 1, Long.MAX_VALUE, Generation.NONE);
                fields.optional(Field.AGE_MICROS); // Earlier clients give one.
                fields.requireAllRead();
                String problem = session.tenure.take(generation);
                if (problem != null) {
                    throw new BadRequest(problem);
                }
            }
            case "barrier" -> {
                int shard = (int) fields.number(Field.SHARD, 0, port.shardCount() - 1);
                fields.requireAllRead();
                session.barrier(request, shard, deadline);
            }
            case "ping", "poll" -> {} // It has done its work by arriving.
            case "logon" -> throw new BadRequest("this connection has logged on already");
            default -> throw new BadRequest("there is no message of type " + BadRequest.quote(type));
        }
    }

    private void submit(ActionKind kind, long request, Fields fields, Deadline deadline) {
        Requests.Attempt attempt;
        long ownExpiryNs;
        try {
            attempt = Requests.attempt(kind, fields, core);
            ownExpiryNs = ownExpiryNs(fields);
            readTag(fields, attempt.action());
            fields.requireAllRead();
        } catch (BadRequest problem) {
            Action names = noteInvalid(kind, fields);
            problem.tell(
                    answers.replyTo(request),
                    () -> session.chains.onDenied(names, names.account),
                    () -> session.chains.onNotDenied(names));
            return;
        }
        Naming naming = note(attempt.action(), fields);
        session.submit(request, attempt.action(), attempt.resubmission(), withOwnExpiry(deadline, ownExpiryNs), naming);
        // An order that is read before its own deadline shows that the queue is short enough for its client.
        boolean isLate = deadline.isShed() && !kind.isUrgent() && ownExpiryNs <= connection.peer.clockNs();
        if (isLate && connection.peer.isOverrun()) {
            connection.close(Closing.UNAVAILABLE, SocketQueue.OVERRUN);
        }
    }

    private void readTag(Fields fields, Action action) {
        action.attemptTag = attemptTag(fields);
        if (session.chains.wouldPassForEarlier(action)) {
            throw new BadRequest("the gateway has given this attempt_tag on this connection; choose another");
        }
    }

    /** A later request may name its ID all the same. */
    private Action noteInvalid(ActionKind kind, Fields fields) {
        Action names = Requests.namesOfInvalid(kind, fields, core);
        if (names.clientId.isEmpty() || names.refId.isEmpty()) {
            session.chains.onOtherUse(names);
        } else {
            note(names, fields);
        }
        return names;
    }

    private @Nullable Naming note(Action action, Fields fields) {
        return action.hasRef() && fields.optional(Field.FIRST_ID) != null
                ? session.chains.noteByFirstId(action)
                : session.chains.note(action, null);
    }

    private static int attemptTag(Fields fields) {
        return (int) fields.number(Field.ATTEMPT_TAG, 1, Action.MAX_ATTEMPT_TAG, Action.NO_ATTEMPT);
    }

    private static long wideTag(Fields fields) {
        return fields.number(Field.ATTEMPT_TAG, 1, AttemptTags.WIDE_LIMIT - 1, Action.NO_ATTEMPT);
    }

    private static long ownExpiryNs(Fields fields) {
        return fields.number(Field.DEADLINE_NS, 1, Long.MAX_VALUE, 0);
    }

    private static Deadline withOwnExpiry(Deadline deadline, long ownExpiryNs) {
        return ownExpiryNs == 0 ? deadline : deadline.expireAt(ownExpiryNs);
    }

    private void callRisk(Risk.Call call, long request, Deadline deadline) {
        call.start(session.risk, request, deadline, message -> answers.send(request, message));
    }

    private void subscribe(long request, Fields fields) {
        int[] instruments = fields.instruments().stream()
                .mapToInt(symbol -> Requests.instrument(symbol, core).id())
                .toArray();
        List<Cursor> cursors = Requests.cursors(fields);
        boolean snapshot = fields.flag(Field.SNAPSHOT, true);
        boolean status = fields.flag(Field.STATUS, false);
        fields.requireAllRead();
        if (session.feed.problemOf(cursors) == null) {
            askedForStatus = status;
        }
        session.feed.subscribe(request, instruments, cursors, snapshot);
        session.client.onTick();
    }
}
