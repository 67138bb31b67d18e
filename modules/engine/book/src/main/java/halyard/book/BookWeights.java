package halyard.book;

import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Each book's {@link BookWeight}. The books' thread keeps them, and another may read them without a lock. That one may see part of a
 * step, so they may decide when an action is sequenced, but never a result.
 */
public final class BookWeights {
    private static final int INDEX_BITS = 15;
    private static final long SPAN_MICROS = 1 << 17;
    private static final int MOST_SPANS = 32;

    private final TermsTable terms;
    private final Ladders ladders;
    /** Orders by a hash of their account and instrument. */
    private final int[] byOwner = new int[1 << INDEX_BITS];

    /** The same by the span of time in which they expire. */
    private final int[] byExpiry = new int[1 << INDEX_BITS];

    private volatile @Nullable BookWeight[] byInstrument = {};

    BookWeights(TermsTable terms, Ladders ladders) {
        this.terms = terms;
        this.ladders = ladders;
    }

    public boolean hasStops(int instrument) {
        BookWeight weight = find(instrument);
        return weight != null && weight.hasStops();
    }

    public void addTo(BookWeight sum, int instrument) {
        BookWeight weight = find(instrument);
        if (weight != null) {
            sum.add(weight);
        }
    }

    public int mostOrdersOf(int account, int instrument) {
        return byOwner[indexOf(account, instrument)];
    }

    /** {@link OrderTerms#NEVER} if the book has no dated order. */
    public long firstExpiryOf(int instrument) {
        BookWeight weight = find(instrument);
        return weight == null || weight.expiring == 0 ? OrderTerms.NEVER : weight.firstExpiryMicros;
    }

    /** Any action first cancels its book's expired orders. This looks a span ahead, since its stamp comes later. */
    public int mostExpiredAt(int instrument, long nowMicros) {
        BookWeight weight = find(instrument);
        if (weight == null || weight.expiring == 0) {
            return 0;
        }
        long first = weight.firstExpiryMicros / SPAN_MICROS;
        long last = nowMicros / SPAN_MICROS + 1;
        if (last - first > MOST_SPANS) {
            return weight.expiring;
        }
        int count = 0;
        for (long span = first; span <= last; span++) {
            count += byExpiry[indexOf(span, instrument)];
        }
        return Math.min(count, weight.expiring);
    }

    /** Follows the coming of an order with terms, or with -1 its end. */
    void countExpiry(Market market, long expiresMicros, int sign) {
        if (expiresMicros != OrderTerms.NEVER) {
            BookWeight weight = of(market.instrument);
            weight.expiring += sign;
            weight.firstExpiryMicros = market.expiries.firstMicros();
            byExpiry[indexOf(expiresMicros / SPAN_MICROS, market.instrument)] += sign;
        }
    }

    /** Counts an order as it is now, or with -1 takes it out. */
    void count(long at, long price, int sign) {
        BookWeight weight = of(Order.instrument(at));
        boolean cuts = terms.selfTrade(at) == SelfTradeMode.CANCEL_RESTING;
        if (terms.isParked(at)) {
            weight.countStop(Order.openQuantity(at), cuts, sign);
        } else {
            weight.countOrder(Order.openQuantity(at), terms.reserve(at), terms.peak(at), cuts, sign);
            weight.countIfAheadOfStops(Order.side(at), price, sign * Order.openQuantity(at));
        }
        byOwner[indexOf(Order.account(at), Order.instrument(at))] += sign;
    }

    /** Follows an order's coming to a ladder, or its leaving. */
    void noteFront(long book, long ladder, long at) {
        long price = Ladder.rankOf(ladder, Math.min(Ladder.bestRank(ladder), Ladder.WORST_RANK - 1));
        BookWeight weight = of(Order.instrument(at));
        Side side = Order.side(at);
        if (!terms.isParked(at)) {
            weight.setBest(side, price);
        } else if (price != weight.nearestStop(side)) {
            long makers = Book.ladder(book, side.opposite());
            weight.setNearestStop(side, price, ladders.quantityThrough(makers, Ladder.rankOf(makers, price) - 1));
        }
    }

    BookWeight of(int instrument) {
        BookWeight weight = find(instrument);
        if (weight == null) {
            @Nullable BookWeight[] all = byInstrument;
            if (instrument >= all.length) {
                all = Arrays.copyOf(all, BitUtil.findNextPositivePowerOfTwo(instrument + 1));
            }
            weight = new BookWeight();
            all[instrument] = weight;
            byInstrument = all;
        }
        return weight;
    }

    private @Nullable BookWeight find(int instrument) {
        @Nullable BookWeight[] all = byInstrument;
        return instrument < all.length ? all[instrument] : null;
    }

    private static int indexOf(long key, int instrument) {
        return (int) (Hashing.hash(key << Integer.SIZE | instrument) >>> -INDEX_BITS);
    }
}
