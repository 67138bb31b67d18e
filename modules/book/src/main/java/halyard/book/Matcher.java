package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.Fill;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Rules;
import halyard.orders.Side;
import halyard.orders.TimeInForce;

/** The matching rules. */
final class Matcher {
    /** With more orders than this in a book, its quantity totals might have wrapped around. */
    private static final long MAX_ORDERS_FOR_EXACT_TOTALS = Long.MAX_VALUE / Action.MAX_QUANTITY;

    private final RestingOrders resting;
    private final Rules rules;
    private final OrderTable orders;
    private final OpenOrder terms = new OpenOrder();
    private final Fill fill = new Fill();

    Matcher(RestingOrders resting, Rules rules) {
        this.rules = rules;
        this.resting = resting;
        this.orders = resting.table();
    }

    void apply(Action action, Result result, FillListener fills) {
        Book book = resting.book(action.instrument);
        resting.advanceSequence(book, 1);
        result.sequence = book.sequence;
        result.change = BookChange.NONE;
        result.openQuantity = 0;
        result.filledQuantity = 0;
        result.fillCount = 0;
        result.filledBefore = 0;
        result.outcome =
                action.kind == ActionKind.NEW ? enter(book, action, result, fills) : amend(book, action, result, fills);
    }

    private Outcome enter(Book book, Action action, Result result, FillListener fills) {
        result.orderId = result.sequence;
        result.side = action.side;
        if (action.reservation) {
            return Outcome.CANCELLED_ON_ARRIVAL;
        }
        Outcome refusal = rules.refusal(action);
        if (refusal != null) {
            return refusal;
        }
        Ladder makers = book.ladder(action.side.opposite());
        boolean market = action.price == Action.MARKET_PRICE;
        long limit = market ? Ladder.WORST_RANK : makers.rankOf(action.price);
        TimeInForce timeInForce = action.timeInForce;
        long open = action.quantity;
        if (makers.hasLevelThrough(limit)) {
            if (timeInForce == TimeInForce.POST) {
                return Outcome.REFUSED_WOULD_CROSS;
            }
            if (timeInForce == TimeInForce.FOK && !canFill(book, makers, limit, action)) {
                return Outcome.CANCELLED_UNFILLED;
            }
            open = trade(book, makers, limit, action.account, open, result, fills);
            if (open == 0 || makers.hasLevelThrough(limit)) {
                return endOfTrading(open);
            }
        }
        if (market || timeInForce == TimeInForce.IOC || timeInForce == TimeInForce.FOK) {
            return Outcome.CANCELLED_UNFILLED;
        }
        result.change = BookChange.ADDED;
        return rest(book.ladder(action.side), create(book, action), action.price, open, result);
    }

    private Outcome amend(Book book, Action action, Result result, FillListener fills) {
        int order = resting.index().find(action.account, action.instrument, action.refId);
        if (order == NONE) {
            result.orderId = 0;
            result.side = Side.BUY;
            boolean reserves = action.kind == ActionKind.CANCEL && action.reservation;
            return reserves ? Outcome.RESERVED : Outcome.REFUSED_NO_OPEN_ORDER;
        }
        result.orderId = orders.orderId(order);
        result.side = orders.side(order);
        result.filledQuantity = orders.filledQuantity(order);
        Outcome refusal = rules.refusal(action);
        if (refusal != null) {
            result.openQuantity = orders.openQuantity(order);
            return refusal;
        }
        Ladder ladder = book.ladder(result.side);
        long open = openQuantityAskedFor(action, order);
        if (open <= 0) {
            resting.withdraw(ladder, order);
            resting.discard(book, order);
            result.change = BookChange.REMOVED;
            return Outcome.CANCELLED;
        }
        if (action.kind == ActionKind.REDUCE
                || (action.price == ladder.price(orders.level(order)) && open <= orders.openQuantity(order))) {
            resting.resize(ladder, order, open, result.filledQuantity);
            result.change = BookChange.RESIZED;
            result.openQuantity = open;
            return Outcome.RESTED;
        }
        return move(book, order, action, open, result, fills);
    }

    private long openQuantityAskedFor(Action action, int order) {
        if (action.kind == ActionKind.CANCEL) {
            return 0;
        }
        return action.kind == ActionKind.REDUCE
                ? orders.openQuantity(order) - action.quantity
                : action.quantity - orders.filledQuantity(order);
    }

    private Outcome move(Book book, int order, Action action, long quantity, Result result, FillListener fills) {
        Ladder ladder = book.ladder(result.side);
        Ladder makers = book.ladder(result.side.opposite());
        long limit = makers.rankOf(action.price);
        if (orders.isPostOnly(order) && makers.hasLevelThrough(limit)) {
            result.openQuantity = orders.openQuantity(order);
            return Outcome.REFUSED_WOULD_CROSS;
        }
        resting.withdraw(ladder, order);
        long open = trade(book, makers, limit, action.account, quantity, result, fills);
        if (open == 0 || makers.hasLevelThrough(limit)) {
            resting.discard(book, order);
            result.change = BookChange.REMOVED;
            return endOfTrading(open);
        }
        result.change = BookChange.MOVED;
        return rest(ladder, order, action.price, open, result);
    }

    /** Trades until the quantity, the limit or one of the account's own orders is reached. Returns what is left. */
    private long trade(
            Book book, Ladder makers, long limit, int account, long quantity, Result result, FillListener fills) {
        long left = quantity;
        while (left > 0 && makers.hasLevelThrough(limit)) {
            int maker = makers.head(makers.best());
            if (orders.account(maker) == account) {
                break;
            }
            long traded = Math.min(left, orders.openQuantity(maker));
            fillMaker(book, makers, maker, traded);
            left -= traded;
            result.filledQuantity += traded;
            result.fillCount++;
            fills.onFill(fill);
        }
        result.filledBefore = left == quantity ? 0 : result.filledQuantity - (quantity - left);
        return left;
    }

    private void fillMaker(Book book, Ladder makers, int maker, long quantity) {
        fill.price = makers.price(orders.level(maker));
        fill.quantity = quantity;
        fill.makerOrderId = orders.orderId(maker);
        fill.makerAccount = orders.account(maker);
        fill.makerSession = orders.session(maker);
        orders.readId(maker, fill.makerId);
        fill.makerOpenQuantity = orders.openQuantity(maker) - quantity;
        fill.makerFilledQuantity = orders.filledQuantity(maker) + quantity;
        if (fill.makerOpenQuantity > 0) {
            resting.resize(makers, maker, fill.makerOpenQuantity, fill.makerFilledQuantity);
        } else {
            resting.withdraw(makers, maker);
            resting.discard(book, maker);
        }
    }

    private boolean canFill(Book book, Ladder makers, long limit, Action action) {
        if (book.orderCount <= MAX_ORDERS_FOR_EXACT_TOTALS && makers.quantityThrough(limit) < action.quantity) {
            return false;
        }
        long needed = action.quantity;
        int maker = resting.first(makers);
        while (maker != NONE && orders.account(maker) != action.account && makers.rank(orders.level(maker)) <= limit) {
            needed -= orders.openQuantity(maker);
            if (needed <= 0) {
                return true;
            }
            maker = resting.behind(makers, maker);
        }
        return false;
    }

    private int create(Book book, Action action) {
        terms.instrument = action.instrument;
        terms.account = action.account;
        terms.session = action.session;
        terms.clientId.set(action.clientId);
        terms.orderId = book.sequence;
        terms.side = action.side;
        terms.postOnly = action.timeInForce == TimeInForce.POST;
        int order = resting.create(book, terms);
        resting.index().add(order);
        return order;
    }

    private Outcome rest(Ladder ladder, int order, long price, long open, Result result) {
        resting.place(ladder, order, price, result.sequence, open, result.filledQuantity);
        resting.enqueue(ladder, order);
        result.openQuantity = open;
        return Outcome.RESTED;
    }

    /** An order that still crosses with quantity left can only have met one of its own account. */
    private static Outcome endOfTrading(long open) {
        return open == 0 ? Outcome.TRADED : Outcome.CANCELLED_SELF_TRADE;
    }
}
