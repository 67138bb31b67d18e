package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Action;

/**
 * Decides whether a fill-or-kill can fill. One that can pays for its walk with its fills. One that can't pays for nothing, so
 * after a long walk in vain that side of the book gets a {@link Survey}, which looks at each order only once.
 */
final class FillOrKill {
    static final int SHORT_WALK = 64;

    /** With more orders than this in a book, its quantity totals might have wrapped around. */
    private static final long MAX_ORDERS_FOR_EXACT_TOTALS = Long.MAX_VALUE / Action.MAX_QUANTITY;

    private final RestingOrders resting;

    FillOrKill(RestingOrders resting) {
        this.resting = resting;
    }

    boolean canFill(long book, long makers, long limit, Action action) {
        if (Book.orderCount(book) <= MAX_ORDERS_FOR_EXACT_TOTALS
                && resting.ladders().quantityThrough(makers, limit) < action.quantity) {
            return false;
        }
        OrderTable orders = resting.table();
        long needed = action.quantity;
        int walked = 0;
        for (int maker = resting.first(makers); maker != NONE; ) {
            long at = orders.at(maker);
            if (Order.account(at) == action.account || Node.rank(resting.levelOf(at)) > limit) {
                break;
            }
            needed -= Order.openQuantity(at);
            if (needed <= 0) {
                return true;
            }
            Survey survey = ++walked == SHORT_WALK ? resting.surveys().of(at) : null;
            if (survey != null) {
                return survey.canFill(action.account, limit, action.quantity);
            }
            maker = resting.behind(at);
        }
        if (walked >= SHORT_WALK) {
            resting.surveys().begin(resting, resting.first(makers), walked);
        }
        return false;
    }
}
