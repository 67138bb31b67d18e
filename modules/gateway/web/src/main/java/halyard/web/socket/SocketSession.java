package halyard.web.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.feed.Encodings;
import halyard.gateway.core.queries.RiskRequests;
import halyard.gateway.core.queries.ViewPart;
import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.Deadline;
import halyard.gateway.core.session.EndCause;
import halyard.gateway.core.session.GenerationOffer;
import halyard.gateway.core.session.LogonOrder;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.session.SocketQueue;
import halyard.gateway.core.streams.Cursor;
import halyard.gateway.core.streams.FeedUpdate;
import halyard.gateway.core.streams.Rewind;
import halyard.gateway.core.streams.Sequences;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.FeedNotice;
import halyard.orders.Generation;
import halyard.orders.InstrumentStatus;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.shardprotocol.RivalProgram;
import halyard.venue.Instrument;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Notices;
import halyard.web.json.Reply;
import halyard.web.json.Reports;
import halyard.web.json.Requests;
import halyard.web.json.Risk;
import halyard.web.json.Statuses;
import halyard.web.net.Peer;
import halyard.web.orders.MassQuotes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A WebSocket that has logged on. It turns messages into calls on its session, and the core's answers into messages. */
final class SocketSession implements Client {
    private static final long NO_REQUEST = SocketReports.NO_REQUEST;

    private record StatusQuery(long request, Requests.OrderName name) {}

    private final SocketServer server;
    private final SocketConnection connection;
    private final GatewayCore core;
    private final List<Cursor> logonCursors;
    private final Session session;
    private final Login login;
    private final SocketReports reports;
    private final MassQuotes quotes;
    private final boolean saysItsStart;
    private final boolean defersStart;

    /** By numbers of our own, below {@link #NO_REQUEST}: a client that reuses one must not get another's tick. */
    private final Map<Long, StatusQuery> statusQueries = new HashMap<>();

    private long lastStatusQuery = NO_REQUEST;
    /** By the latest request, which may have been invalid, and by the subscription that is in force. */
    private boolean askedForStatus;

    private boolean wantsStatus;
    private boolean isPolling;
    private @Nullable GenerationOffer offer;

    SocketSession(SocketServer server, SocketConnection connection, GatewayCore core, Login login, Logon logon) {
        this.server = server;
        this.connection = connection;
        this.core = core;
        this.login = login;
        saysItsStart = logon.program().startedMicros() != 0;
        reports = new SocketReports(connection, server.shardCount, logon.wantsRestatements(), this::listed);
        quotes = new MassQuotes(core);
        defersStart = logon.defersStart();
        logonCursors = logon.cursors();
        session = core.open(login, logon.session(), logon.cursors(), this);
        if (logon.program().isNew()) {
            session.start.awaitOffer();
            offer = new GenerationOffer(core, session, this::tellOffer);
        }
        long generation = logon.program().generation();
        String problem = generation == Generation.NONE
                ? null
                : session.generations.take(generation, logon.program().start());
        if (problem != null) {
            session.close();
            connection.close(Closing.MALFORMED, problem);
            return;
        }
        if (logon.graceMs() != 0) {
            session.cancelOnDisconnect(logon.graceMs());
        }
    }

    /** Its client keeps the connection up by itself, about once a second. */
    boolean isPolling() {
        return isPolling;
    }

    boolean isHeld() {
        return session.start.isHeld();
    }

    void tellOffer() {
        if (offer != null && offer.isReady() && !connection.isHeld()) {
            long generation = offer.take();
            connection.ticket.onOffer(generation);
            connection.send(JsonOut.of("generation_offer")
                    .wide("generation", generation)
                    .flag("from_every_shard", offer.isFromEveryShard()));
        }
    }

    JsonOut welcome() {
        return Reports.welcome("logon_accepted", server.host.venue().current(), server.host.site(), login)
                .integer("session", SessionKey.number(session.key))
                .wide("clock_ns", connection.peer.clockNs())
                .text("first_logon", session.start.firstLogon())
                .wide("time_micros", core.venueMicros(session));
    }

    void onInput(long sinceNs) {
        session.onInput(sinceNs);
    }

    void close() {
        session.close();
    }

    void onRequest(byte[] json, Deadline deadline) {
        long request = NO_REQUEST;
        try {
            Fields fields = Fields.ofJson(json);
            request = fields.number(Field.REQUEST, 0, Long.MAX_VALUE, NO_REQUEST);
            if (connection.peer.isOpen()) {
                dispatch(fields.text(Field.TYPE), request, fields, deadline);
            }
        } catch (BadRequest e) {
            e.tell(new Answer(request));
        }
    }

    @Override
    public int backlog() {
        return connection.backlog();
    }

    @Override
    public void onTick() {
        quotes.answerOverdue(connection.peer.clockNs());

        if (!connection.isHeld()) {
            connection.send(FeedMessages.heartbeat(
                    session, core, server.shardCount, connection.peer.silenceNs(), connection.peer.clockNs()));
        }
    }

    @Override
    public void onHoldEnded() {
        connection.accept();
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        sendAck(NO_REQUEST, event, repeat, null);
        quotes.onAck(event, repeat);
    }

    @Override
    public void onAnswer(long request, EventReader event) {
        takeAnswer(request, event, false, true);
    }

    @Override
    public void onRepeat(long request, EventReader event) {
        takeAnswer(request, event, true, false);
    }

    @Override
    public void onOriginalAck(long request, EventReader event) {
        takeAnswer(request, event, true, true);
    }

    @Override
    public void onEarlierAck(EventReader event) {
        sendAck(NO_REQUEST, event, false, saysItsStart ? "earlier" : null);
    }

    @Override
    public boolean takesAnyReportForAnAnswer() {
        return !saysItsStart;
    }

    @Override
    public boolean keepsCursors() {
        return true;
    }

    @Override
    public boolean defersStart() {
        return defersStart;
    }

    private void takeAnswer(long request, EventReader event, boolean repeat, boolean isOriginal) {
        boolean isOfMassQuote = MassQuotes.owns(request);
        if (!isOfMassQuote) {
            server.chains.onAck(core, event, isOriginal);
        }
        sendAck(isOfMassQuote ? NO_REQUEST : request, event, repeat, repeat && isOriginal ? "original" : null);
        if (isOfMassQuote) {
            quotes.onAnswer(request, event, repeat, !isOriginal);
        }
    }

    private void sendAck(long request, EventReader event, boolean repeat, @Nullable String flag) {
        reports.ack(request, event, repeat, flag);
        session.timer.onOutput();
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        reports.fill(event, own, repeat);
    }

    @Override
    public void onCut(EventReader event) {
        reports.cut(event);
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        reports.bust(event, own);
    }

    @Override
    public void onMassCancelled(long request, MassCancelResult result) {
        answer(request, Reports.massCancelled(result));
    }

    @Override
    public long responsiveForNs() {
        return LogonOrder.RESPONSIVE_NS - connection.peer.silenceNs();
    }

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        quotes.onReject(request, cause, retryAfterMs);
        answer(request, Reports.reject(cause, retryAfterMs, trySite));
    }

    @Override
    public void onInvalid(long request, String reason) {
        quotes.onInvalid(request, reason);
        answer(request, Reports.invalid(reason));
    }

    @Override
    public void onUnknown(long request) {
        quotes.onUnknown(request);
        answer(request, Reports.unknown());
    }

    @Override
    public void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order) {
        StatusQuery query = statusQueries.get(request);
        if (query != null) {
            answer(request, Reports.orderStatus(query.name, position, status, order));
        }
    }

    @Override
    public void onOpenOrders(long request, ViewPart part, boolean last) {
        JsonOut out = JsonOut.of("open_orders_part")
                .integer("shard", part.shard)
                .wide("position", part.position)
                .flag("last", last)
                .array("orders");
        for (int i = 0; i < part.orderCount; i++) {
            Instrument instrument = listed(part.order(i).instrument);
            if (instrument != null) {
                Reports.openOrder(out, part.order(i), instrument);
            }
        }
        answer(request, out.end());
    }

    @Override
    public void onSubscribed(long request) {
        wantsStatus = askedForStatus;
        answer(request, JsonOut.of("subscribed"));
    }

    @Override
    public void onSnapshot(ViewPart part) {
        connection.send(FeedMessages.snapshot(part, this::listed));
    }

    @Override
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        if (wantsStatus) {
            JsonOut out =
                    JsonOut.of("snapshot_statuses").integer("shard", shard).wide("position", position);
            connection.send(Statuses.list(out, restricted, this::withStatus));
        }
    }

    @Override
    public void onStatusChange(StatusChange change) {
        Instrument instrument = wantsStatus ? withStatus(change.instrument()) : null;
        if (instrument != null) {
            connection.send(Statuses.change(change, instrument, shardOf(instrument)));
        }
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        byte[] encoded = update.encoded(Encodings.Format.JSON);
        if (encoded != null) {
            connection.send(encoded);
            return;
        }
        Instrument instrument = listed(update.instrument());
        if (instrument != null) {
            connection.send(FeedMessages.update(update, instrument, shardOf(instrument)));
        }
    }

    @Override
    public void onFeedNotice(FeedNotice notice) {
        Instrument instrument = wantsStatus ? listed(notice.instrument()) : null;
        if (instrument != null) {
            connection.send(Notices.of(notice, instrument, shardOf(instrument)));
        }
    }

    @Override
    public void onFeedHeartbeat(Sequences idle) {
        connection.send(FeedMessages.idle(idle, this::listed));
    }

    @Override
    public void onLaterGeneration(int shard, RivalProgram rival) {
        connection.send(JsonOut.of("later_generation")
                .integer("shard", shard)
                .wide("generation", rival.generation())
                .flag("connected", rival.isConnected())
                .flag("started_earlier", rival.startedEarlier()));
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        if (cause == EndCause.BAD_CURSOR) {
            connection.refuseCursors(reason, Rewind.ofEach(logonCursors, core));
        } else if (cause == EndCause.SUPERSEDED && connection.ticket.outranksTaker()) {
            connection.close(Closing.UNAVAILABLE, LogonOrder.TAKEN_BY_EARLIER);
        } else {
            connection.close(Closing.of(cause), reason);
        }
    }

    private void dispatch(String type, long request, Fields fields, Deadline deadline) {
        isPolling = type.equals("poll") && !session.hasFeed();
        session.timer.onInput(isPolling);
        switch (type) {
            case "new" -> submit(ActionKind.NEW, request, fields, deadline);
            case "cancel" -> submit(ActionKind.CANCEL, request, fields, deadline);
            case "reduce" -> submit(ActionKind.REDUCE, request, fields, deadline);
            case "replace" -> submit(ActionKind.REPLACE, request, fields, deadline);
            case "mass_cancel" -> {
                MassCancel cancel = Requests.massCancel(fields, core);
                fields.requireAllRead();
                session.massCancel(request, cancel, deadline);
            }
            case "mass_quote" ->
                quotes.start(session, fields, withOwnExpiry(deadline, ownExpiryNs(fields)), new Answer(request));
            case "change_risk" -> callRisk(Risk.change(fields, core), request, deadline);
            case "risk" -> callRisk(Risk.question(fields, core), request, deadline);
            case "order_status" -> {
                Requests.OrderName name = Requests.orderName(fields, core);
                fields.requireAllRead();
                statusQueries.put(--lastStatusQuery, new StatusQuery(request, name));
                session.queryOrder(
                        lastStatusQuery, name.account(), name.instrument().id(), name.clientId(), deadline);
            }
            case "open_orders" -> {
                Requests.Scope scope = Requests.scope(fields, core);
                fields.requireAllRead();
                session.queryOpenOrders(request, scope.account(), scope.instrument(), deadline);
            }
            case "instruments" -> {
                fields.requireAllRead();
                server.market.instruments(core, new Answer(request), json -> answerEncoded(request, json));
            }
            case "trading_status" -> server.market.tradingStatus(fields, false, new Answer(request));
            case "depth" -> server.market.depth(fields, false, new Answer(request));
            case "trades" -> server.market.trades(fields, new Answer(request));
            case "subscribe" -> subscribe(request, fields);
            case "unsubscribe" -> {
                fields.requireAllRead();
                session.unsubscribe();
            }
            case "start_from" -> {
                String firstLogon = Objects.requireNonNullElse(fields.optional(Field.FIRST_LOGON), "");
                long clockNs = fields.number(Field.CLOCK_NS, Long.MIN_VALUE, Long.MAX_VALUE, 0);
                fields.requireAllRead();
                session.start.endDeferral(firstLogon, clockNs);
            }
            case "generation" -> {
                long generation = fields.number(Field.GENERATION, 1, Long.MAX_VALUE, Generation.NONE);
                long ageMicros = fields.number(Field.AGE_MICROS, 0, Long.MAX_VALUE, 0);
                fields.requireAllRead();
                String problem = session.generations.take(generation, ageMicros);
                if (problem != null) {
                    throw new BadRequest(problem);
                }
            }
            case "ping", "poll" -> {} // It has done its work by arriving.
            case "logon" -> throw new BadRequest("this connection has logged on already");
            default -> throw new BadRequest("there is no message of type " + BadRequest.quote(type));
        }
    }

    private void submit(ActionKind kind, long request, Fields fields, Deadline deadline) {
        server.chains.take(kind, fields, core, login, null, new Answer(request), (attempt, note) -> {
            long ownExpiryNs = ownExpiryNs(fields);
            attempt.action().attemptTag =
                    (int) fields.number(Field.ATTEMPT_TAG, 1, Action.MAX_ATTEMPT_TAG, Action.NO_ATTEMPT);
            fields.requireAllRead();
            session.submit(
                    request, attempt.action(), attempt.resubmission(), withOwnExpiry(deadline, ownExpiryNs), note);
            // An order that is read before its own deadline shows that the queue is short enough for its client.
            boolean isLate = deadline.isShed() && !kind.isUrgent() && ownExpiryNs <= connection.peer.clockNs();
            if (isLate && connection.peer.isOverrun()) {
                connection.close(Closing.UNAVAILABLE, SocketQueue.OVERRUN);
            }
        });
    }

    private static long ownExpiryNs(Fields fields) {
        return fields.number(Field.DEADLINE_NS, 1, Long.MAX_VALUE, 0);
    }

    private static Deadline withOwnExpiry(Deadline deadline, long ownExpiryNs) {
        return ownExpiryNs == 0 ? deadline : deadline.expireAt(ownExpiryNs);
    }

    private void callRisk(Risk.Call call, long request, Deadline deadline) {
        call.start(new RiskRequests(core, session), request, deadline, message -> answer(request, message));
    }

    private void subscribe(long request, Fields fields) {
        int[] instruments = fields.instruments().stream()
                .mapToInt(symbol -> Requests.instrument(symbol, core).id())
                .toArray();
        List<Cursor> cursors = Requests.cursors(fields);
        boolean snapshot = fields.flag(Field.SNAPSHOT, true);
        askedForStatus = fields.flag(Field.STATUS, false);
        fields.requireAllRead();
        session.subscribe(request, instruments, cursors, snapshot);
        onTick();
    }

    private void answer(long number, JsonOut message) {
        if (MassQuotes.owns(number)) {
            return;
        }

        StatusQuery query = number < NO_REQUEST ? statusQueries.remove(number) : null;
        long request = query == null ? number : query.request;
        connection.send(message.text("request", request == NO_REQUEST ? null : Long.toString(request)));
    }

    /** A seeded shard tells of a listing first. So a status without one is of an instrument that nobody can trade. */
    private @Nullable Instrument withStatus(int id) {
        boolean isSeeded =
                core.definitionsOf(Sharding.shardOf(id, server.shardCount)).isSeeded();
        return isSeeded ? core.instruments().byId(id) : listed(id);
    }

    /** Adds the request's number to an object that was encoded once for all. */
    private void answerEncoded(long request, byte[] json) {
        byte[] tail =
                (",\"request\":" + (request == NO_REQUEST ? "null" : "\"" + request + "\"") + "}").getBytes(US_ASCII);
        byte[] message = Arrays.copyOf(json, json.length - 1 + tail.length);
        System.arraycopy(tail, 0, message, json.length - 1, tail.length);
        connection.send(message);
    }

    /** Without an instrument's tick there is no right way to write its prices, and leaving them out would be a gap. */
    private @Nullable Instrument listed(int id) {
        Instrument instrument = core.instruments().byId(id);
        if (instrument == null) {
            connection.close(Closing.UNAVAILABLE, "this gateway has yet to learn of instrument " + id);
        }
        return instrument;
    }

    private int shardOf(Instrument instrument) {
        return Sharding.shardOf(instrument.id(), server.shardCount);
    }

    private final class Answer implements Reply {
        private final long request;

        Answer(long request) {
            this.request = request;
        }

        @Override
        public Peer peer() {
            return connection.peer;
        }

        @Override
        public void answer(JsonOut message) {
            SocketSession.this.answer(request, message);
        }

        @Override
        public void reject(RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
            onReject(request, cause, retryAfterMs, trySite);
        }

        @Override
        public void invalid(String reason) {
            onInvalid(request, reason);
        }
    }
}
