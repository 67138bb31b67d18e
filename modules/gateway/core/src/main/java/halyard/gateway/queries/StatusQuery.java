package halyard.gateway.queries;

import halyard.gateway.base.Caller;
import halyard.gateway.uplink.BustLookup;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.Resolution;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import org.jspecify.annotations.Nullable;

/** Asks what has become of one order, once a fresh position is known. */
final class StatusQuery extends AccountQuery {
    private static final OrderStatus[] STATUSES = OrderStatus.values();

    private final ClientId clientId;
    /** If it has one, that says which order is meant. */
    private final @Nullable Naming naming;

    private @Nullable BustLookup bust;

    StatusQuery(
            Asker asker,
            Queries shard,
            long request,
            int account,
            int instrument,
            ClientId clientId,
            @Nullable Naming naming) {
        super(asker, shard, request, account, instrument);
        this.clientId = clientId;
        this.naming = naming == null || naming.isFirstId ? null : naming.asQuestion();
    }

    StatusQuery forBust(@Nullable BustLookup lookup) {
        bust = lookup;
        return this;
    }

    @Override
    public boolean needsIndex() {
        return true;
    }

    @Override
    public void ask(ReplicaRequests replica, long id) {
        replica.queryOrder(id, account, instrument, clientId, bust, naming);
    }

    @Override
    public void onFirstId(Resolution resolution, ClientId firstId) {
        if (resolution.hasFirstId()) {
            clientId.set(firstId);
        } else {
            finish();
            asker.onAnswered();
            asker.caller.invalid(request, Caller.AMBIGUOUS);
        }
    }

    @Override
    public void onOrderState(OrderStateDecoder state, ByteReader openOrder) {
        OrderStatus status = ByteReader.constant(STATUSES, state.state());
        finish();
        asker.onAnswered();
        var order = new OpenOrder();
        if (status == OrderStatus.OPEN) {
            order.read(openOrder);
        } else {
            order.clientId.set(clientId);
            order.orderId = state.orderId();
            order.filledQuantity = state.filledQuantity();
            order.mayBeUnindexed = state.mayBeUnindexedRaw() == Bool.YES.value();
            order.readEnding(openOrder);
        }
        asker.client.onOrderStatus(request, state.position(), status, order);
    }
}
