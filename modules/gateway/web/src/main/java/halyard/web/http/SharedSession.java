package halyard.web.http;

import halyard.adapter.QuietClient;
import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.queries.ViewPart;
import halyard.gateway.core.session.EndCause;
import halyard.gateway.core.session.Session;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import halyard.web.json.Reports;
import halyard.web.json.Requests;
import halyard.web.orders.ScopedId;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One session of the core, for all the HTTP requests that name it. It hands each answer to the request that waits. */
final class SharedSession extends QuietClient {
    private static final long IDLE_LIMIT_NS = 10_000_000_000L;
    /** The core's 1.5 s leave out the wait for a new core, and end before an ack's last fill. */
    private static final long ANSWER_LIMIT_NS = 1_650_000_000;

    private static final int MAX_FILLS = 100_000;
    private static final int ENDED_RETRY_MS = 20;

    private record Waiter(long request, Exchange exchange, ScopedId id, Instrument instrument, long sinceNs) {}

    /** An answer that waits for the rest of its fills. */
    private record Receipt(List<Waiter> waiters, long position, JsonOut json) {}

    /** An order's status, a list, or with neither, a mass cancel. */
    private record Query(
            Exchange exchange,
            Requests.@Nullable OrderName name,
            @Nullable OrderList list) {
        boolean isMassCancel() {
            return name == null && list == null;
        }
    }

    private final SharedSessions sessions;
    private final GatewayCore core;
    private final int key;
    private final Session session;
    /** Oldest first. */
    private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
    /** Those of them that have had no ack. */
    private final Map<ScopedId, List<Waiter>> byId = new HashMap<>();

    private final Map<Long, Query> queries = new HashMap<>();
    /** One for each shard's stream, and a last for repeats, which come whole but may interrupt the others. */
    private final List<List<Receipt>> receipts;

    private long lastRequest;
    private long usedNs;

    SharedSession(SharedSessions sessions, GatewayCore core, Login login, int key) {
        this.sessions = sessions;
        this.core = core;
        this.key = key;
        receipts = new ArrayList<>(Collections.nCopies(sessions.shardCount + 1, List.of()));
        session = core.open(login, SessionKey.number(key), List.of(), this);
    }

    void submit(Exchange exchange, Requests.Attempt attempt, RequestNote note) {
        long sinceNs = core.awakeNs() - exchange.waitedNs();
        var waiter = new Waiter(nextRequest(), exchange, ScopedId.of(attempt.action()), attempt.instrument(), sinceNs);
        waiters.put(waiter.request, waiter);
        byId.computeIfAbsent(waiter.id, id -> new ArrayList<>(1)).add(waiter);
        session.submit(waiter.request, attempt.action(), attempt.resubmission(), exchange.expiresNs, note);
    }

    void massCancel(Exchange exchange, MassCancel cancel) {
        long request = nextRequest();
        queries.put(request, new Query(exchange, null, null));
        session.massCancel(request, cancel, exchange.waitedNs());
    }

    void askStatus(Exchange exchange, Requests.OrderName name) {
        queries.put(nextRequest(), new Query(exchange, name, null));
        session.queryOrder(lastRequest, name.account(), name.instrument().id(), name.clientId());
    }

    void askOpenOrders(Exchange exchange, Requests.Scope scope) {
        queries.put(nextRequest(), new Query(exchange, null, new OrderList(exchange, sessions.listBudget)));
        session.queryOpenOrders(lastRequest, scope.account(), scope.instrument());
    }

    /** A report names no request. It is the fate of its ID, and so answers every request that waits for that. */
    @Override
    public void onAck(EventReader event, boolean repeat) {
        answer(byId.remove(ScopedId.of(event.action)), event, repeat, repeat);
    }

    @Override
    public void onOriginalAck(EventReader event) {
        answer(byId.remove(ScopedId.of(event.action)), event, true, false);
    }

    /** It may pass the answer to an earlier request with its ID, which may be the one that was sequenced. */
    @Override
    public void onRepeat(long request, EventReader event) {
        Waiter waiter = waiters.get(request);
        if (waiter != null && stopAwaitingAck(waiter)) {
            answer(List.of(waiter), event, true, true);
        }
    }

    @Override
    public void onEarlierAck(EventReader event) {}

    @Override
    public boolean heedsEarlier() {
        return true;
    }

    private void answer(@Nullable List<Waiter> all, EventReader event, boolean repeat, boolean wasUsed) {
        if (all == null) {
            return; // The same session is in use elsewhere too.
        }
        sessions.chains.onAck(core, event);
        List<Receipt> begun = all.size() == 1
                ? List.of(begin(all, event, wasUsed))
                : List.of(begin(all.subList(0, 1), event, wasUsed), begin(all.subList(1, all.size()), event, true));
        if (event.result.fillCount == 0) {
            begun.forEach(this::finish);
        } else {
            receipts.set(slotOf(event, repeat), begun);
        }
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        int slot = slotOf(event, repeat);
        for (Receipt receipt : receipts.get(slot)) {
            if (!own.maker && receipt.position == event.position) {
                Reports.trade(receipt.json.object(), event, own, receipt.waiters.get(0).instrument)
                        .end();
                if (own.index + 1 == Math.min(event.result.fillCount, MAX_FILLS)) {
                    receipts.set(slot, List.of());
                    finish(receipt);
                }
            }
        }
    }

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        Exchange exchange = take(request);
        if (exchange != null) {
            exchange.reject(cause, retryAfterMs, trySite);
        }
    }

    @Override
    public void onInvalid(long request, String reason) {
        Exchange exchange = take(request);
        if (exchange != null) {
            exchange.invalid(reason);
        }
    }

    @Override
    public void onUnknown(long request) {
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
        while (!waiters.isEmpty() && core.awakeNs() - oldest().sinceNs > ANSWER_LIMIT_NS) {
            onUnknown(oldest().request);
        }
        if (waiters.isEmpty() && queries.isEmpty() && core.awakeNs() - usedNs > IDLE_LIMIT_NS) {
            session.close();
            sessions.forget(key);
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        sessions.forget(key);
        List.copyOf(waiters.keySet()).forEach(this::onUnknown);
        Map.copyOf(queries).forEach((request, query) -> {
            if (query.isMassCancel()) {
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

    private Waiter oldest() {
        return waiters.values().iterator().next();
    }

    private Receipt begin(List<Waiter> answered, EventReader event, boolean repeat) {
        JsonOut json = Reports.ack(event, answered.get(0).instrument, shardOf(event), repeat);
        return new Receipt(answered, event.position, json.array("fills"));
    }

    private void finish(Receipt receipt) {
        byte[] json = receipt.json.finish();
        for (Waiter waiter : receipt.waiters) {
            waiters.remove(waiter.request);
            waiter.exchange.respond(HttpResponseStatus.OK, json);
        }
    }

    private @Nullable Exchange take(long request) {
        Waiter waiter = waiters.remove(request);
        if (waiter != null) {
            stopAwaitingAck(waiter);
            return waiter.exchange;
        }
        Query query = queries.remove(request);
        if (query != null && query.list != null) {
            query.list.release();
        }
        return query == null ? null : query.exchange;
    }

    /** Returns false if it has had its ack. */
    private boolean stopAwaitingAck(Waiter waiter) {
        List<Waiter> all = byId.get(waiter.id);
        if (all == null || !all.remove(waiter)) {
            return false;
        }
        if (all.isEmpty()) {
            byId.remove(waiter.id);
        }
        return true;
    }

    private int shardOf(EventReader event) {
        return Sharding.shardOf(event.action.instrument, sessions.shardCount);
    }

    private int slotOf(EventReader event, boolean repeat) {
        return repeat ? sessions.shardCount : shardOf(event);
    }
}
