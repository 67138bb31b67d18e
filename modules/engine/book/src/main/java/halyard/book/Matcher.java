package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.ClientId;
import halyard.orders.Fill;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradedValue;

/** The matching rules. */
final class Matcher {
    private final RestingOrders resting;
    private final Rules rules;
    private final OrderTable orders;
    private final OrderIndex index;
    private final SweepPrefetcher sweeps;
    private final FillOrKill fillOrKill;
    private final Trails trails;
    private final Fill fill = new Fill();
    private final TradedValue makerValue = new TradedValue();
    private boolean describesOrders;

    Matcher(RestingOrders resting, Rules rules) {
        this.rules = rules;
        this.resting = resting;
        this.orders = resting.table();
        this.index = resting.index();
        this.trails = resting.trails();
        this.sweeps = new SweepPrefetcher(resting);
        this.fillOrKill = new FillOrKill(resting);
    }

    void describeOrders() {
        describesOrders = true;
    }

    void apply(Action action, Result result, FillListener fills) {
        long book = resting.book(action.instrument);
        result.sequence = resting.advanceSequence(action.instrument, book, 1);
        result.change = BookChange.NONE;
        result.openQuantity = 0;
        result.filledQuantity = 0;
        result.fillCount = 0;
        result.filledBefore = 0;
        result.orderPrice = 0;
        result.cancelledQuantity = 0;
        result.trail.clear(0);
        result.value.setZero();
        result.outcome =
                action.kind == ActionKind.NEW ? enter(book, action, result, fills) : amend(book, action, result, fills);
    }

    private Outcome enter(long book, Action action, Result result, FillListener fills) {
        result.orderId = result.sequence;
        result.side = action.side;
        if (action.reservation) {
            return Outcome.CANCELLED_ON_ARRIVAL;
        }
        Outcome refusal = rules.refusal(action);
        if (refusal != null) {
            return refusal;
        }
        long ladder = Book.ladder(book, action.side);
        long makers = Book.opposite(ladder);
        boolean market = action.price == Action.MARKET_PRICE;
        long limit = market ? marketLimit(makers, action.instrument) : Ladder.rankOf(makers, action.price);
        TimeInForce timeInForce = action.timeInForce;
        long open = action.quantity;
        if (Ladder.hasLevelThrough(makers, limit)) {
            if (timeInForce.isPostOnly()) {
                return Outcome.REFUSED_WOULD_CROSS;
            }
            if (startsOutsideBand(makers, action.instrument)) {
                return Outcome.REFUSED_PRICE_BAND;
            }
            if (timeInForce == TimeInForce.FOK && !fillOrKill.canFill(book, makers, limit, action)) {
                return Outcome.CANCELLED_UNFILLED;
            }
            open = trade(book, makers, limit, action.account, open, result, fills);
            if (open == 0 || Ladder.hasLevelThrough(makers, limit)) {
                return endOfTrading(open);
            }
        }
        if (market || !timeInForce.mayRest()) {
            return Outcome.CANCELLED_UNFILLED;
        }
        int order = orders.create(
                action.account,
                action.instrument,
                action.clientId,
                action.side,
                timeInForce.isPostOnly(),
                timeInForce.isForTheDay());
        long at = orders.at(order);
        int hash = index.hash(action.account, action.instrument, action.clientId);
        resting.admit(book, order, at, hash, action.session, result.sequence);
        index.add(order, at);
        result.change = BookChange.ADDED;
        if (result.fillCount > 0) {
            extendTrail(at, result.trail.latestId, result.value);
        }
        return rest(ladder, order, at, action.price, open, result);
    }

    private Outcome amend(long book, Action action, Result result, FillListener fills) {
        int order = index.find(action.account, action.instrument, action.refId);
        if (order == NONE) {
            result.orderId = 0;
            result.side = Side.BUY;
            boolean reserves = action.kind == ActionKind.CANCEL && action.reservation;
            return reserves ? Outcome.RESERVED : Outcome.REFUSED_NO_OPEN_ORDER;
        }
        long at = orders.at(order);
        Side side = Order.side(at);
        result.orderId = Order.orderId(at);
        result.side = side;
        result.filledQuantity = Order.filledQuantity(at);
        trails.read(at, result.trail);
        result.value.set(result.trail.value);
        Outcome refusal = rules.refusal(action);
        if (refusal != null) {
            result.openQuantity = Order.openQuantity(at);
            return refusal;
        }
        long ladder = Book.ladder(book, side);
        long open = openQuantityAskedFor(action, at);
        if (describesOrders && (open <= 0 || action.kind == ActionKind.REDUCE)) {
            result.orderPrice = Ladder.price(ladder, resting.levelOf(at));
            result.cancelledQuantity = open <= 0 ? Order.openQuantity(at) : 0;
        }
        if (open <= 0) {
            resting.withdraw(ladder, order, at);
            resting.discard(book, order, at);
            result.change = BookChange.REMOVED;
            return Outcome.CANCELLED;
        }
        if (action.kind == ActionKind.REDUCE
                || (action.price == Ladder.price(ladder, resting.levelOf(at)) && open <= Order.openQuantity(at))) {
            resting.resize(ladder, order, at, open, result.filledQuantity);
            extendTrail(at, action.clientId, result.value);
            result.change = BookChange.RESIZED;
            result.openQuantity = open;
            return Outcome.RESTED;
        }
        return move(book, order, action, open, result, fills);
    }

    private static long openQuantityAskedFor(Action action, long at) {
        if (action.kind == ActionKind.CANCEL) {
            return 0;
        }
        return action.kind == ActionKind.REDUCE
                ? Order.openQuantity(at) - action.quantity
                : action.quantity - Order.filledQuantity(at);
    }

    private Outcome move(long book, int order, Action action, long quantity, Result result, FillListener fills) {
        long at = orders.at(order);
        long ladder = Book.ladder(book, result.side);
        long makers = Book.opposite(ladder);
        long limit = Ladder.rankOf(makers, action.price);
        boolean crosses = Ladder.hasLevelThrough(makers, limit);
        if (crosses && (Order.has(at, Order.POST_ONLY) || startsOutsideBand(makers, action.instrument))) {
            result.openQuantity = Order.openQuantity(at);
            return Order.has(at, Order.POST_ONLY) ? Outcome.REFUSED_WOULD_CROSS : Outcome.REFUSED_PRICE_BAND;
        }
        resting.withdraw(ladder, order, at);
        result.orderSession = Order.session(at);
        long open = crosses ? trade(book, makers, limit, action.account, quantity, result, fills) : quantity;
        if (open == 0 || Ladder.hasLevelThrough(makers, limit)) {
            resting.discard(book, order, at);
            result.change = BookChange.REMOVED;
            return endOfTrading(open);
        }
        extendTrail(at, action.clientId, result.value);
        result.change = BookChange.MOVED;
        return rest(ladder, order, at, action.price, open, result);
    }

    /** The band's far end. A limit order needs none, since its own price is in the band. */
    private long marketLimit(long makers, int instrument) {
        Setting.Limits band = rules.tradeBand(instrument);
        return band == null
                ? Ladder.WORST_RANK
                : Math.max(Ladder.rankOf(makers, band.minPrice()), Ladder.rankOf(makers, band.maxPrice()));
    }

    /** Whether the best order is beyond the band's near end, as one that is older than the band can be. */
    private boolean startsOutsideBand(long makers, int instrument) {
        Setting.Limits band = rules.tradeBand(instrument);
        return band != null
                && Ladder.hasLevelThrough(
                        makers,
                        Math.min(Ladder.rankOf(makers, band.minPrice()), Ladder.rankOf(makers, band.maxPrice())) - 1);
    }

    /** Trades until the quantity, the limit or one of the account's own orders is reached. Returns what is left. */
    private long trade(
            long book, long makers, long limit, int account, long quantity, Result result, FillListener fills) {
        long left = quantity;
        int prefetchedFills = SweepPrefetcher.FIRST_FILLS;
        while (left > 0 && Ladder.hasLevelThrough(makers, limit)) {
            if (result.fillCount == prefetchedFills) {
                prefetchedFills += sweeps.prefetch(makers, limit, left, result.fillCount);
            }
            int maker = resting.first(makers);
            long at = orders.at(maker);
            if (Order.account(at) == account) {
                break;
            }
            long traded = Math.min(left, Order.openQuantity(at));
            fillMaker(book, makers, maker, at, traded);
            left -= traded;
            result.filledQuantity += traded;
            result.value.add(fill.price, traded);
            result.trail.exists = trails.areKept();
            result.fillCount++;
            fills.onFill(fill);
        }
        result.filledBefore = left == quantity ? 0 : result.filledQuantity - (quantity - left);
        return left;
    }

    private void fillMaker(long book, long makers, int maker, long at, long quantity) {
        fill.price = Ladder.price(makers, resting.levelOf(at));
        fill.quantity = quantity;
        fill.makerOrderId = Order.orderId(at);
        fill.makerAccount = Order.account(at);
        fill.makerSession = Order.session(at);
        orders.readId(at, fill.makerId);
        fill.makerOpenQuantity = Order.openQuantity(at) - quantity;
        fill.makerFilledQuantity = Order.filledQuantity(at) + quantity;
        trails.read(at, fill.makerTrail);
        if (fill.makerOpenQuantity > 0) {
            resting.resize(makers, maker, at, fill.makerOpenQuantity, fill.makerFilledQuantity);
            makerValue.set(fill.makerTrail.value);
            makerValue.add(fill.price, quantity);
            extendTrail(at, fill.makerTrail.latestId, makerValue);
        } else {
            resting.withdraw(makers, maker, at);
            resting.discard(book, maker, at);
        }
    }

    private void extendTrail(long at, ClientId latestId, TradedValue value) {
        if (trails.areKept()) {
            trails.write(at, latestId, value);
        }
    }

    private Outcome rest(long ladder, int order, long at, long price, long open, Result result) {
        long level = resting.place(ladder, at, price, result.sequence, open, result.filledQuantity);
        resting.enqueue(level, order, at);
        result.openQuantity = open;
        return Outcome.RESTED;
    }

    /** An order that still crosses with quantity left can only have met one of its own account. */
    private static Outcome endOfTrading(long open) {
        return open == 0 ? Outcome.TRADED : Outcome.CANCELLED_SELF_TRADE;
    }
}
