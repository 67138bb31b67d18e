package halyard.gateway.session;

import halyard.gateway.base.FairBudget;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.OrderTerms;
import org.agrona.collections.Long2LongHashMap;

/** The terms of a connection's latest new orders that have no ack, as hashes. They tell a resend from another order with its ID. */
final class UnackedOrders {
    static final long NONE = 0;
    /** It keeps at least so many, if its firm's share of the budget allows. */
    static final int MAX_ROOM = 1024;

    private static final int ASSURED_ROOM = 16;
    private static final int ORDERS_PER_LINK = 8;

    private final long seed;
    private final FairBudget budget;
    private final int firm;

    // By the ID's hash. Rejected orders never leave, so the older table is emptied whenever the newer is full.
    private Long2LongHashMap newer = new Long2LongHashMap(NONE);
    private Long2LongHashMap older = new Long2LongHashMap(NONE);
    private int room = ASSURED_ROOM;

    UnackedOrders(long seed, FairBudget budget, int firm) {
        this.seed = seed;
        this.budget = budget;
        this.firm = firm;
    }

    /** Returns the hash of its terms. */
    long note(Action order) {
        if (newer.size() >= room) {
            makeRoom();
        }
        long terms = termsOf(order);
        newer.put(keyOf(order, order.clientId), terms);
        return terms;
    }

    long termsOf(Action scope, ClientId id) {
        long key = keyOf(scope, id);
        long terms = newer.get(key);
        return terms != NONE ? terms : older.get(key);
    }

    void onAck(Action action) {
        long key = keyOf(action, action.clientId);
        newer.remove(key);
        if (!older.isEmpty()) {
            older.remove(key);
        }
    }

    void close() {
        setRoom(ASSURED_ROOM);
    }

    private void makeRoom() {
        if (room < MAX_ROOM && !budget.isOver(firm)) {
            setRoom(2 * room);
        } else {
            Long2LongHashMap emptied = older;
            emptied.clear();
            older = newer;
            newer = emptied;
        }
    }

    private void setRoom(int orders) {
        if (orders != room) {
            budget.add(firm, (orders - room) / ORDERS_PER_LINK);
            room = orders;
        }
    }

    private long keyOf(Action scope, ClientId id) {
        long hash = id.quickHash(seed, scope.account, scope.instrument);
        return hash == NONE ? 1 : hash;
    }

    private long termsOf(Action order) {
        long hash = mix(mix(mix(seed, order.price), order.quantity), order.side.ordinal());
        hash = mix(hash, order.timeInForce.ordinal());
        if (order.hasTerms()) {
            OrderTerms terms = order.terms();
            hash = mix(mix(mix(hash, terms.stopPrice), terms.peak), terms.expiresMicros);
            hash = mix(mix(hash, terms.selfTrade.ordinal()), terms.auctionOnly ? 1 : 0);
            hash = mix(hash, terms.auctionKind == null ? -1 : terms.auctionKind.ordinal());
        }
        return hash == NONE ? 1 : hash;
    }

    private static long mix(long hash, long value) {
        long product = (hash ^ value) * 0x9E3779B97F4A7C15L;
        return product ^ product >>> Integer.SIZE;
    }
}
