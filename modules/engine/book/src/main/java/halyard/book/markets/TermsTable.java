package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.book.memory.Memory;
import halyard.book.memory.Slab;
import halyard.book.records.Annexes;
import halyard.book.records.Order;
import halyard.book.records.Peaks;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;

/**
 * The {@link OrderTerms} of each open order that has any but being a quote, by that order's place. It keeps each {@link Market}'s counts and
 * lists of such orders in step. Terms change only while their order is in no queue.
 */
public final class TermsTable {
    private static final int STOP_PRICE = 0;

    /** Of a parked stop, whose level is that of its stop price. */
    private static final int LIMIT = 1;

    private static final int PEAK = 2;
    private static final int RESERVE = 3;
    private static final int EXPIRES = 4;
    private static final int REST = 5;
    private static final int FLAGS_HALF = 2 * REST;
    private static final int EXPIRY_SLOT_HALF = 2 * REST + 1;
    private static final int AUCTION_ONLY = 4;
    private static final SelfTradeMode[] MODES = SelfTradeMode.values();

    private final Slab records;
    private final Annexes annexes;
    private final Markets markets;

    public TermsTable(Slab records, Annexes annexes, Markets markets) {
        this.records = records;
        this.annexes = annexes;
        this.markets = markets;
    }

    public boolean isParked(long at) {
        return stopPrice(at) != OrderTerms.NO_STOP;
    }

    public long stopPrice(long at) {
        return get(at, STOP_PRICE);
    }

    public long limitOfParked(long at) {
        return get(at, LIMIT);
    }

    public long peak(long at) {
        return get(at, PEAK);
    }

    public long reserve(long at) {
        return get(at, RESERVE);
    }

    public long expiresMicros(long at) {
        return !Order.hasTerms(at) ? OrderTerms.NEVER : get(at, EXPIRES);
    }

    public SelfTradeMode selfTrade(long at) {
        return MODES[flags(at) & (AUCTION_ONLY - 1)];
    }

    public void read(long at, OrderTerms out) {
        out.stopPrice = stopPrice(at);
        out.peak = peak(at);
        out.expiresMicros = expiresMicros(at);
        out.selfTrade = selfTrade(at);
        out.auctionOnly = (flags(at) & AUCTION_ONLY) != 0;
        out.quote = Order.has(at, Order.QUOTE);
    }

    public void create(int order, long at, OrderTerms terms, long limit) {
        int record = annexes.addTerms(at);
        records.set(record, STOP_PRICE, OrderTerms.NO_STOP);
        records.set(record, PEAK, terms.peak);
        records.set(record, RESERVE, 0);
        records.set(record, EXPIRES, terms.expiresMicros);
        Memory.setHalf(records.at(record), FLAGS_HALF, terms.selfTrade.ordinal());
        setStop(at, terms.stopPrice, limit);
        if (terms.auctionOnly) {
            setAuctionOnly(order, at);
        }
        if (terms.expiresMicros != OrderTerms.NEVER) {
            marketOf(at).expiries.add(terms.expiresMicros, Order.orderId(at), order, record, this);
            marketOf(at).expiring.count(Order.session(at), 1);
        }
    }

    public void setStop(long at, long stopPrice, long limit) {
        marketOf(at).stops.count(Order.session(at), Long.signum(stopPrice) - Long.signum(stopPrice(at)));
        records.set(Order.terms(at), STOP_PRICE, stopPrice);
        records.set(Order.terms(at), LIMIT, stopPrice == OrderTerms.NO_STOP ? 0 : limit);
    }

    public void setAuctionOnly(int order, long at) {
        Memory.setHalf(records.at(Order.terms(at)), FLAGS_HALF, flags(at) | AUCTION_ONLY);
        marketOf(at).auctionOnly.add(order);
    }

    /** It does nothing to an order without a peak. */
    public void setReserve(long at, long reserve) {
        long peak = peak(at);
        if (peak != OrderTerms.NO_PEAK) {
            marketOf(at)
                    .hiddenPeaks
                    .count(Order.session(at), Peaks.countIn(reserve, peak) - Peaks.countIn(reserve(at), peak));
            records.set(Order.terms(at), RESERVE, reserve);
        }
    }

    void setExpirySlot(int record, int slot) {
        Memory.setHalf(records.at(record), EXPIRY_SLOT_HALF, slot);
    }

    /** Takes an order that has ended out of its market's counts and lists. */
    public void forget(int order, long at) {
        int record = Order.terms(at);
        setStop(at, OrderTerms.NO_STOP, 0);
        setReserve(at, 0);
        if ((flags(at) & AUCTION_ONLY) != 0) {
            marketOf(at).auctionOnly.remove(order);
        }
        if (get(at, EXPIRES) != OrderTerms.NEVER) {
            marketOf(at).expiries.remove(Memory.getHalf(records.at(record), EXPIRY_SLOT_HALF), this);
            marketOf(at).expiring.count(Order.session(at), -1);
        }
    }

    /** Goes on from the digest of the order's own record. */
    public long digest(long at, long ofOrder) {
        long digest = ofOrder + flags(at);
        for (int word = 0; word < REST; word++) {
            digest = Hashing.hash(digest ^ get(at, word));
        }
        return digest;
    }

    private long get(long at, int word) {
        return !Order.hasTerms(at) ? 0 : records.get(Order.terms(at), word);
    }

    private int flags(long at) {
        return !Order.hasTerms(at) ? 0 : Memory.getHalf(records.at(Order.terms(at)), FLAGS_HALF);
    }

    private Market marketOf(long at) {
        return markets.of(Order.instrument(at));
    }
}
