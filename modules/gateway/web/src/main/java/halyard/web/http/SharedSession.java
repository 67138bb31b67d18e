package halyard.web.http;

import halyard.events.EventReader;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.FairBudget;
import halyard.gateway.base.Meters;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.SessionAccess;
import halyard.gateway.orders.IdTexts;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.shardprotocol.Naming;
import halyard.venue.Instrument;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Reports;
import halyard.web.json.Requests;
import halyard.web.json.Risk;
import halyard.web.orders.MassQuotes;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One session of the core, for all the HTTP requests that name it. It hands each answer to the request that waits. */
final class SharedSession extends QuietClient {
    private static final long IDLE_LIMIT_NS = 10_000_000_000L;

    private static final int MAX_FILLS = 100_000;
    private static final int ENDED_RETRY_MS = 20;

    private record Waiter(long request, Exchange exchange, Instrument instrument) {}

    /** An answer that waits for the rest of its fills. */
    private record Receipt(Waiter waiter, long position, JsonOut json) {}

    /** An order's status, a list, or with neither, a mass cancel or a request about risk. */
    private record Query(
            Exchange exchange,
            Requests.@Nullable OrderName name,
            @Nullable OrderList list) {
        boolean isChange() {
            return Objects.requireNonNull(exchange.asked).isAction();
        }
    }

    private final FairBudget listBudget;
    private final Meters meters;
    private final Consumer<SharedSession> onGone;
    private final GatewayCore core;
    private final int key;
    private final Session session;
    private final MassQuotes quotes;
    private final Long2ObjectHashMap<Waiter> waiters = new Long2ObjectHashMap<>();

    private final Map<Long, Query> queries = new HashMap<>();
    /** One for each shard's stream, and a last for repeats, which come whole but may interrupt the others. */
    private final @Nullable Receipt[] receipts;

    private long lastRequest;
    private long usedNs;

    SharedSession(
            FairBudget listBudget,
            Meters meters,
            Consumer<SharedSession> onGone,
            GatewayCore core,
            Login login,
            int key) {
        this.listBudget = listBudget;
        this.meters = meters;
        this.onGone = onGone;
        this.core = core;
        this.key = key;
        quotes = new MassQuotes(core);
        receipts = new Receipt[core.shards.length + 1];
        session = core.open(login, SessionKey.number(key), List.of(), this);
    }

    SessionAccess access() {
        return session.access;
    }

    void submit(Exchange exchange, Requests.Attempt attempt) {
        Action action = attempt.action();
        Naming naming = action.hasRef() ? Naming.of(action.refId) : null;
        var waiter = new Waiter(nextRequest(), exchange, attempt.instrument());
        waiters.put(waiter.request, waiter);
        session.submit(waiter.request, action, attempt.resubmission(), exchange.deadline, naming);
    }

    void massCancel(Exchange exchange, MassCancel cancel) {
        long request = nextRequest();
        queries.put(request, new Query(exchange, null, null));
        session.massCancel(request, cancel, exchange.deadline);
    }

    void massQuote(Exchange exchange, Fields fields) {
        usedNs = core.awakeNs();
        session.timer.wake();
        quotes.start(session, fields, exchange.deadline, exchange);
    }

    void callRisk(Exchange exchange, Risk.Call call) {
        long request = nextRequest();
        queries.put(request, new Query(exchange, null, null));
        call.start(session.risk, request, exchange.deadline, answer -> {
            take(request);
            exchange.answer(answer);
        });
    }

    void askStatus(Exchange exchange, Requests.OrderName name) {
        queries.put(nextRequest(), new Query(exchange, name, null));
        session.queries.order(lastRequest, name.account(), name.instrument().id(), name.clientId(), exchange.deadline);
    }

    void askOpenOrders(Exchange exchange, Requests.Scope scope) {
        queries.put(
                nextRequest(), new Query(exchange, null, new OrderList(exchange, SessionKey.firm(key), listBudget)));
        session.queries.openOrders(lastRequest, scope.account(), scope.instrument(), exchange.deadline);
    }

    @Override
    public Meters meters() {
        return meters;
    }

    @Override
    public void onAnswer(long request, EventReader event, IdTexts ids) {
        answer(request, event, shardOf(event), false);
    }

    @Override
    public void onOriginalAck(long request, EventReader event) {
        answer(request, event, core.shards.length, false);
    }

    @Override
    public void onRepeat(long request, EventReader event) {
        answer(request, event, core.shards.length, true);
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        quotes.onAck(event, repeat);
    }

    private void answer(long request, EventReader event, int slot, boolean wasUsed) {
        if (MassQuotes.owns(request)) {
            quotes.onAnswer(request, event, slot == core.shards.length, wasUsed);
            return;
        }
        Waiter waiter = waiters.get(request);
        if (waiter == null) {
            return; // It has been told that its fate is unknown.
        }
        JsonOut json = Reports.ack(event, waiter.instrument, shardOf(event), wasUsed);
        var receipt = new Receipt(waiter, event.position, json.array("fills"));
        if (event.result.fillCount == 0) {
            finish(receipt);
        } else {
            receipts[slot] = receipt;
            session.timer.wake();
        }
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        int slot = repeat ? core.shards.length : shardOf(event);
        Receipt receipt = receipts[slot];
        if (receipt != null && !own.maker && receipt.position == event.position) {
            Reports.trade(receipt.json.object(), event, own, receipt.waiter.instrument)
                    .end();
            if (own.index + 1 == Math.min(event.result.fillCount, MAX_FILLS)) {
                receipts[slot] = null;
                finish(receipt);
            }
        }
    }

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        quotes.onReject(request, cause, retryAfterMs);
        Exchange exchange = take(request);
        if (exchange != null) {
            exchange.reject(cause, retryAfterMs, trySite);
        }
    }

    @Override
    public void onInvalid(long request, String reason) {
        quotes.onInvalid(request, reason);
        Exchange exchange = take(request);
        if (exchange != null) {
            exchange.invalid(reason);
        }
    }

    @Override
    public void onUnknown(long request) {
        quotes.onUnknown(request);
        Exchange exchange = take(request);
        if (exchange != null) {
            exchange.unknown();
        }
    }

    @Override
    public void onMassCancelled(long request, MassCancelResult result) {
        Exchange exchange = take(request);
        if (exchange != null) {
            exchange.answer(Reports.massCancelled(result));
        }
    }

    @Override
    public void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order) {
        Query query = queries.remove(request);
        if (query != null && query.name != null) {
            query.exchange.answer(Reports.orderStatus(query.name, position, status, order));
        }
    }

    @Override
    public void onOpenOrders(long request, ViewPart part, boolean last) {
        Query query = queries.get(request);
        if (query != null && query.list != null && !query.list.add(part, last, core.instruments())) {
            take(request);
        }
    }

    @Override
    public void onTick() {
        boolean awaitsQuotes = quotes.answerOverdue(core.context.loop().nanoTime());
        if (!answerOverdue() && !awaitsQuotes) {
            session.timer.restFor(usedNs + IDLE_LIMIT_NS - core.awakeNs());
        }
        if (waiters.isEmpty() && queries.isEmpty() && core.awakeNs() - usedNs > IDLE_LIMIT_NS) {
            session.close();
            onGone.accept(this);
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        onGone.accept(this);
        quotes.onSessionEnded();
        List.copyOf(waiters.keySet()).forEach(this::onUnknown);
        Map.copyOf(queries).forEach((request, query) -> {
            if (query.isChange()) {
                onUnknown(request);
            } else {
                onReject(request, RejectCause.UNREACHABLE, ENDED_RETRY_MS, null);
            }
        });
    }

    private long nextRequest() {
        usedNs = core.awakeNs();
        return ++lastRequest;
    }

    /** The core's part ends with an ack, and its fills may be slow to follow. Returns whether any are awaited. */
    private boolean answerOverdue() {
        boolean awaitsFills = false;
        for (Receipt receipt : receipts) {
            awaitsFills |= receipt != null;
            if (receipt != null && core.context.loop().nanoTime() > receipt.waiter.exchange.deadline.answerByNs()) {
                onUnknown(receipt.waiter.request);
            }
        }
        return awaitsFills;
    }

    private void finish(Receipt receipt) {
        if (waiters.remove(receipt.waiter.request) != null) {
            receipt.waiter.exchange.respond(HttpResponseStatus.OK, receipt.json.finish());
        }
    }

    private @Nullable Exchange take(long request) {
        Waiter waiter = waiters.remove(request);
        if (waiter != null) {
            return waiter.exchange;
        }
        Query query = queries.remove(request);
        if (query != null && query.list != null) {
            query.list.release();
        }
        return query == null ? null : query.exchange;
    }

    private int shardOf(EventReader event) {
        return Sharding.shardOf(event.action.instrument, core.shards.length);
    }
}
