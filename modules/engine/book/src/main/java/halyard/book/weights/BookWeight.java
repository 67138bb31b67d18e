package halyard.book.weights;

import halyard.book.records.Peaks;
import halyard.orders.Action;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;

/**
 * A few sums over one book's orders, which bound the work that incoming orders could set off. The unit of work is a fill. A piece is
 * what one fill can take: an order's shown quantity, or a hidden peak.
 */
public final class BookWeight {
    /** Its own step, and the fill of what it may leave resting. */
    private static final int WORK_OF_A_STOP = 2;

    private static final int FRACTION_BITS = 36;
    private static final long ABOVE_ALL_PRICES = Long.MAX_VALUE;

    // A plain order touches only these, which come first so that they share a cache line.
    private int orders;
    private long pieces;
    /** At least the sum of one over each piece's quantity, as a binary fraction. */
    private long fineness;

    private long bid;
    private long offer = ABOVE_ALL_PRICES;
    private long lots;
    /** The orders that are icebergs, cutters, stops or dated. One may count several times. */
    private long heavyOrders;

    private int icebergs;
    /** Orders that cancel their account's own instead of trading with them. That uses none of their quantity. */
    private int cutters;

    private int stops;
    private int cuttingStops;
    private long stopQuantity;
    private long sellStop;
    private long buyStop = ABOVE_ALL_PRICES;

    // The lots that must go before a trade can reach the nearest stop. They mean nothing while there is no such stop.
    private long aheadOfSellStop;
    private long aheadOfBuyStop;

    // Only for BookWeights, and no part of a sum.
    private int expiring;
    private long firstExpiryMicros;

    /** Whether an order with these terms can make one action cost more than its fills of whole orders. */
    public static boolean areHeavy(OrderTerms terms) {
        return terms.hasStop()
                || terms.peak != OrderTerms.NO_PEAK
                || terms.expiresMicros != OrderTerms.NEVER
                || terms.selfTrade == SelfTradeMode.CANCEL_RESTING;
    }

    public void clear() {
        pieces = 0;
        fineness = 0;
        bid = 0;
        offer = ABOVE_ALL_PRICES;
        icebergs = 0;
        cutters = 0;
        stops = 0;
        cuttingStops = 0;
        stopQuantity = 0;
        sellStop = 0;
        buyStop = ABOVE_ALL_PRICES;
        aheadOfSellStop = 0;
        aheadOfBuyStop = 0;
        orders = 0;
        lots = 0;
        heavyOrders = 0;
    }

    public void add(BookWeight other) {
        pieces += other.pieces;
        fineness += other.fineness;
        bid = Math.max(bid, other.bid);
        offer = Math.min(offer, other.offer);
        icebergs += other.icebergs;
        cutters += other.cutters;
        stops += other.stops;
        cuttingStops += other.cuttingStops;
        stopQuantity += other.stopQuantity;
        addNearestStop(Side.SELL, other.sellStop, other.aheadOfSellStop);
        addNearestStop(Side.BUY, other.buyStop, other.aheadOfBuyStop);
        orders += other.orders;
        lots += other.lots;
        heavyOrders += other.heavyOrders;
    }

    /** Adds an order that is on its way to the book. */
    public void add(Side side, long limit, long quantity, OrderTerms terms) {
        boolean cuts = terms.selfTrade == SelfTradeMode.CANCEL_RESTING;
        if (terms.hasStop()) {
            countStop(quantity, cuts, 1);
            addNearestStop(side, terms.stopPrice, 0);
        } else {
            countOrder(quantity, Peaks.firstReserve(quantity, terms.peak), terms.peak, cuts, 1);
            bid = side == Side.BUY ? Math.max(bid, furthest(side, limit)) : bid;
            offer = side == Side.SELL ? Math.min(offer, furthest(side, limit)) : offer;
        }
    }

    /** Stands for orders whose prices are unknown. */
    public void addAnyPrices() {
        setBest(Action.MAX_PRICE, 1);
    }

    /** Whether none of its orders has {@linkplain #areHeavy heavy terms}. */
    public boolean isPlain() {
        return heavyOrders == 0;
    }

    public boolean hasStops() {
        return stops > 0;
    }

    public boolean hasIcebergs() {
        return icebergs > 0;
    }

    public boolean hasCutters() {
        return cutters > 0;
    }

    public boolean isMetBy(Side side, long limit) {
        return side == Side.BUY ? furthest(side, limit) >= offer : furthest(side, limit) <= bid;
    }

    /** Whether a trade at this price would trigger nothing. */
    public boolean isBetweenStops(long price) {
        return price > sellStop && price < buyStop;
    }

    /** Of an order that meets the book, if it and those before it take so many lots, and so many orders of average size leave. */
    public boolean hasStopWithinReachOf(Side side, long limit, double taken, long leavingOrders) {
        if (!hasStops()) {
            return false;
        }
        double gone = taken + (double) leavingOrders * (double) Math.abs(lots) / Math.max(1, orders);
        return side == Side.BUY
                ? !isBetweenStops(offer) || (furthest(side, limit) >= buyStop && gone > (double) aheadOfBuyStop)
                : !isBetweenStops(bid) || (furthest(side, limit) <= sellStop && gone > (double) aheadOfSellStop);
    }

    /** The most that incoming orders can set off if they have this quantity in all, and cancel so many of their own. */
    public long workOf(double quantity, long cuts, boolean reachesStops) {
        if (!reachesStops) {
            return Math.min(pieces, piecesWithin(quantity) + cuts);
        }
        long taken = cuttingStops > 0 ? pieces : piecesWithin(quantity + (double) stopQuantity) + cuts;
        return Math.min(pieces, taken) + (long) WORK_OF_A_STOP * stops;
    }

    public long workOfAll() {
        return pieces + (long) WORK_OF_A_STOP * stops;
    }

    /** Loads what a plain order touches, which may lie in two cache lines. The result means nothing, but must be kept. */
    public long warm() {
        return orders + heavyOrders;
    }

    void countPlainOrder(long shown, int sign) {
        orders += sign;
        lots += sign * shown;
        pieces += sign;
        fineness += sign * finenessOf(shown);
    }

    void countOrder(long open, long reserve, long peak, boolean cuts, int sign) {
        countPlainOrder(open - reserve, sign);
        lots += sign * reserve;
        cutters += cuts ? sign : 0;
        heavyOrders += cuts || peak != OrderTerms.NO_PEAK ? sign : 0;
        if (peak != OrderTerms.NO_PEAK) {
            icebergs += sign;
            pieces += (long) sign * Peaks.countIn(reserve, peak);
            fineness += sign * (reserve / peak * finenessOf(peak) + finenessOf(reserve % peak));
        }
    }

    void countStop(long open, boolean cuts, int sign) {
        stops += sign;
        heavyOrders += sign;
        cuttingStops += cuts ? sign : 0;
        stopQuantity += sign * open;
    }

    void countExpiry(int sign, long firstMicros) {
        expiring += sign;
        heavyOrders += sign;
        firstExpiryMicros = firstMicros;
    }

    int expiring() {
        return expiring;
    }

    long firstExpiryMicros() {
        return expiring == 0 ? OrderTerms.NEVER : firstExpiryMicros;
    }

    void setBest(long bid, long offer) {
        this.bid = bid;
        this.offer = offer;
    }

    long nearestStop(Side side) {
        return side == Side.BUY ? buyStop : sellStop;
    }

    void setNearestStop(Side side, long price, long lotsAhead) {
        if (side == Side.BUY) {
            buyStop = price;
            aheadOfBuyStop = lotsAhead;
        } else {
            sellStop = price;
            aheadOfSellStop = lotsAhead;
        }
    }

    void countIfAheadOfStops(Side side, long price, long change) {
        if (side == Side.BUY && price > sellStop) {
            aheadOfSellStop += change;
        } else if (side == Side.SELL && price < buyStop) {
            aheadOfBuyStop += change;
        }
    }

    private void addNearestStop(Side side, long price, long lotsAhead) {
        if (side == Side.BUY ? price < buyStop : price > sellStop) {
            setNearestStop(side, price, lotsAhead);
        }
    }

    /** Any n quantities have a sum that, times the sum of their reciprocals, is at least n squared. */
    private long piecesWithin(double quantity) {
        return (long) Math.min(quantity, Math.sqrt(quantity * (double) fineness / (1L << FRACTION_BITS)));
    }

    /** Rounded up to a power of two, which spares a division. */
    private static long finenessOf(long quantity) {
        int log = Long.SIZE - 1 - Long.numberOfLeadingZeros(quantity);
        return quantity == 0 ? 0 : 1L << Math.max(0, FRACTION_BITS - log);
    }

    private static long furthest(Side side, long limit) {
        return limit != Action.MARKET_PRICE ? limit : side == Side.BUY ? Action.MAX_PRICE : 1;
    }
}
