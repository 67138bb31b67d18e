package halyard.fix.orders;

import com.paritytrading.philadelphia.FIXMessage;
import halyard.adapter.QuietClient;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fix.reports.EarlierIds;
import halyard.fix.reports.HeldReports;
import halyard.fix.reports.Order;
import halyard.fix.reports.OrderQueries;
import halyard.fix.reports.Orders;
import halyard.fix.reports.OrdersAtBusts;
import halyard.fix.reports.ReportWriter;
import halyard.fix.reports.ReportWriter.Delivery;
import halyard.fix.reports.ReportedIds;
import halyard.fix.reports.Reports;
import halyard.fix.resume.FailedIds;
import halyard.fix.resume.Marks;
import halyard.fix.resume.ShardCursor;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.GatewaySettings;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.orders.Name;
import halyard.gateway.core.session.Deadline;
import halyard.gateway.core.session.EndCause;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.session.SessionTicks;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StepKind;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A session's business. It turns requests into calls on the core, and the core's answers into messages. */
public final class OrderEntry extends QuietClient {
    public static final String RESUMED = "an operator has resumed a shard; log on again";

    private static final int PAUSES_STREAMS = GatewaySettings.DEFAULT.streamBacklogBytes() + 1;

    public final Refusals refusals;
    public final Marks marks;
    public final Requests requests;
    public final SecurityLists lists;
    public final SessionTicks.Timer timer;

    private final SessionContext context;
    private final Runnable onTick;
    private final LongSupplier responsiveForNs;
    private final Session session;
    private final Orders orders;
    private final OpenRequests openRequests;
    private final ChainNotes notes;
    private final OrderQueries queries;
    private final EarlierIds earlierIds;
    private final OrdersAtBusts ordersAtBusts;
    private final HeldReports heldReports;
    private final ReportedIds reportedIds;
    private final RequestReader reader;
    private final InvalidRequests invalidRequests;
    private final ReportWriter writer;
    private final Reports reports;
    private final SecurityStatuses statuses;
    private final RiskMessages risk;
    private final MassQuotes quotes;
    /** The repeat that is being read is not sent. */
    private boolean withholdsRepeat;

    private boolean pausesStreams;

    public OrderEntry(SessionContext context, Runnable onTick, LongSupplier responsiveForNs) {
        this.responsiveForNs = responsiveForNs;
        this.context = context;
        this.onTick = onTick;
        int number = context.logon().dropCopy() ? 0 : context.logon().session();
        session = context.core().openClaimed(context.login(), number, this);
        session.onInput(context.connection().logonSinceNs());
        if (context.logon().graceMs() > 0) {
            session.cancelOnDisconnect(context.logon().graceMs());
        }
        timer = session.timer;
        refusals = new Refusals(context);
        orders = new Orders(context);
        marks = new Marks(context, session, orders);
        queries = new OrderQueries(context, session);
        earlierIds = new EarlierIds(context, session, orders, queries);
        ordersAtBusts = new OrdersAtBusts(context, this::onEnded);
        heldReports = new HeldReports(context, orders, marks, queries, earlierIds, ordersAtBusts, this::deliver);
        reportedIds = new ReportedIds(context);
        openRequests = new OpenRequests(context.server().sharedCaches);
        reader = new RequestReader(context);
        notes = new ChainNotes(context, orders, reader, marks.failedIds);
        requests =
                new Requests(context, session, orders, openRequests, notes, marks, refusals, queries, this::addInvalid);
        invalidRequests = new InvalidRequests(context, session, requests, refusals);
        writer = new ReportWriter(context);
        reports = new Reports(context, orders, writer);
        lists = new SecurityLists(context, refusals);
        statuses = new SecurityStatuses(context, session, refusals);
        risk = new RiskMessages(context, session, requests, reader, refusals);
        quotes = new MassQuotes(risk, marks);
    }

    public void onRequest(FIXMessage message, long number, Deadline deadline) {
        switch (MsgType.of(message)) {
            case MsgType.SECURITY_LIST_REQUEST -> lists.onRequest(message, number);
            case MsgType.SECURITY_STATUS_REQUEST -> statuses.onRequest(message, number, deadline.answerByNs());
            default -> onOrderRequest(message, number, deadline);
        }
    }

    private void onOrderRequest(FIXMessage message, long number, Deadline deadline) {
        if (context.logon().dropCopy()) {
            refusals.unsupported(message, number, "a drop copy takes no requests about orders");
            return;
        }
        if (number > context.logon().number()) {
            reportedIds.onResendsOver();
        }
        // The core would reject it too, but a socket that is behind must be read out quickly.
        if (context.server().loop.nanoTime() >= deadline.expiryOf(ActionKind.NEW) && mayBeShed(message)) {
            noteUnsent(message, number, deadline, shed -> notes.onAnswered(shed, notes.note(shed)));
            refusals.retry(message, number, RejectCause.OVERLOAD, "it may have been too long on its way");
            return;
        }
        try {
            switch (MsgType.of(message)) {
                case MsgType.NEW_ORDER, MsgType.CANCEL, MsgType.REPLACE, MsgType.STATUS_REQUEST, MsgType.MASS_CANCEL ->
                    requests.add(
                            reader.read(message, number, deadline),
                            context.core().awakeNs());
                case MsgType.MASS_QUOTE, MsgType.QUOTE_CANCEL ->
                    quotes.onRequest(message, Request.of(message, number, deadline));
                case MsgType.RISK_CHANGE -> risk.onChange(message, Request.of(message, number, deadline));
                case MsgType.RISK_REQUEST -> risk.onQuestion(message, Request.of(message, number, deadline));
                default -> refusals.unsupported(message, number, "the venue has no such request");
            }
        } catch (Refusals.Invalid e) {
            notes.noteUnread(message, e.reason == Refusals.MAYBE_LISTED);
            refusals.invalid(message, number, e, isInUse(message));
        }
    }

    /** For a resent message whose answer the client has confirmed. It may be one of the {@link FailedIds}. */
    public void onAnsweredBefore(FIXMessage message, long number, Deadline deadline) {
        if (!context.logon().dropCopy() && marks.mayHaveFailedIdAt(number)) {
            noteUnsent(message, number, deadline, request -> notes.note(request).onUnsent(context.core()));
        }
    }

    /** For a message that is about to get a Reject in its turn. */
    public void onMalformed(FIXMessage message) {
        if (!context.logon().dropCopy()) {
            notes.noteUnread(message, false);
        }
    }

    /** Sends on what need not wait any longer. Returns whether any requests still do. */
    public boolean release() {
        boolean invalidWait = invalidRequests.advance();
        lists.advance();
        ordersAtBusts.advance();
        boolean searchesWait = earlierIds.advance();
        boolean requestsWait = requests.release();
        return queries.advance() || searchesWait || requestsWait || invalidWait || lists.hasWork();
    }

    public void onInput(long sinceNs) {
        session.onInput(sinceNs);
    }

    public void close() {
        marks.finishWithdrawals();
        marks.finishFailedIds();
        session.close();
        orders.clear();
        heldReports.clear();
        ordersAtBusts.close();
        notes.close();
    }

    @Override
    public int backlog() {
        return Math.max(context.connection().outbox.backlog(), pausesStreams ? PAUSES_STREAMS : 0);
    }

    @Override
    public void onTick() {
        onTick.run();
    }

    @Override
    public long responsiveForNs() {
        return responsiveForNs.getAsLong();
    }

    @Override
    public void onMassCancelled(long number, MassCancelResult result) {
        Request request = requests.take(number);
        if (request != null && request.type == MsgType.QUOTE_CANCEL) {
            quotes.onAllCancelled(request, result.repeat());
        } else if (request != null) {
            writer.massCancelled(request, result);
        }
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        if (event.stepKind == StepKind.OFFER) {
            quotes.onOffer(event, repeat);
        }
        takeAck(event, repeat, false);
    }

    @Override
    public void onAnswer(long number, EventReader event) {
        takeAnswer(number, event, false, true);
    }

    @Override
    public void onOriginalAck(long number, EventReader event) {
        takeAnswer(number, event, true, true);
    }

    @Override
    public void onRepeat(long number, EventReader event) {
        takeAnswer(number, event, true, false);
    }

    private void takeAnswer(long number, EventReader event, boolean repeat, boolean isOriginal) {
        if (MassQuotes.owns(number)) {
            quotes.onAnswer(number, event, repeat, isOriginal);
        }
        if (repeat && MassQuotes.owns(number)) {
            withholdsRepeat = true;
        } else {
            takeAck(event, repeat, isOriginal);
        }
    }

    private void takeAck(EventReader event, boolean repeat, boolean isOriginal) {
        if (event.stepKind == StepKind.ACTION) {
            notes.onAck(event, isOriginal);
        }
        if (repeat && event.stepKind == StepKind.ACTION) {
            withholdsRepeat = wouldPassOlderReports(event);
            if (withholdsRepeat) {
                requests.leaveToReplay(event.action, event.position);
            }
        }
        if (!prepare(event, repeat) || !isToldOf(event.action.account, event, event.reportNumber)) {
            return;
        }
        if (heldReports.takes(event, null, writer.delivery)) {
            requests.onAckHeld(event.action);
            pausesStreams = heldReports.isFull();
        } else {
            deliverAck(event);
        }
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        if (goesNow(event, own, own.account, repeat)) {
            reports.onFill(event, own, repeat);
        }
    }

    @Override
    public void onCut(EventReader event) {
        if (goesNow(event, null, event.cut.order.account, false)) {
            reports.onCut(event);
        }
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        if (goesNow(event, own, own.account, false)) {
            reports.onBust(event, own, null);
        }
    }

    private boolean goesNow(EventReader event, @Nullable OwnFill own, int account, boolean repeat) {
        if (!prepare(event, repeat) || !isToldOf(account, event, own == null ? event.reportNumber : own.reportNumber)) {
            return false;
        }
        if (heldReports.takes(event, own, writer.delivery)) {
            pausesStreams = heldReports.isFull();
            return false;
        }
        return true;
    }

    @Override
    public void onReject(long number, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        queries.onFailed(number);
        quotes.onSetback(number, cause, retryAfterMs);
        if (cause == RejectCause.DISK_FULL) {
            marks.onFullDisk();
        }
        Request request = requests.take(number);
        if (request != null) {
            refusals.retry(request, cause, retryAfterMs, trySite);
        }
    }

    @Override
    public void onInvalid(long number, String reason) {
        queries.onAnswer(number, OrderStatus.UNKNOWN, new OpenOrder());
        quotes.onInvalid(number, reason);
        Request request = requests.take(number);
        if (request != null) {
            refusals.invalid(request, reason);
        }
    }

    @Override
    public void onUnknown(long number) {
        quotes.onSetback(number, null, 0);
        Request request = requests.take(number);
        if (request != null) {
            refusals.inDoubt(request);
        }
    }

    @Override
    public void onOrderStatus(long number, long position, OrderStatus status, OpenOrder state) {
        if (OrderQueries.owns(number)) {
            queries.onAnswer(number, status, state);
            return;
        }
        Request request = openRequests.get(number);
        if (request == null) {
            return;
        }
        request.action.refId.set(state.clientId);
        Name name = context.server()
                .sharedCaches
                .name(request.action.account, request.action.instrument, request.firstId());
        if (state.orderId == 0 && !request.wasSought && earlierIds.mayInclude(name)) {
            request.wasSought = true;
            earlierIds.seek(name, () -> requests.askAboutOrder(request));
            return;
        }
        Order seen = orders.anyNamed(name);
        Order order = Order.asQueried(name, seen == null ? request.action.side : seen.side, status, state, position);

        Order meant = order.id == 0 ? orders.elsewhere(request.action, request.firstId()) : null;
        if (request.flaw != null && meant != null) {
            refuseWithStatusOf(meant.name, request);
            return;
        }
        requests.take(number);
        if (request.flaw != null) {
            refusals.invalid(request, order.status, order.id);
        } else if (status == OrderStatus.QUOTE) {
            refusals.invalid(request, "the ID is a quote's, which has no order status");
        } else if (meant != null) {
            refusals.invalid(request, context.whereIs(meant));
        } else {
            writer.status(request, order, seen, position);
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        context.connection()
                .logOut(
                        switch (cause) {
                            case TOO_SLOW -> "the client is not reading; log on again, and the reports are replayed";
                            case OUTDATED -> RESUMED;
                            default -> reason;
                        });
    }

    private boolean isToldOf(int account, EventReader event, long reportNumber) {
        if (!context.logon().dropCopy()) {
            return true;
        }
        long mayHaveRead = marks.of(event.action.instrument).maybeSentUpTo();
        return context.core().isCopiedTo(context.login().firm(), account, event, reportNumber, mayHaveRead);
    }

    private void addInvalid(Request request) {
        invalidRequests.add(request);
    }

    /** The session's reports don't show whether another session has ended the order. */
    private void refuseWithStatusOf(Name meant, Request invalid) {
        queries.ask(
                meant,
                null,
                marks.of(meant.instrument).toldUpTo(),
                () -> openRequests.has(invalid),
                (status, state) -> {
                    if (requests.take(invalid.number) != null) {
                        refusals.invalid(invalid, Order.asQueried(meant, state.side, status, state, 0).status, 0);
                    }
                });
    }

    private void deliver(HeldReports.Held held) {
        EventReader event = held.event.unpack();
        pausesStreams = heldReports.isFull();
        writer.delivery = held.delivery;
        if (event.kind == EventKind.CUT) {
            reports.onCut(event);
        } else if (held.own != null && held.recalled != null) {
            reports.onRecalledBust(event, held.own, held.recalled, Objects.requireNonNull(held.order));
        } else if (held.own != null && event.kind == EventKind.BUST) {
            reports.onBust(event, held.own, held.order);
        } else if (held.own != null) {
            reports.onFill(event, held.own, held.delivery == Delivery.REPEAT);
        } else if (held.wasQueried) {
            requests.take(event.action);
            reports.onRefused(event, held.order);
        } else {
            deliverAck(event);
        }
    }

    private void deliverAck(EventReader event) {
        if (writer.delivery != Delivery.NONE && event.stepKind == StepKind.ACTION) {
            requests.take(event.action);
            if (!event.action.hasRef()) {
                reportedIds.add(event.action.clientId);
            }
        }
        reports.onAck(event, writer.delivery == Delivery.REPEAT);
    }

    /** Whether the client may take a report with the message's ClOrdID for one about another of the session's orders. */
    private boolean isInUse(FIXMessage message) {
        var id = new ClientId();
        return MsgType.of(message) == MsgType.NEW_ORDER
                && Fields.readId(message, Tag.CL_ORD_ID, id)
                && (orders.hasOpenOrderWithId(id) || openRequests.hasOrderWithId(id) || reportedIds.mayHave(id));
    }

    private void noteUnsent(FIXMessage message, long number, Deadline deadline, Consumer<Request> noteAmendment) {
        if (Echo.amends(MsgType.of(message))) {
            try {
                noteAmendment.accept(reader.read(message, number, deadline));
            } catch (Refusals.Invalid e) {
                notes.noteUnread(message, e.reason == Refusals.MAYBE_LISTED);
            } catch (Malformed e) {
                notes.noteUnread(message, false); // It is told why when it comes again.
            }
        } else {
            notes.noteUnread(message, false);
        }
    }

    /**
     * A client drops the second report with an ExecID. So one that came ahead of its place would be followed
     * only by older ones, and the client would end with their state. Another session's action may be about one of this one's orders too.
     */
    private boolean wouldPassOlderReports(EventReader event) {
        return !marks.of(event.action.instrument).hasPassed(event.position);
    }

    /** Cancels are served first, and what is marked as sent again is always looked up. */
    private static boolean mayBeShed(FIXMessage message) {
        char type = MsgType.of(message);
        return (type == MsgType.NEW_ORDER || type == MsgType.REPLACE) && !RequestReader.isResubmission(message);
    }

    /** Says how the event's reports go out. Returns false for one that is left to the replay. */
    private boolean prepare(EventReader event, boolean repeat) {
        ShardCursor shard = marks.of(event.action.instrument);
        if (!shard.isStarted() || (repeat && withholdsRepeat)) {
            return false;
        }
        if (repeat) {
            shard.onRepeat(event.position);
            writer.delivery = Delivery.REPEAT;
        } else if (shard.takes(event.position)) {
            writer.delivery = shard.mayRepeat(event.position) ? Delivery.REPLAY : Delivery.FIRST;
        } else {
            writer.delivery = Delivery.NONE;
        }
        return true;
    }
}
