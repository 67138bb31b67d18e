package halyard.book;

import static halyard.book.Slab.NONE;

/**
 * Knows, for the front of one side of a book, where each account's first order is and how much is ahead of it. It reaches
 * only as far back as a fill-or-kill has asked. It affects no result, so replicas need not agree on it.
 */
final class Survey {
    /** It ends once it has followed this many changes for each of its orders unasked: by then a new one is cheaper. */
    static final int IDLE_CHANGES_AN_ORDER = 16;

    private final RestingOrders resting;
    private final OrderTable orders;
    private final Stretches stretches;
    private final FirstOrders firstOrders;
    /** The first order that it doesn't cover, if any. */
    private int frontier;

    private int covered;
    private long changesLeft;

    Survey(RestingOrders resting, HeapLinks links, int first, int walked) {
        this.resting = resting;
        orders = resting.table();
        stretches = new Stretches(resting);
        firstOrders = new FirstOrders(resting, links);
        frontier = first;
        changesLeft = (long) IDLE_CHANGES_AN_ORDER * walked;
    }

    boolean canFill(int account, long limit, long quantity) {
        if (firstOrders.of(account) == NONE) {
            extend(account, limit, quantity);
        }
        changesLeft = Math.max(changesLeft, (long) IDLE_CHANGES_AN_ORDER * covered);
        int own = firstOrders.of(account);
        long available = own != NONE && resting.rankOf(own) <= limit
                ? stretches.quantityAhead(resting.rankOf(own), Order.priority(orders.at(own)))
                : stretches.quantityAhead(limit, Long.MAX_VALUE);
        return available >= quantity;
    }

    boolean isWorthAnotherChange() {
        return changesLeft-- > 0;
    }

    void afterEnqueue(int order) {
        if (covers(order)) {
            covered++;
            stretches.add(order);
            firstOrders.add(order);
        }
    }

    void beforeResize(int order, long change) {
        if (covers(order)) {
            stretches.resize(order, change);
        }
    }

    void beforeWithdrawal(int order) {
        if (order == frontier) {
            frontier = resting.behind(orders.at(order));
        } else if (covers(order)) {
            covered--;
            stretches.remove(order);
            firstOrders.remove(order);
        }
    }

    private boolean covers(int order) {
        return frontier == NONE || resting.isAhead(order, frontier);
    }

    /** Moves the frontier past the account's first order, the limit or the quantity, whichever comes first. */
    private void extend(int account, long limit, long quantity) {
        while (frontier != NONE
                && resting.rankOf(frontier) <= limit
                && stretches.quantity() < quantity
                && firstOrders.of(account) == NONE) {
            int first = frontier;
            int count = 0;
            long sum = 0;
            for (; count < Stretches.USUAL_ORDERS && frontier != NONE; count++) {
                long at = orders.at(frontier);
                sum += Order.openQuantity(at);
                firstOrders.add(frontier);
                frontier = resting.behind(at);
            }
            covered += count;
            stretches.append(first, count, sum);
        }
    }
}
