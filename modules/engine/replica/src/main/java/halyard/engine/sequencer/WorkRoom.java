package halyard.engine.sequencer;

import halyard.book.weights.BookWeight;
import halyard.book.weights.BookWeights;
import halyard.engine.Census;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * On the primary: bounds the work that is journaled but not yet matched, since a cancel waits for all of it. Each order is charged the
 * most that it could set off in its book. Charges are kept in two rounds, and the older is dropped once the matcher has passed it.
 * Most books need only {@link PlainCharges}.
 */
final class WorkRoom {
    /** In fills, which take a matcher about a microsecond each. Below this, an order of any weight may go. */
    static final int BUDGET = 1 << 17;

    /** Beyond the budget each firm still has a share, so that one firm's sweeps don't hold up the others' orders. */
    private static final int LARGEST_SHARE = BUDGET / 4;

    private static final int BUDGET_OF_UNCROSSES = 1 << 15;
    private static final int LEAST_WORK_OF_AN_UNCROSS = 256;

    /** What one round has sent to one book. */
    private static final class Sent {
        /** Only what was sent while the book was not plain. */
        final BookWeight mayRest = new BookWeight();

        boolean hasHeavyTerms;
        long round;
        double quantity;
        long cuts;
        /** Orders that it takes from between the stops, less those that it puts there. */
        long withdrawn;

        boolean reachesStops;
        long charged;
    }

    private static final class Round {
        final Int2ObjectHashMap<Sent> byInstrument = new Int2ObjectHashMap<>();

        final Int2IntCounterMap sharesUsed = new Int2IntCounterMap(0);
        long number;
        long work;
        long workOfUncrosses;
        boolean hasHeavyTerms;

        boolean hasHeavyTermsFor(int instrument) {
            Sent sent = hasHeavyTerms ? byInstrument.get(instrument) : null;
            return sent != null && sent.round == number && sent.hasHeavyTerms;
        }

        Sent sentTo(int instrument) {
            Sent sent = byInstrument.computeIfAbsent(instrument, (int unused) -> new Sent());
            if (sent.round != number) {
                sent.round = number;
                sent.mayRest.clear();
                sent.hasHeavyTerms = false;
                sent.quantity = 0;
                sent.cuts = 0;
                sent.withdrawn = 0;
                sent.reachesStops = false;
                sent.charged = 0;
            }
            return sent;
        }

        void clear() {
            number++;
            hasHeavyTerms = false;
            work = 0;
            workOfUncrosses = 0;
            if (!sharesUsed.isEmpty()) {
                sharesUsed.clear();
            }
        }
    }

    private final Census census;
    private final PlainCharges plain = new PlainCharges();
    private final OrderTerms supposed = new OrderTerms();
    private Round beforeMark = new Round();
    private Round sinceMark = new Round();
    private long mark;
    private long nowMicros;
    /** All the books together hold less than the budget, so none needs to be looked at. */
    private boolean isLight;

    // The book that was weighed last, and what this round would have sent to it with that action.
    private final BookWeight book = new BookWeight();
    private Sent sentBeforeMark = new Sent();
    private long withdrawn;
    private double quantity;
    private long cuts;
    private boolean reachesStops;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    WorkRoom(Census census) {
        this.census = census;
    }

    void restart(long journalEnd) {
        beforeMark.clear();
        sinceMark.clear();
        plain.beginRound();
        mark = journalEnd;
        isLight = false;
    }

    /** All that was counted must lie before {@code journalEnd}. */
    void refresh(long journalEnd) {
        long matched = census.offset();
        for (int marks = 0; marks < 2 && matched >= mark; marks++) {
            Round emptied = beforeMark;
            emptied.clear();
            beforeMark = sinceMark;
            sinceMark = emptied;
            plain.beginRound();
            mark = journalEnd;
        }
        isLight = census.openOrders() < BUDGET
                && census.weights().areAllPlain()
                && !beforeMark.hasHeavyTerms
                && !sinceMark.hasHeavyTerms;
    }

    void setClock(long wallMicros) {
        nowMicros = wallMicros;
    }

    /** Loads the weights of these attempts' books, so that the cache misses overlap. */
    void prepare(Attempt[] group, int count) {
        BookWeights weights = census.weights();
        long sum = 0;
        for (int i = 0; !isLight && i < count; i++) {
            sum += weights.of(group[i].action.instrument).warm();
        }
        loaded = sum;
    }

    boolean hasRoomFor(Action action) {
        if (isWithinBudget() || setsOffNothing(action)) {
            return true;
        }
        int firm = SessionKey.firm(action.session);
        int firms = Math.max(beforeMark.sharesUsed.size(), sinceMark.sharesUsed.size());
        long used = (long) beforeMark.sharesUsed.get(firm) + sinceMark.sharesUsed.get(firm);
        long left = Math.min(LARGEST_SHARE, 2 * BUDGET / (firms + 1)) - used;
        BookWeight resting = census.weights().of(action.instrument);
        long charge = isPlain(action, resting)
                ? plain.chargeFor(action, resting, false)
                : chargeFor(action, weigh(action.instrument));
        return charge <= Math.max(0, left);
    }

    void count(Action action) {
        if (isLight && !hasHeavyTerms(action)) {
            return;
        }
        isLight = false;
        BookWeight resting = census.weights().of(action.instrument);
        if (isPlain(action, resting)) {
            charge(action, plain.chargeFor(action, resting, true));
        } else {
            countAmongTerms(action, resting);
        }
    }

    private static boolean hasHeavyTerms(Action action) {
        return action.hasTerms() && BookWeight.areHeavy(action.terms());
    }

    private boolean isPlain(Action action, BookWeight resting) {
        return resting.isPlain()
                && !hasHeavyTerms(action)
                && !sinceMark.hasHeavyTermsFor(action.instrument)
                && !beforeMark.hasHeavyTermsFor(action.instrument);
    }

    private void countAmongTerms(Action action, BookWeight resting) {
        Sent sent = weigh(action.instrument);
        if (!setsOffNothing(action)) {
            long charge = chargeFor(action, sent);
            charge(action, charge);
            sent.charged += charge;
            sent.quantity = quantity;
            sent.cuts = cuts;
            sent.reachesStops = reachesStops;
            addWhatMayRest(action, sent.mayRest);
        }
        if (hasHeavyTerms(action)) {
            sent.hasHeavyTerms = true;
            sinceMark.hasHeavyTerms = true;
        }
        if (action.terms().hasStop() && !book.hasStops()) {
            sent.mayRest.addAnyPrices(); // A trade with an order that was left out could trigger it.
        }
        if (resting.hasStops()) {
            weigh(action.instrument);
            sent.withdrawn += ordersWithdrawnBy(action);
        }
    }

    private void charge(Action action, long charge) {
        if (charge > 0 && !isWithinBudget()) {
            sinceMark.sharesUsed.addAndGet(SessionKey.firm(action.session), (int) Math.min(charge, LARGEST_SHARE));
        }
        sinceMark.work += charge;
    }

    /** It doesn't depend on the firms' work, so that they can't put off an operator's command. */
    boolean hasRoomForUncross() {
        return beforeMark.workOfUncrosses + sinceMark.workOfUncrosses < BUDGET_OF_UNCROSSES;
    }

    void count(Control control) {
        if (control instanceof CommandStep step) {
            count(step.control());
        } else if (control instanceof MarketControl.Uncross uncross) {
            weigh(uncross.instrument());
            long charge = Math.max(LEAST_WORK_OF_AN_UNCROSS, book.workOfAll());
            sinceMark.work += charge;
            sinceMark.workOfUncrosses += charge;
        }
    }

    private boolean setsOffNothing(Action action) {
        return !action.hasPrice() && census.weights().mostExpiredAt(action.instrument, nowMicros) == 0;
    }

    private boolean isWithinBudget() {
        return beforeMark.work + sinceMark.work < BUDGET;
    }

    /** Sums a book as it is with all that may yet come to rest there. */
    private Sent weigh(int instrument) {
        Sent sent = sinceMark.sentTo(instrument);
        book.clear();
        book.add(census.weights().of(instrument));
        sentBeforeMark = beforeMark.sentTo(instrument);
        book.add(sentBeforeMark.mayRest);
        book.add(sent.mayRest);
        return sent;
    }

    /** A round pays for a book only once, however many of its orders could take it all. */
    private long chargeFor(Action action, Sent sent) {
        quantity = sent.quantity;
        cuts = sent.cuts;
        reachesStops = sent.reachesStops;
        long expired = census.weights().mostExpiredAt(action.instrument, nowMicros);
        withdrawn = expired + Math.max(0, sentBeforeMark.withdrawn + sent.withdrawn);
        long work = expired;
        if (action.hasPrice() && !action.terms().hasStop()) {
            work += workOfTrades(action);
        }
        return Math.max(0, work - sent.charged);
    }

    private long workOfTrades(Action action) {
        // A replace says neither its order's side nor its terms.
        boolean isReplace = action.kind == ActionKind.REPLACE;
        long cutsBefore = cuts;
        if (isReplace ? book.hasCutters() : action.terms().selfTrade == SelfTradeMode.CANCEL_RESTING) {
            cuts += census.weights().mostOrdersOf(action.account, action.instrument);
        }
        boolean meets = meet(action.side, action.price, action.quantity);
        if (isReplace) {
            meets |= meet(action.side.opposite(), action.price, action.quantity);
        } else if (action.isQuote()) {
            meets |= meet(Side.SELL, action.terms().offerPrice, action.terms().offerQuantity);
        }
        if (!meets) {
            cuts = cutsBefore;
            return 0;
        }
        return book.workOf(quantity, cuts, reachesStops);
    }

    private boolean meet(Side side, long limit, long lots) {
        if (lots == 0 || !book.isMetBy(side, limit)) {
            return false;
        }
        quantity += (double) lots;
        reachesStops |= book.hasStopWithinReachOf(
                side, limit, sentBeforeMark.quantity + quantity, sentBeforeMark.cuts + cuts + withdrawn);
        return true;
    }

    private int ordersWithdrawnBy(Action action) {
        if (action.isQuote()) {
            return (restsBetweenStops(action.price, action.quantity) ? 0 : 1)
                    + (restsBetweenStops(action.terms().offerPrice, action.terms().offerQuantity) ? 0 : 1);
        }
        boolean rests = action.hasPrice() && restsBetweenStops(action.price, action.quantity);
        if (action.kind == ActionKind.NEW) {
            return rests && action.mayStayOpen() && !action.terms().hasStop() ? -1 : 0;
        }
        return rests ? 0 : 1;
    }

    private boolean restsBetweenStops(long price, long lots) {
        return lots > 0 && book.isBetweenStops(price);
    }

    private void addWhatMayRest(Action action, BookWeight weight) {
        if (action.kind == ActionKind.REPLACE) {
            supposed.stopPrice = action.terms().stopPrice;
            supposed.peak = book.hasIcebergs() ? (action.quantity - 1) / OrderTerms.MAX_PEAKS + 1 : OrderTerms.NO_PEAK;
            weight.add(Side.BUY, action.price, action.quantity, supposed);
            weight.add(Side.SELL, action.price, action.quantity, supposed);
        } else if (action.kind == ActionKind.NEW && action.mayStayOpen()) {
            if (action.quantity > 0) {
                weight.add(action.side, action.price, action.quantity, action.terms());
            }
            if (action.terms().offerQuantity > 0) {
                weight.add(Side.SELL, action.terms().offerPrice, action.terms().offerQuantity, action.terms());
            }
        }
    }
}
