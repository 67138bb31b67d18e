package halyard.referencebook;

import halyard.orders.Side;

/** A place in one side's queue. Market orders come first. Bids negate their price, so that the best is next. */
record Place(long rank, long priority) implements Comparable<Place> {
    static final Place END = new Place(Long.MAX_VALUE, Long.MAX_VALUE);

    static Place of(RestingOrder order) {
        return new Place(order.isMarket() ? Long.MIN_VALUE : rank(order.side(), order.price()), order.priority());
    }

    /** Buy stops go from the lowest stop price, and sell stops from the highest. */
    static Place ofStop(RestingOrder stop) {
        return new Place(rank(stop.side().opposite(), stop.instructions().stopPrice()), stop.priority());
    }

    /** Behind every order at that price. */
    static Place behind(Side side, long price) {
        return new Place(rank(side, price), Long.MAX_VALUE);
    }

    private static long rank(Side side, long price) {
        return side == Side.BUY ? -price : price;
    }

    boolean isAhead(Place other) {
        return compareTo(other) < 0;
    }

    Place orAhead(Place other) {
        return isAhead(other) ? this : other;
    }

    @Override
    public int compareTo(Place other) {
        return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(priority, other.priority);
    }
}
