package halyard.book.weights;

import halyard.book.markets.Market;
import halyard.book.markets.TermsTable;
import halyard.book.memory.Hashing;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.records.Order;
import halyard.orders.Action;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.agrona.BitUtil;

/**
 * Each book's {@link BookWeight}. The books' thread keeps them, and another may read them without a lock. That one may see part of a
 * step, so they may decide when an action is sequenced, but never a result.
 */
public final class BookWeights {
    private static final int INDEX_BITS = 15;
    private static final long SPAN_MICROS = 1 << 17;
    private static final int MOST_SPANS = 32;

    /** Stands for each book that has had no order. Never to be changed. */
    private static final BookWeight EMPTY = new BookWeight();

    private final TermsTable terms;
    private final Ladders ladders;
    private final IntToLongFunction bookOf;
    private final OwnOrderCounts byOwner = new OwnOrderCounts();

    /** Orders by a hash of their instrument and the span of time in which they expire. */
    private final int[] byExpiry = new int[1 << INDEX_BITS];

    private volatile BookWeight[] byInstrument = {};
    private int ordersWithTerms;

    public BookWeights(TermsTable terms, Ladders ladders, IntToLongFunction bookOf) {
        this.terms = terms;
        this.ladders = ladders;
        this.bookOf = bookOf;
    }

    /** Only to be read, and not to be kept. */
    public BookWeight of(int instrument) {
        BookWeight[] all = byInstrument;
        return instrument < all.length ? all[instrument] : EMPTY;
    }

    /** Whether no order in any book has terms. */
    public boolean areAllPlain() {
        return ordersWithTerms == 0;
    }

    public int mostOrdersOf(int account, int instrument) {
        return byOwner.mostOf(account, instrument);
    }

    /** {@link OrderTerms#NEVER} if the book has no dated order. */
    public long firstExpiryOf(int instrument) {
        return of(instrument).firstExpiryMicros();
    }

    /** Any action first cancels its book's expired orders. This looks a span ahead, since its stamp comes later. */
    public int mostExpiredAt(int instrument, long nowMicros) {
        BookWeight weight = of(instrument);
        if (weight.expiring() == 0) {
            return 0;
        }
        long first = weight.firstExpiryMicros() / SPAN_MICROS;
        long last = nowMicros / SPAN_MICROS + 1;
        if (last - first > MOST_SPANS) {
            return weight.expiring();
        }
        int count = 0;
        for (long span = first; span <= last; span++) {
            count += byExpiry[indexOf(span, instrument)];
        }
        return Math.min(count, weight.expiring());
    }

    /** Follows the coming of an order with terms, or with -1 its end. */
    public void countTerms(Market market, long expiresMicros, int sign) {
        ordersWithTerms += sign;
        if (expiresMicros != OrderTerms.NEVER) {
            of(market.instrument).countExpiry(sign, market.expiries.firstMicros());
            byExpiry[indexOf(expiresMicros / SPAN_MICROS, market.instrument)] += sign;
        }
    }

    /** Precedes all else that is told of a book. */
    public void addBook(int instrument) {
        BookWeight[] all = byInstrument;
        if (instrument >= all.length) {
            all = Arrays.copyOf(all, BitUtil.findNextPositivePowerOfTwo(instrument + 1));
            Arrays.fill(all, byInstrument.length, all.length, EMPTY);
        }
        all[instrument] = new BookWeight();
        byInstrument = all;
    }

    /** Loads what these actions' orders will be counted in. The result means nothing, but must be kept. */
    public long warm(Action[] actions, int count) {
        long sum = byOwner.warm(actions, count);
        for (int i = 0; i < count; i++) {
            sum += of(actions[i].instrument).warm();
        }
        return sum;
    }

    /** Told of each action and each loaded order that has terms. */
    public void onTerms(OrderTerms given) {
        if (given.selfTrade == SelfTradeMode.CANCEL_RESTING) {
            byOwner.bePrompt();
        }
    }

    /** Follows an order's coming, or with -1 its end. */
    public void countOwner(long at, int sign) {
        byOwner.count(Order.account(at), Order.instrument(at), sign);
    }

    /** Counts an order as it is now, or with -1 takes it out. */
    public void count(long at, long price, int sign) {
        BookWeight weight = of(Order.instrument(at));
        if (weight.isPlain() && !Order.hasTerms(at)) {
            weight.countPlainOrder(Order.openQuantity(at), sign);
        } else {
            countAmongTerms(weight, at, price, sign);
        }
    }

    /** Follows an order's coming to a ladder, or its leaving. */
    public void noteFront(long ladder, long at) {
        BookWeight weight = of(Order.instrument(at));
        if (terms.isParked(at)) {
            noteNearestStop(weight, ladder, at);
        } else {
            long bids = Book.bidsBeside(ladder);
            weight.setBest(frontOf(bids), frontOf(Book.opposite(bids)));
        }
    }

    private void countAmongTerms(BookWeight weight, long at, long price, int sign) {
        boolean cuts = terms.selfTrade(at) == SelfTradeMode.CANCEL_RESTING;
        if (terms.isParked(at)) {
            weight.countStop(Order.openQuantity(at), cuts, sign);
        } else {
            weight.countOrder(Order.openQuantity(at), terms.reserve(at), terms.peak(at), cuts, sign);
            weight.countIfAheadOfStops(Order.side(at), price, sign * Order.openQuantity(at));
        }
    }

    private void noteNearestStop(BookWeight weight, long stops, long at) {
        long price = frontOf(stops);
        Side side = Order.side(at);
        if (price != weight.nearestStop(side)) {
            long makers = Book.ladder(bookOf.applyAsLong(Order.instrument(at)), side.opposite());
            weight.setNearestStop(side, price, ladders.quantityThrough(makers, Ladder.rankOf(makers, price) - 1));
        }
    }

    private static long frontOf(long ladder) {
        return Ladder.rankOf(ladder, Math.min(Ladder.bestRank(ladder), Ladder.WORST_RANK - 1));
    }

    private static int indexOf(long key, int instrument) {
        return (int) (Hashing.hash(key << Integer.SIZE | instrument) >>> -INDEX_BITS);
    }
}
