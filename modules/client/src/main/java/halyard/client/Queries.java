package halyard.client;

import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestEncoder;
import halyard.clientprotocol.sbe.OrderStatusReplyDecoder;
import halyard.clientprotocol.sbe.OrderStatusRequestEncoder;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Order status and open orders. A query changes nothing, so it is simply asked again until it is answered. */
final class Queries {
    static final int MAX_OPEN = 1024;

    private static final long RETRY_NS = 20_000_000;

    private final Loop loop;
    private final long patienceNs;
    private final LongSupplier requests;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final List<Query<?>> open = new ArrayList<>();
    private @Nullable Connection connection;

    Queries(Loop loop, long patienceNs, LongSupplier requests) {
        this.loop = loop;
        this.patienceNs = patienceNs;
        this.requests = requests;
    }

    void orderStatus(int account, int instrument, ClientId clientId, Reply<OrderState> reply) {
        start(new StatusQuery(account, instrument, clientId.toString(), reply));
    }

    void openOrders(int account, int instrument, Reply<List<RestingOrder>> reply) {
        start(new OrdersQuery(account, instrument, reply));
    }

    void onConnected(Connection connection) {
        this.connection = connection;
    }

    void onDisconnected() {
        connection = null;
        open.forEach(query -> query.request = 0);
    }

    void onStatus(DirectBuffer frame) {
        var in = new OrderStatusReplyDecoder().wrapAndApplyHeader(frame, 0, header);
        if (find(in.request()) instanceof StatusQuery query) {
            query.answer(new OrderState(
                    Wire.status(in.statusRaw()),
                    in.position(),
                    in.orderId(),
                    Wire.side(in.sideRaw()),
                    in.price(),
                    in.openQuantity(),
                    in.filledQuantity()));
        }
    }

    void onOrders(DirectBuffer frame, Listing listing) {
        var in = new OpenOrdersDecoder().wrapAndApplyHeader(frame, 0, header);
        if (!(find(in.request()) instanceof OrdersQuery query)) {
            return;
        }
        for (var order : in.orders()) {
            query.orders.add(new RestingOrder(
                    order.account(),
                    order.instrument(),
                    listing.symbolOf(order.instrument()),
                    order.clientId(),
                    order.session(),
                    in.position(),
                    order.orderId(),
                    Wire.side(order.sideRaw()),
                    order.price(),
                    order.openQuantity(),
                    order.filledQuantity()));
        }
        if (in.lastRaw() != 0) {
            query.orders.sort(
                    Comparator.comparingInt(RestingOrder::instrument).thenComparingLong(RestingOrder::orderId));
            query.answer(List.copyOf(query.orders));
        }
    }

    void onReject(long request, RejectCause cause, long retryAfterNs) {
        Query<?> query = find(request);
        if (query != null) {
            query.request = 0;
            query.lastCause = cause;
            query.notBeforeNs = loop.nanoTime()
                    + Math.max(retryAfterNs, RETRY_NS)
                    + loop.random().nextLong(RETRY_NS);
        }
    }

    void onInvalid(long request, String reason) {
        Query<?> query = find(request);
        if (query != null) {
            query.fail(Failure.invalid(reason));
        }
    }

    long work(long nowNs) {
        long dueNs = Long.MAX_VALUE;
        for (int i = 0; i < open.size(); i++) {
            Query<?> query = open.get(i);
            if (nowNs >= query.expiryNs) {
                query.fail(Failure.rejected(query.lastCause));
                return nowNs;
            }
            if (query.request == 0 && connection != null) {
                if (nowNs >= query.notBeforeNs) {
                    query.request = requests.getAsLong();
                    query.send(connection);
                } else {
                    dueNs = Math.min(dueNs, query.notBeforeNs);
                }
            }
            dueNs = Math.min(dueNs, query.expiryNs);
        }
        return dueNs;
    }

    void failAll() {
        List.copyOf(open).forEach(query -> query.fail(Failure.rejected(query.lastCause)));
    }

    private void start(Query<?> query) {
        if (open.size() >= MAX_OPEN) {
            query.fail(
                    new Failure(Failure.Kind.REJECTED, RejectCause.OVERLOAD, MAX_OPEN + " queries are open already"));
        } else {
            open.add(query);
            loop.wake();
        }
    }

    private @Nullable Query<?> find(long request) {
        return open.stream()
                .filter(query -> query.request == request)
                .findFirst()
                .orElse(null);
    }

    private abstract class Query<T> {
        final int account;
        final int instrument;
        final Reply<T> reply;
        final long expiryNs = loop.nanoTime() + patienceNs;
        /** 0 while it waits to be sent. */
        long request;

        long notBeforeNs;
        RejectCause lastCause = RejectCause.UNREACHABLE;

        Query(int account, int instrument, Reply<T> reply) {
            this.account = account;
            this.instrument = instrument;
            this.reply = reply;
        }

        abstract void send(Connection to);

        void answer(T answer) {
            open.remove(this);
            reply.onAnswer(answer);
        }

        void fail(Failure failure) {
            open.remove(this);
            reply.onFailure(failure);
        }
    }

    private final class StatusQuery extends Query<OrderState> {
        final String clientId;

        StatusQuery(int account, int instrument, String clientId, Reply<OrderState> reply) {
            super(account, instrument, reply);
            this.clientId = clientId;
        }

        @Override
        void send(Connection to) {
            var out = new OrderStatusRequestEncoder().wrapAndApplyHeader(to.claim(0), 0, to.header);
            to.commit(out.request(request)
                    .account(account)
                    .instrument(instrument)
                    .clientId(clientId)
                    .limit());
        }
    }

    private final class OrdersQuery extends Query<List<RestingOrder>> {
        final List<RestingOrder> orders = new ArrayList<>();

        OrdersQuery(int account, int instrument, Reply<List<RestingOrder>> reply) {
            super(account, instrument, reply);
        }

        @Override
        void send(Connection to) {
            orders.clear();
            var out = new OpenOrdersRequestEncoder().wrapAndApplyHeader(to.claim(0), 0, to.header);
            to.commit(
                    out.request(request).account(account).instrument(instrument).limit());
        }
    }
}
