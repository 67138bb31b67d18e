package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.markets.Market;
import halyard.book.markets.TermsTable;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Order;
import halyard.book.records.OrderIndex;
import halyard.book.records.OrderTable;
import halyard.book.records.Peaks;
import halyard.book.records.Trails;
import halyard.book.resting.RestingOrders;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.FeatureLevel;
import halyard.orders.OrderDetails;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.TimeInForce;
import org.jspecify.annotations.Nullable;

/** What a new, cancel, reduce, replace or trigger does to its own order. */
final class Matcher {
    private final RestingOrders resting;
    private final Rules rules;
    private final OrderTable orders;
    private final OrderIndex index;
    private final TermsTable terms;
    private final Trails trails;
    private final FillOrKill fillOrKill;
    private final Refusals refusals;
    private final Steps steps;
    private final Match match;

    SweptOrders disconnected = SweptOrders.NONE;

    Matcher(RestingOrders resting, Rules rules, Refusals refusals, Steps steps, Match match) {
        this.rules = rules;
        this.resting = resting;
        this.refusals = refusals;
        this.steps = steps;
        this.match = match;
        orders = resting.table();
        index = resting.index();
        terms = resting.terms();
        trails = resting.trails();
        fillOrKill = new FillOrKill(resting, match);
    }

    void apply(Market market, long book, Action action, Result result) {
        steps.begin(action.instrument, book, result);
        result.outcome = action.kind == ActionKind.NEW
                ? enter(market, book, action, result)
                : amend(market, book, action, result);
    }

    /** A stop that has left its queue is an incoming order. Where the band would refuse one, it is cancelled. */
    Outcome trigger(Market market, long book, int order, Action action, Result result) {
        long at = orders.at(order);
        terms.setStop(at, OrderTerms.NO_STOP, 0);
        result.details.terms.stopPrice = OrderTerms.NO_STOP;
        long makers = Book.opposite(Book.ladder(book, result.side));
        boolean limitIsOutsideBand =
                action.price != Action.MARKET_PRICE && !rules.allowsTradeAt(action.instrument, action.price);
        if (limitIsOutsideBand
                || (meets(market, makers, limitRank(makers, action), result)
                        && startsOutsideBand(makers, action.instrument))) {
            steps.discard(book, order, at, result);
            return Outcome.CANCELLED_UNFILLED;
        }
        return comeIn(market, book, order, action, Order.openQuantity(at), result);
    }

    static void describeNew(Action action, Result result) {
        result.orderId = result.sequence;
        result.side = action.side;
        if (action.hasTerms()) {
            result.details.exists = true;
            result.details.terms.set(action.terms());
            result.details.price = action.price;
        }
    }

    /** Whether an order of this rank is beyond the band's near end, as one that is older than the band can be. */
    boolean isBeforeBand(long makers, long rank, int instrument) {
        Setting.Limits band = rules.tradeBand(instrument);
        return band != null
                && rank < Math.min(Ladder.rankOf(makers, band.minPrice()), Ladder.rankOf(makers, band.maxPrice()));
    }

    /**
     * Brings in an order that nothing refuses, at the action's price and with the terms in the result's details.
     *
     * @param withdrawn its record, or none for a new order
     */
    Outcome comeIn(Market market, long book, int withdrawn, Action action, long quantity, Result result) {
        long makers = Book.opposite(Book.ladder(book, result.side));
        long limit = limitRank(makers, action);
        match.open = quantity;
        match.reserve = market.isPlain() ? 0 : Peaks.firstReserve(quantity, result.details.terms.peak);
        Outcome ending =
                meets(market, makers, limit, result) ? match.run(market, book, makers, limit, action, result) : null;
        boolean mayWait = action.price != Action.MARKET_PRICE
                || market.isInCall()
                || match.interrupts
                || result.details.terms.hasStop();
        if (ending == null && mayWait && (withdrawn != NONE || action.mayStayOpen())) {
            boolean wasShown = withdrawn != NONE && Steps.wasShown(result);
            return rest(
                    market,
                    book,
                    withdrawn != NONE ? withdrawn : create(book, action, result),
                    action,
                    wasShown,
                    result);
        }
        if (withdrawn != NONE) {
            steps.discard(book, withdrawn, orders.at(withdrawn), result);
        }
        if (ending != Outcome.TRADED) {
            match.describeIfDecremented(action, result);
        }
        return ending != null ? ending : Outcome.CANCELLED_UNFILLED;
    }

    private Outcome enter(Market market, long book, Action action, Result result) {
        describeNew(action, result);
        if (action.reservation) {
            return Outcome.CANCELLED_ON_ARRIVAL;
        }
        Outcome refusal = refusals.ofNew(market, book, action);
        long makers = Book.opposite(Book.ladder(book, action.side));
        long limit = limitRank(makers, action);
        if (meets(market, makers, limit, result)) {
            refusal = Refusals.firstOf(refusal, refusalOnMeeting(makers, action, action.timeInForce.isPostOnly()));
            if (refusal == null
                    && action.timeInForce == TimeInForce.FOK
                    && !fillOrKill.canFill(market, book, makers, limit, action)) {
                return Outcome.CANCELLED_UNFILLED;
            }
        }
        return refusal != null ? refusal : comeIn(market, book, NONE, action, action.quantity, result);
    }

    private Outcome amend(Market market, long book, Action action, Result result) {
        int order = index.find(action.account, action.instrument, action.refId);
        if (order == NONE) {
            boolean reserves = action.kind == ActionKind.CANCEL && action.reservation;
            return reserves ? Outcome.RESERVED : Outcome.REFUSED_NO_OPEN_ORDER;
        }
        long at = orders.at(order);
        steps.describe(at, result);
        Outcome refusal = refusals.ofAmendment(market, book, action, at);
        long open = openQuantityAskedFor(action, at);
        if (open > 0 && action.kind == ActionKind.REPLACE && !keepsPriority(book, at, action.price, open)) {
            return move(market, book, order, action, refusal, result);
        }
        if (refusal != null) {
            result.openQuantity = Order.openQuantity(at);
            return refusal;
        }
        if (open <= 0) {
            steps.remove(book, order, at, result);
            return Outcome.CANCELLED;
        }
        if (steps.describesOrders && action.kind == ActionKind.REDUCE) {
            result.orderPrice = resting.limitOf(resting.ladderOf(book, at), at);
        }
        tieIfAsked(action, book, order);
        return shrink(book, order, action, open, result);
    }

    /** For an amendment that nothing refuses. A disconnect that is under way has judged the order already. */
    private void tieIfAsked(Action action, long book, int order) {
        if (action.ties && !disconnected.includes(orders.at(order))) {
            takeTieOf(action, book, order);
        }
    }

    /** An action has no say in another session's cancel-on-disconnect. */
    void takeTieOf(Action action, long book, int order) {
        long at = orders.at(order);
        if (Order.session(at) == action.session && Order.has(at, Order.UNTIED) != unties(action)) {
            resting.setUntied(resting.ladderOf(book, at), order, at, unties(action));
        }
    }

    private boolean unties(Action action) {
        return !action.ties && rules.featureLevel() >= FeatureLevel.SEEN_GUARDS;
    }

    /** A replace always makes a parked stop the youngest. */
    boolean keepsPriority(long book, long at, long price, long open) {
        return !terms.isParked(at)
                && price == resting.limitOf(resting.ladderOf(book, at), at)
                && open <= Order.openQuantity(at);
    }

    /** Something must stay open. */
    Outcome shrink(long book, int order, Action action, long open, Result result) {
        long at = orders.at(order);
        result.details.reserve = Peaks.reserveAfterLoss(result.details.reserve, Order.openQuantity(at) - open);
        resting.resize(resting.ladderOf(book, at), order, at, open, result.filledQuantity, result.details.reserve);
        trails.extend(at, action.clientId, result.value);
        result.change = Steps.wasShown(result) ? BookChange.RESIZED : BookChange.NONE;
        result.openQuantity = open;
        return terms.isParked(at) ? Outcome.PARKED : Outcome.RESTED;
    }

    private static long openQuantityAskedFor(Action action, long at) {
        if (action.kind == ActionKind.CANCEL) {
            return 0;
        }
        return action.kind == ActionKind.REDUCE
                ? Order.openQuantity(at) - action.quantity
                : action.quantity - Order.filledQuantity(at);
    }

    private Outcome move(
            Market market, long book, int order, Action action, @Nullable Outcome bySettings, Result result) {
        long at = orders.at(order);
        long makers = Book.opposite(Book.ladder(book, result.side));
        // A replace that names a stop price meets no order.
        Outcome refusal = !action.hasTerms() && meets(market, makers, limitRank(makers, action), result)
                ? Refusals.firstOf(bySettings, refusalOnMeeting(makers, action, Order.has(at, Order.POST_ONLY)))
                : bySettings;
        if (refusal != null) {
            result.openQuantity = Order.openQuantity(at);
            return refusal;
        }
        tieIfAsked(action, book, order);
        resting.withdraw(resting.ladderOf(book, at), order, at);
        result.orderSession = Order.session(at);
        if (result.details.exists) {
            OrderTerms after = result.details.terms;
            after.stopPrice = action.hasTerms() ? action.terms().stopPrice : after.stopPrice;
            result.details.price = action.price;
            terms.setStop(at, after.stopPrice, action.price);
        }
        return comeIn(market, book, order, action, openQuantityAskedFor(action, at), result);
    }

    /** A market order's is the band's far end. A limit order needs no such bound, since its own price is in the band. */
    private long limitRank(long makers, Action action) {
        if (action.price != Action.MARKET_PRICE) {
            return Ladder.rankOf(makers, action.price);
        }
        Setting.Limits band = rules.tradeBand(action.instrument);
        return band == null
                ? Ladder.WORST_RANK
                : Math.max(Ladder.rankOf(makers, band.minPrice()), Ladder.rankOf(makers, band.maxPrice()));
    }

    private static boolean meets(Market market, long makers, long limit, Result result) {
        return Ladder.hasLevelThrough(makers, limit) && !market.isInCall() && !result.details.terms.hasStop();
    }

    private @Nullable Outcome refusalOnMeeting(long makers, Action action, boolean postOnly) {
        if (postOnly) {
            return Outcome.REFUSED_WOULD_CROSS;
        }
        return startsOutsideBand(makers, action.instrument) ? Outcome.REFUSED_PRICE_BAND : null;
    }

    private boolean startsOutsideBand(long makers, int instrument) {
        return isBeforeBand(makers, Ladder.bestRank(makers), instrument);
    }

    private int create(long book, Action action, Result result) {
        TimeInForce timeInForce = action.timeInForce;
        int order = orders.create(
                action.account,
                action.instrument,
                action.clientId,
                action.side,
                timeInForce.isPostOnly(),
                timeInForce.isForTheDay());
        long at = orders.at(order);
        Order.setUntied(at, unties(action));
        resting.admit(book, order, at, action.session, result.sequence);

        if (action.hasTerms()) {
            resting.giveTerms(order, at, action.terms(), action.price);
        }
        index.add(order, at);
        return order;
    }

    /** Queues what the match has left of an order. */
    private Outcome rest(Market market, long book, int order, Action action, boolean wasShown, Result result) {
        long at = orders.at(order);
        boolean isAmended = action.hasRef() && !action.isByVenue();
        if (isAmended || result.fillCount > 0) {
            trails.extend(at, isAmended ? action.clientId : result.trail.latestId, result.value);
        }
        boolean isParked = terms.isParked(at);
        long ladder = resting.ladderOf(book, at);
        long price = isParked ? terms.stopPrice(at) : Ladder.filingPrice(ladder, action.price);
        long priority = isParked ? result.sequence : market.takePriority(result.sequence);
        result.openQuantity = match.open;
        result.change = wasShown ? BookChange.MOVED : BookChange.ADDED;
        if (!market.isPlain() && (result.details.exists || priority != result.sequence)) {
            completeDetails(order, action.price, priority, result);
        }
        resting.enqueue(
                resting.place(ladder, at, price, priority, match.open, result.filledQuantity, match.reserve),
                order,
                at);
        return isParked ? Outcome.PARKED : Outcome.RESTED;
    }

    /** An order with no limit stays in the book only for the auction. */
    private void completeDetails(int order, long price, long priority, Result result) {
        long at = orders.at(order);
        OrderDetails details = result.details;
        if (!details.exists && result.change == BookChange.MOVED) {
            details.shownBefore = Order.openQuantity(at);
        }
        details.exists = true;
        details.price = price;
        details.priority = priority;
        details.reserve = match.reserve;
        if (price == Action.MARKET_PRICE && !details.terms.hasStop()) {
            terms.setAuctionOnly(order, at);
            details.terms.auctionOnly = true;
        }
        if (details.shownOf(match.open) == 0) {
            result.change = BookChange.NONE;
        }
    }
}
