package halyard.fix.orders;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fix.reports.HeldReports;
import halyard.fix.reports.Order;
import halyard.fix.reports.OrderQueries;
import halyard.fix.reports.Orders;
import halyard.fix.reports.PastOrders;
import halyard.fix.reports.ReportWriter;
import halyard.fix.reports.ReportWriter.Delivery;
import halyard.fix.reports.Reports;
import halyard.fix.reports.SharedCaches;
import halyard.fix.resume.Marks;
import halyard.fix.resume.ShardCursor;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.Meters;
import halyard.gateway.orders.IdTexts;
import halyard.gateway.orders.Name;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.session.Tenure;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StepKind;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A session's business. It turns requests into calls on the core, and the core's answers into messages. */
public final class OrderEntry extends QuietClient {
    public static final String RESUMED = "an operator has resumed a shard; log on again";

    private static final int PAUSES_STREAMS = GatewaySettings.DEFAULT.streamBacklogBytes() + 1;

    /** The session layer above it. */
    public interface Owner {
        void tick();

        long responsiveForNs();

        void logOut(String reason);
    }

    public final Refusals refusals;
    public final Marks marks;
    public final Requests requests;
    public final SecurityLists lists;

    private final SessionContext context;
    private final Owner owner;

    public final Session session;
    private final Orders orders;
    private final OpenRequests openRequests;
    private final Namings namings;
    private final OrderQueries queries;
    private final PastOrders pastOrders;
    private final HeldReports heldReports;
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

    public OrderEntry(SessionContext context, SharedCaches sharedCaches, Owner owner) {
        this.context = context;
        this.owner = owner;
        int number = context.logon().dropCopy() ? 0 : context.logon().session();
        session = context.core().openClaimed(context.login(), number, this);
        session.tenure.begin(Tenure.Claim.LEAVES_TO_GATEWAY);
        if (context.logon().graceMs() > 0) {
            session.tenure.cancelOnDisconnect(context.logon().graceMs());
        }

        refusals = new Refusals(context);
        orders = new Orders(context, sharedCaches);
        marks = new Marks(context, session);
        queries = new OrderQueries(context, session);
        pastOrders = new PastOrders(context, session, this::onEnded);
        heldReports = new HeldReports(context, orders, marks, queries, pastOrders, this::deliver);
        openRequests = new OpenRequests(sharedCaches);
        reader = new RequestReader(context);
        namings = new Namings(context, session.chains, orders, reader);
        requests = new Requests(context, session, orders, openRequests, marks, refusals, queries, this::addInvalid);
        invalidRequests = new InvalidRequests(context, session, requests, refusals);
        writer = new ReportWriter(context);
        reports = new Reports(context, orders, writer);
        lists = new SecurityLists(context, session, requests, refusals);
        statuses = new SecurityStatuses(context, session, requests, refusals);
        risk = new RiskMessages(context, session, requests, reader, refusals);
        quotes = new MassQuotes(risk, marks);
    }

    public void onRequest(Message message, long number, Deadline deadline) {
        switch (MsgType.of(message)) {
            case MsgType.SECURITY_LIST_REQUEST -> lists.onRequest(message, number, deadline);
            case MsgType.SECURITY_STATUS_REQUEST -> statuses.onRequest(message, number, deadline);
            default -> onOrderRequest(message, number, deadline);
        }
    }

    private void onOrderRequest(Message message, long number, Deadline deadline) {
        if (context.logon().dropCopy()) {
            refusals.unsupported(message, number, "a drop copy takes no requests about orders");
            return;
        }
        // The core would reject it too, but a socket that is behind must be read out quickly.
        if (context.loop().nanoTime() >= deadline.expiryOf(ActionKind.NEW) && mayBeShed(message)) {
            namings.noteShed(message, number);
            refusals.prepareRetry(message, number, "it may have been too long on its way")
                    .accept(RejectCause.OVERLOAD);
            return;
        }
        try {
            switch (MsgType.of(message)) {
                case MsgType.NEW_ORDER,
                        MsgType.CANCEL,
                        MsgType.REPLACE,
                        MsgType.STATUS_REQUEST,
                        MsgType.MASS_CANCEL -> {
                    Request request = reader.read(message, number, deadline);
                    request.naming = namings.note(request);
                    requests.add(request, context.core().awakeNs());
                }
                case MsgType.MASS_QUOTE, MsgType.QUOTE_CANCEL ->
                    quotes.onRequest(message, Request.of(message, number, deadline));
                case MsgType.RISK_CHANGE -> risk.onChange(message, Request.of(message, number, deadline));
                case MsgType.RISK_REQUEST -> risk.onQuestion(message, Request.of(message, number, deadline));
                default -> refusals.unsupported(message, number, "the venue has no such request");
            }
        } catch (Invalid e) {
            refuse(message, number, deadline, e);
        }
    }

    private void refuse(Message message, long number, Deadline deadline, Invalid problem) {
        Action names = namings.noteUnread(message, number);
        Runnable denial = refusals.prepareInvalid(message, number, problem);
        if (problem.name == null) {
            denial.run();
            return;
        }
        String doubt = problem.reason == Invalid.UNKNOWN_SYMBOL ? "the symbol is listed" : "the account is the firm's";
        Consumer<RejectCause> retry =
                refusals.prepareRetry(message, number, "this gateway can't tell yet whether " + doubt);
        requests.keepOpen(new Request(number, MsgType.of(message), deadline));
        session.permissions.check(
                problem.name,
                deadline.answerByNs(),
                () -> {
                    requests.take(number);
                    namings.onDenied(names, problem);
                    denial.run();
                },
                cause -> {
                    requests.take(number);
                    namings.onNotDenied(names);
                    retry.accept(cause);
                });
    }

    /** For a message that is about to get a Reject in its turn. */
    public void onMalformed(Message message, long number) {
        if (!context.logon().dropCopy()) {
            namings.noteUnread(message, number);
        }
    }

    /** Sends on what need not wait any longer. Returns whether any requests still do. */
    public boolean release() {
        boolean invalidWait = invalidRequests.advance();
        lists.advance();
        boolean lookupsWait = pastOrders.advance();
        boolean requestsWait = requests.release();
        return queries.advance() || lookupsWait || requestsWait || invalidWait || lists.hasWork();
    }

    public void close() {
        marks.finishWithdrawals();
        session.close();
        orders.clear();
        heldReports.clear();
        pastOrders.close();
    }

    @Override
    public Meters meters() {
        return context.thread().meters;
    }

    @Override
    public int backlog() {
        return Math.max(context.sender().outbox.backlog(), pausesStreams ? PAUSES_STREAMS : 0);
    }

    @Override
    public void onTick() {
        owner.tick();
    }

    @Override
    public long responsiveForNs() {
        return owner.responsiveForNs();
    }

    @Override
    public void onMassCancelled(long number, MassCancelResult result) {
        Request request = requests.take(number);
        if (request != null && request.type == MsgType.QUOTE_CANCEL) {
            quotes.onAllCancelled(request, result.repeat());
        } else if (request != null) {
            writer.massCancelled(request.action.clientId, request.action.instrument, result);
        }
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        if (event.stepKind == StepKind.OFFER) {
            quotes.onOffer(event, repeat);
        }
        takeAck(event, repeat);
    }

    @Override
    public void onAnswer(long number, EventReader event, IdTexts ids) {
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
            takeAck(event, repeat);
        }
    }

    private void takeAck(EventReader event, boolean repeat) {
        if (event.stepKind == StepKind.ACTION) {
            session.chains.onAck(event.action, event.result, event.position);
        }
        if (repeat && event.stepKind == StepKind.ACTION) {
            withholdsRepeat = wouldPassOlderReports(event);
            if (withholdsRepeat) {
                requests.leaveToReplay(event.action, event.position);
            }
        }
        if (report(event, null, repeat)) {
            requests.onAckHeld(event.action);
        }
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        report(event, own, repeat);
    }

    @Override
    public void onCut(EventReader event) {
        report(event, null, false);
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        report(event, own, false);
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
        Name name = orders.sharedCaches.name(request.action.account, request.action.instrument, request.firstId());
        Order seen = orders.anyNamed(name);
        Order order = Order.asQueried(name, seen == null ? request.action.side : seen.side, status, state);

        requests.take(number);
        if (request.flaw != null) {
            refusals.invalid(request, order.status, order.id);
        } else if (status == OrderStatus.QUOTE) {
            refusals.invalid(request, "the ID is a quote's, which has no order status");
        } else {
            writer.status(request.action.clientId, request.statusRequestId, order, position);
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        owner.logOut(
                switch (cause) {
                    case TOO_SLOW -> "the client is not reading; log on again, and the reports are replayed";
                    case OUTDATED -> RESUMED;
                    default -> reason;
                });
    }

    private void addInvalid(Request request) {
        invalidRequests.add(request);
    }

    private void deliver(EventReader event, @Nullable OwnFill own, @Nullable Order order, Delivery delivery) {
        pausesStreams = heldReports.isFull();
        if (event.kind == EventKind.ACTION && event.stepKind == StepKind.ACTION) {
            requests.take(event.action);
        }
        writer.delivery = delivery;
        long number = context.sender().nextNumber();
        reports.send(event, own, order);
        marks.onReportSent(number, event.action.instrument, event.position);
    }

    /**
     * A client drops the second report with an ExecID. So one that came ahead of its place would be followed
     * only by older ones, and the client would end with their state. Another session's action may be about one of this one's orders too.
     */
    private boolean wouldPassOlderReports(EventReader event) {
        return !marks.of(event.action.instrument).hasPassed(event.position);
    }

    /** Cancels are served first, and what is marked as sent again is always looked up. */
    private static boolean mayBeShed(Message message) {
        char type = MsgType.of(message);
        return (type == MsgType.NEW_ORDER || type == MsgType.REPLACE) && !RequestReader.isResubmission(message);
    }

    /** Returns whether the report has to wait. A repeat may be left to the replay. */
    private boolean report(EventReader event, @Nullable OwnFill own, boolean repeat) {
        ShardCursor shard = marks.of(event.action.instrument);
        if (!shard.isStarted() || (repeat ? withholdsRepeat : !shard.takes(event.position))) {
            return false;
        }
        if (repeat) {
            shard.onRepeat(event.position);
        }
        Delivery delivery =
                repeat ? Delivery.REPEAT : shard.mayRepeat(event.position) ? Delivery.REPLAY : Delivery.FIRST;
        boolean waits = heldReports.offer(event, own, delivery);
        pausesStreams = heldReports.isFull();
        return waits;
    }
}
