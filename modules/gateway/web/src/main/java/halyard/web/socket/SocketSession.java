package halyard.web.socket;

import halyard.events.EventReader;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Meters;
import halyard.gateway.directory.Login;
import halyard.gateway.orders.IdTexts;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.Encodings;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.Client;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.PassedBarrier;
import halyard.gateway.session.Presence;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.FeedNotice;
import halyard.orders.Generation;
import halyard.orders.InstrumentStatus;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import halyard.web.json.Notices;
import halyard.web.json.Reports;
import halyard.web.json.Statuses;
import halyard.web.net.Closing;
import halyard.web.orders.MassQuotes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A WebSocket that has logged on. It opens its session, and turns what the core tells it into messages. */
final class SocketSession implements Client {
    private static final long NO_REQUEST = SocketReports.NO_REQUEST;

    private final WebPort port;
    private final SessionSocket connection;
    private final GatewayCore core;
    private final List<Cursor> logonCursors;
    private final Session session;
    private final Login login;
    private final SocketRequests requests;
    private final SocketAnswers answers;
    private final SocketReports reports;
    private final MassQuotes quotes;
    private final boolean wantsEarlier;
    private final boolean defersStart;
    private final boolean startsLate;

    SocketSession(WebPort port, SessionSocket connection, Login login, Logon logon) {
        this.port = port;
        this.connection = connection;
        core = port.core();
        this.login = login;
        wantsEarlier = logon.wantsEarlier();
        reports = new SocketReports(connection, port.shardCount(), this::listed);
        quotes = new MassQuotes(core);
        answers = new SocketAnswers(connection, quotes);
        defersStart = logon.defersStart();
        startsLate = logon.startsLate();
        logonCursors = logon.cursors();
        session = core.open(login, logon.session(), logon.cursors(), this);
        requests = new SocketRequests(port, connection, session, answers);
        session.nameProgram(logon.programName());
        session.tenure.begin(logon.claim());
        String problem = logon.generation() == Generation.NONE ? null : session.tenure.take(logon.generation());
        if (problem != null) {
            session.close();
            connection.close(Closing.MALFORMED, problem);
            return;
        }
        if (logon.graceMs() != 0) {
            session.tenure.cancelOnDisconnect(logon.graceMs());
        }
    }

    boolean isHeld() {
        return session.start.isHeld();
    }

    boolean mayBeRefused() {
        return session.start.mayBeRefused();
    }

    /** Call it just before the logon's answer is sent. */
    void onAnswer() {
        session.tenure.onAnswer();
    }

    JsonOut welcome() {
        return Reports.welcome(
                        "logon_accepted",
                        port.host().venue().current(),
                        port.host().site(),
                        login)
                .integer("session", SessionKey.number(session.key))
                .wide("clock_ns", connection.peer.clockNs())
                .text("first_logon", session.start.firstLogon())
                .wide("time_micros", core.wallMicros());
    }

    void onInput(long sinceNs) {
        session.onInput(sinceNs);
    }

    void close(boolean isByGateway) {
        if (!isByGateway) {
            session.onClosedByClient();
        }
        session.close();
    }

    void onRequest(byte[] json, Deadline deadline) {
        requests.take(json, deadline);
    }

    @Override
    public Meters meters() {
        return port.text().meters;
    }

    @Override
    public int backlog() {
        return connection.backlog();
    }

    @Override
    public void onTick() {
        quotes.answerOverdue(connection.peer.clockNs());

        if (!connection.isHeld()) {
            sendHeartbeat();
        }
    }

    @Override
    public void onCursorInLaterEra() {
        sendHeartbeat(); // If the reports are held, it is held ahead of them.
    }

    private void sendHeartbeat() {
        connection.send(FeedMessages.heartbeat(
                session, core, port.shardCount(), connection.peer.silenceNs(), connection.peer.clockNs()));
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
    public void onAnswer(long request, EventReader event, IdTexts ids) {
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
        sendAck(NO_REQUEST, event, false, wantsEarlier ? "earlier" : null);
    }

    @Override
    public boolean takesAnyReportForAnAnswer() {
        return !wantsEarlier;
    }

    @Override
    public boolean keepsCursors() {
        return true;
    }

    @Override
    public boolean defersStart() {
        return defersStart;
    }

    @Override
    public boolean startsLate() {
        return startsLate;
    }

    private void takeAnswer(long request, EventReader event, boolean repeat, boolean isOriginal) {
        boolean isOfMassQuote = MassQuotes.owns(request);
        if (!isOfMassQuote) {
            session.chains.onAck(event.action, event.result, event.position);
        }
        sendAck(isOfMassQuote ? NO_REQUEST : request, event, repeat, repeat && isOriginal ? "original" : null);
        if (isOfMassQuote) {
            quotes.onAnswer(request, event, repeat, !isOriginal);
        }
    }

    private void sendAck(long request, EventReader event, boolean repeat, @Nullable String flag) {
        reports.ack(session.originOf(event.action), request, event, repeat, flag);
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
        answers.send(request, Reports.massCancelled(result));
    }

    @Override
    public long responsiveForNs() {
        return Presence.RESPONSIVE_NS - connection.peer.silenceNs();
    }

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        answers.reject(request, cause, retryAfterMs, trySite);
    }

    @Override
    public void onInvalid(long request, String reason) {
        answers.invalid(request, reason);
    }

    @Override
    public void onUnknown(long request) {
        answers.unknown(request);
    }

    @Override
    public void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order) {
        answers.orderStatus(request, position, status, order);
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
        answers.send(request, out.end());
    }

    @Override
    public void onSubscribed(long request) {
        answers.send(request, JsonOut.of("subscribed"));
    }

    @Override
    public void onSnapshot(ViewPart part) {
        connection.send(FeedMessages.snapshot(part, this::listed));
    }

    @Override
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        if (requests.askedForStatus()) {
            JsonOut out =
                    JsonOut.of("snapshot_statuses").integer("shard", shard).wide("position", position);
            connection.send(Statuses.list(out, restricted, this::withStatus, core.directory::isDelisted));
        }
    }

    @Override
    public void onStatusChange(StatusChange change) {
        Instrument instrument = requests.askedForStatus() ? withStatus(change.instrument()) : null;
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
        Instrument instrument = requests.askedForStatus() && notice.isForClients() ? listed(notice.instrument()) : null;
        if (instrument != null) {
            connection.send(Notices.of(notice, instrument, shardOf(instrument)));
        }
    }

    @Override
    public void onFeedHeartbeat(Sequences idle) {
        connection.send(FeedMessages.idle(idle, this::listed));
    }

    @Override
    public void onOffer(long generation) {
        connection.send(
                JsonOut.of("generation_offer").wide("generation", generation).flag("from_every_shard", true));
    }

    @Override
    public void onLaterGeneration(int shard, long generation) {
        connection.send(JsonOut.of("later_generation")
                .integer("shard", shard)
                .wide("generation", generation)
                .flag("connected", true)
                .flag("started_earlier", false));
    }

    @Override
    public void onBarrierPassed(long request, PassedBarrier passed) {
        answers.send(
                request,
                JsonOut.of("barrier_passed")
                        .integer("shard", passed.shard())
                        .integer("era", passed.era())
                        .wide("position", passed.position())
                        .wide("program_position", passed.programPosition()));
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        if (cause == EndCause.BAD_CURSOR) {
            connection.refuseCursors(reason, core.rewindsOf(logonCursors));
        } else {
            connection.close(Closing.of(cause), reason);
        }
    }

    /** A seeded shard tells of a listing first. So a status without one is of an instrument that nobody can trade. */
    private @Nullable Instrument withStatus(int id) {
        boolean isSeeded =
                core.definitionsOf(Sharding.shardOf(id, port.shardCount())).isSeeded();
        return isSeeded ? core.instruments().byId(id) : listed(id);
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
        return Sharding.shardOf(instrument.id(), port.shardCount());
    }
}
