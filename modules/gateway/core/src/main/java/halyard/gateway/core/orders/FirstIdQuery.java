package halyard.gateway.core.orders;

import halyard.gateway.core.Shard;
import halyard.gateway.core.queries.Query;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.shardprotocol.sbe.OrderStateDecoder;

/**
 * Asks whether an ID is that of an order's new, and looks it up only if that isn't known. An open order is found in the
 * books, so its cancel waits for no history. What was once an order's ID stays so, and any replica's word will do.
 */
public final class FirstIdQuery extends Query {
    private static final OrderStatus[] STATUSES = OrderStatus.values();

    private final Shard shard;
    private final Action probe = new Action();
    private final Runnable ifFirstId;
    private final Lookup otherwise;

    public FirstIdQuery(Shard shard, Action probe, Runnable ifFirstId, Lookup otherwise) {
        this.shard = shard;
        this.probe.set(probe);
        this.ifFirstId = ifFirstId;
        this.otherwise = otherwise;
    }

    public void start() {
        if (shard.queries.admits(firm())) {
            shard.queries.start(this);
        } else {
            shard.lookups.find(probe, otherwise);
        }
    }

    @Override
    public boolean isPatient() {
        return false;
    }

    @Override
    public boolean needsIndex() {
        return true;
    }

    @Override
    public int firm() {
        return SessionKey.firm(probe.session);
    }

    @Override
    public void ask(ReplicaRequests replica, long id) {
        replica.queryOrder(id, probe.account, probe.instrument, probe.clientId, null);
    }

    @Override
    public void onOrderState(OrderStateDecoder state, ByteReader openOrder) {
        OrderStatus status = ByteReader.constant(STATUSES, state.state());
        finish();
        if (status == OrderStatus.UNKNOWN || status == OrderStatus.RESERVED) {
            shard.lookups.find(probe, otherwise);
        } else {
            ifFirstId.run();
        }
    }

    @Override
    public void onFailed(RejectCause cause) {
        finish();
        shard.lookups.find(probe, otherwise);
    }
}
