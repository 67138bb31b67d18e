package halyard.book;

import static halyard.book.memory.Slab.NONE;

import halyard.book.markets.Market;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Node;
import halyard.book.records.Order;
import halyard.book.resting.RestingOrders;
import halyard.book.resting.Survey;
import halyard.orders.Action;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;

/**
 * Decides whether a fill-or-kill can fill. One that can pays for its walk with its fills. One that can't pays for nothing, so
 * after a long walk in vain that side of the book gets a {@link Survey}, which looks at each order only once.
 */
final class FillOrKill {
    /** With more orders than this in a book, its quantity totals might have wrapped around. */
    private static final long MAX_ORDERS_FOR_EXACT_TOTALS = Long.MAX_VALUE / Action.MAX_QUANTITY;

    private final RestingOrders resting;
    private final Match match;

    FillOrKill(RestingOrders resting, Match match) {
        this.match = match;
        this.resting = resting;
    }

    boolean canFill(Market market, long book, long makers, long limit, Action action) {
        if (market.isPlain()) {
            return hasEnough(book, makers, limit, action) && fillsInDryRun(makers, 0, limit, action);
        }
        long lowest = Math.max(1, market.lowestInCorridors(book));
        long highest = Math.min(Action.MAX_PRICE, market.highestInCorridors(book));
        long nearest = Ladder.rankOf(makers, action.side == Side.BUY ? lowest : highest);
        long furthest = Math.min(limit, Ladder.rankOf(makers, action.side == Side.BUY ? highest : lowest));
        return hasEnough(book, makers, furthest, action) && fillsInDryRun(makers, nearest, furthest, action);
    }

    private boolean hasEnough(long book, long makers, long limit, Action action) {
        return (Ladder.hasLevelThrough(makers, limit)
                        && Node.quantity(resting.ladders().at(Ladder.best(makers))) >= action.quantity)
                || Book.orderCount(book) > MAX_ORDERS_FOR_EXACT_TOTALS
                || resting.ladders().quantityThrough(makers, limit) >= action.quantity;
    }

    /** A level's reserves trade after all its orders, so not at all if one of those stops the match. */
    private boolean fillsInDryRun(long makers, long nearest, long furthest, Action action) {
        long needed = action.quantity;
        long reserves = 0;
        int walked = 0;
        for (int maker = resting.first(makers); needed > 0 && maker != NONE; ) {
            long at = resting.table().at(maker);
            long rank = Node.rank(resting.levelOf(at));
            boolean isOwn = Order.account(at) == action.account;
            if (rank > furthest || (isOwn ? !passesOwn(action) : rank < nearest)) {
                break;
            }
            Survey survey = ++walked == Survey.SHORT_WALK ? resting.surveys().of(at) : null;
            if (survey != null) {
                boolean fills = fillsBySurvey(survey, makers, nearest, furthest, action);
                if (!fills || Book.orderCount(resting.book(action.instrument)) <= match.maxMeetings()) {
                    return fills;
                }
            }
            if (walked > match.maxMeetings()) {
                return false;
            }
            if (!isOwn) {
                long reserve = resting.terms().reserve(at);
                needed -= Order.openQuantity(at) - reserve;
                reserves += reserve;
            }
            if (Order.next(at) == NONE) {
                needed -= reserves;
                reserves = 0;
            }
            maker = resting.behind(at);
        }
        if (needed > 0 && walked >= Survey.SHORT_WALK) {
            resting.surveys().begin(resting, resting.first(makers), walked);
        }
        return needed <= 0;
    }

    /** The walk has shown that the first order is no obstacle. */
    private boolean fillsBySurvey(Survey survey, long makers, long nearest, long furthest, Action action) {
        if (!passesOwn(action)) {
            return survey.canFill(action.account, furthest, action.quantity);
        }
        return quantityOfOthers(survey, makers, nearest - 1, action) == 0
                && Long.compareUnsigned(quantityOfOthers(survey, makers, furthest, action), action.quantity) >= 0;
    }

    /** Unsigned, and so exact for more orders than a shard holds. */
    private long quantityOfOthers(Survey survey, long makers, long limit, Action action) {
        return resting.ladders().quantityThrough(makers, limit) - survey.quantityOf(action.account, limit);
    }

    private static boolean passesOwn(Action action) {
        return action.terms().selfTrade == SelfTradeMode.CANCEL_RESTING;
    }
}
