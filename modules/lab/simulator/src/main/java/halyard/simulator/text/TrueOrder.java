package halyard.simulator.text;

import halyard.orders.Side;

/**
 * An order at one step of its life, added up from the history's actions and fills alone.
 *
 * @param quantity the total, counting fills
 * @param value of all its fills
 */
record TrueOrder(Sequenced origin, String latestId, Status status, long price, long quantity, long filled, long value) {
    enum Status {
        NEW,
        PARTLY_FILLED,
        FILLED,
        CANCELLED,
        EXPIRED,
        REJECTED
    }

    static TrueOrder of(Sequenced origin) {
        Status status = origin.outcome().isRefusal() ? Status.REJECTED : Status.NEW;
        return new TrueOrder(origin, origin.id(), status, origin.action().price, origin.action().quantity, 0, 0);
    }

    Side side() {
        return origin.action().side;
    }

    long open() {
        return status == Status.NEW || status == Status.PARTLY_FILLED ? quantity - filled : 0;
    }

    TrueOrder amended(String id, long newPrice, long newQuantity) {
        return new TrueOrder(origin, id, status, newPrice, newQuantity, filled, value);
    }

    TrueOrder cancelled(String id) {
        return new TrueOrder(origin, id, Status.CANCELLED, price, quantity, filled, value);
    }

    TrueOrder expired() {
        return new TrueOrder(origin, latestId, Status.EXPIRED, price, quantity, filled, value);
    }

    /** After self-trade prevention has taken so much. */
    TrueOrder cutBy(long lots) {
        return lots == open() ? cancelled(latestId) : amended(latestId, price, quantity - lots);
    }

    TrueOrder busted(long tradePrice, long lots) {
        Status next = open() > 0 && filled == lots ? Status.NEW : status;
        return new TrueOrder(origin, latestId, next, price, quantity - lots, filled - lots, value - tradePrice * lots);
    }

    TrueOrder traded(long tradePrice, long lots) {
        Status next = filled + lots == quantity ? Status.FILLED : Status.PARTLY_FILLED;
        return new TrueOrder(origin, latestId, next, price, quantity, filled + lots, value + tradePrice * lots);
    }
}
