package halyard.fix;

import com.paritytrading.philadelphia.FIXMessage;
import halyard.adapter.QuietClient;
import halyard.events.EventReader;
import halyard.fix.ReportWriter.Delivery;
import halyard.fix.wire.MsgType;
import halyard.gateway.core.EndCause;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.Session;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A session's business. It turns requests into calls on the core, and the core's answers into messages. */
final class Desk extends QuietClient {
    static final String RESUMED = "an operator has resumed a shard; log on again";

    final Refusals refusals;
    final Marks marks;
    final Requests requests;
    final SecurityLists lists;

    private final Seat seat;
    private final Runnable onTick;
    private final BooleanSupplier responsive;
    private final Session session;
    private final Orders orders;
    private final RequestReader reader;
    private final InvalidRequests invalidRequests;
    private final ReportWriter writer;
    private final Reports reports;
    private final SecurityStatuses statuses;

    Desk(Seat seat, Runnable onTick, BooleanSupplier responsive) {
        this.responsive = responsive;
        this.seat = seat;
        this.onTick = onTick;
        int number = seat.logon().dropCopy() ? 0 : seat.logon().session();
        session = seat.core().openClaimed(seat.login(), number, this);
        if (seat.logon().graceMs() > 0) {
            session.cancelOnDisconnect(seat.logon().graceMs());
        }
        refusals = new Refusals(seat);
        orders = new Orders(seat);
        marks = new Marks(seat, session, orders);
        requests = new Requests(seat, session, orders, marks, refusals);
        invalidRequests = new InvalidRequests(seat, session, orders, requests, refusals);
        reader = new RequestReader(seat, orders);
        writer = new ReportWriter(seat);
        reports = new Reports(seat, orders, writer);
        lists = new SecurityLists(seat, refusals);
        statuses = new SecurityStatuses(seat, session, refusals);
    }

    void onRequest(FIXMessage message, long number, long expiresNs) {
        switch (MsgType.of(message)) {
            case MsgType.SECURITY_LIST_REQUEST -> lists.onRequest(message, number);
            case MsgType.SECURITY_STATUS_REQUEST -> statuses.onRequest(message, number);
            default -> onOrderRequest(message, number, expiresNs);
        }
    }

    private void onOrderRequest(FIXMessage message, long number, long expiresNs) {
        if (seat.logon().dropCopy()) {
            refusals.unsupported(message, number, "a drop copy takes no requests about orders");
            return;
        }
        // The core would reject it too, but a socket that is behind must be read out quickly.
        if (seat.server().loop.nanoTime() >= expiresNs && mayBeShed(message)) {
            refusals.retry(message, number, RejectCause.OVERLOAD, "it may have waited too long to be read");
            return;
        }
        try {
            switch (MsgType.of(message)) {
                case MsgType.NEW_ORDER, MsgType.CANCEL, MsgType.REPLACE, MsgType.STATUS_REQUEST, MsgType.MASS_CANCEL ->
                    add(reader.read(message, number), expiresNs);
                default -> refusals.unsupported(message, number, "the venue has no such request");
            }
        } catch (Refusals.Invalid e) {
            refusals.invalid(message, number, e);
        }
    }

    /** Sends on what need not wait any longer. Returns whether any requests still do. */
    boolean release() {
        boolean invalidWait = invalidRequests.advance();
        lists.advance();
        return requests.release() || invalidWait || lists.hasWork();
    }

    void close() {
        session.close();
        orders.clear();
    }

    @Override
    public int backlog() {
        return seat.connection().outbox.backlog();
    }

    @Override
    public void onTick() {
        onTick.run();
    }

    @Override
    public boolean isResponsive() {
        return responsive.getAsBoolean();
    }

    @Override
    public void onMassCancelled(long number, MassCancelResult result) {
        Request request = requests.take(number);
        if (request != null) {
            writer.massCancelled(request, result);
        }
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        if (prepare(event, repeat)) {
            Request request = writer.delivery == Delivery.NONE ? null : requests.take(event.action);
            boolean sameOrder = request != null && request.action.refId.equals(event.action.refId);
            reports.onAck(event, repeat, request != null && sameOrder ? request.namedId : null);
        }
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        if (prepare(event, repeat)) {
            reports.onFill(event, own, repeat);
        }
    }

    @Override
    public void onReject(long number, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        Request request = requests.take(number);
        if (request != null) {
            refusals.retry(request, cause, retryAfterMs, trySite);
        }
    }

    @Override
    public void onInvalid(long number, String reason) {
        Request request = requests.take(number);
        if (request != null) {
            refusals.invalid(request, reason);
        }
    }

    @Override
    public void onUnknown(long number) {
        Request request = requests.take(number);
        if (request != null) {
            refusals.inDoubt(request);
        }
    }

    @Override
    public void onOrderStatus(long number, long position, OrderStatus status, OpenOrder state) {
        Request request = requests.take(number);
        if (request == null) {
            return;
        }
        Name name = seat.server().memory.name(request.action.account, request.action.instrument, request.firstId());
        Order seen = orders.anyNamed(name);
        var side = status == OrderStatus.OPEN ? state.side : (seen == null ? request.action.side : seen.side);
        var order = new Order(name, state.orderId, side, position);
        order.latestId = request.action.clientId;
        switch (status) {
            case OPEN -> {
                order.price = state.price;
                order.setQuantities(state.filledQuantity, state.openQuantity);
            }
            case FILLED -> order.setQuantities(state.filledQuantity, 0);
            case CANCELLED -> order.end(Order.CANCELLED, state.filledQuantity);
            default -> order.end(Order.REJECTED, 0);
        }
        Order meant = order.id == 0 ? orders.elsewhere(request.action, request.firstId()) : null;
        if (request.flaw != null) {
            refusals.invalid(request, (meant == null ? order : meant).status, order.id);
        } else if (meant != null) {
            refusals.invalid(request, seat.whereIs(meant));
        } else {
            writer.status(request, order, seen, position);
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        if (cause == EndCause.OUTDATED) {
            seat.server().memory.forgetRecent();
        }
        seat.connection()
                .logOut(
                        switch (cause) {
                            case TOO_SLOW -> "the client is not reading; log on again, and the reports are replayed";
                            case OUTDATED -> RESUMED;
                            default -> reason;
                        });
    }

    private void add(Request request, long expiresNs) {
        request.expiresNs = expiresNs;
        if (request.flaw == null) {
            requests.add(request, seat.core().awakeNs());
        } else {
            invalidRequests.add(request);
        }
    }

    /** Cancels are served first, and what is marked as sent again is always looked up. */
    private static boolean mayBeShed(FIXMessage message) {
        char type = MsgType.of(message);
        return (type == MsgType.NEW_ORDER || type == MsgType.REPLACE) && !RequestReader.isResubmission(message);
    }

    /** Says how the event's reports go out. Returns false for one that comes before the replay has begun. */
    private boolean prepare(EventReader event, boolean repeat) {
        Progress shard = marks.of(event.action.instrument);
        if (!shard.isStarted()) {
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
