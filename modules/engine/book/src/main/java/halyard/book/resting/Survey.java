package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * Knows, for the front of one side of a book, where each account's first order is and how much is ahead of it. It reaches
 * only as far back as a fill-or-kill has asked. It affects no result, so replicas need not agree on it.
 */
public final class Survey {
    /** A fill-or-kill that looks at fewer orders needs none. */
    public static final int SHORT_WALK = 64;

    /** It ends once it has followed this many changes for each of its orders unasked: by then a new one is cheaper. */
    public static final int IDLE_CHANGES_AN_ORDER = 16;

    private final RestingOrders resting;
    private final OrderTable orders;
    private final Stretches stretches;
    private final Stretches shown;
    private final FirstOrders firstOrders;
    /** Only of accounts that were asked about, and had too many orders to add up each time. */
    private final Int2ObjectHashMap<RankTotals> totalsByAccount = new Int2ObjectHashMap<>();
    /** The first order that it doesn't cover, if any. */
    private int frontier;

    private int covered;
    private long changesLeft;

    Survey(RestingOrders resting, HeapLinks links, int first, int walked) {
        this.resting = resting;
        orders = resting.table();
        stretches = new Stretches(resting, Order::openQuantity);
        shown = new Stretches(resting, this::shownOf);
        firstOrders = new FirstOrders(resting, links);
        frontier = first;
        changesLeft = (long) IDLE_CHANGES_AN_ORDER * walked;
    }

    public boolean canFill(int account, long limit, long quantity) {
        while (frontier != NONE
                && resting.rankOf(frontier) <= limit
                && shown.quantity() < quantity
                && firstOrders.of(account) == NONE) {
            extend();
        }
        changesLeft = Math.max(changesLeft, (long) IDLE_CHANGES_AN_ORDER * covered);
        int own = firstOrders.of(account);
        if (own == NONE || resting.rankOf(own) > limit) {
            return stretches.quantityAhead(limit, Long.MAX_VALUE) >= quantity;
        }
        // In the level of its own order, the reserves lie behind that.
        long rank = resting.rankOf(own);
        long inLevel = shown.quantityAhead(rank, Order.priority(orders.at(own))) - shown.quantityAhead(rank, 0);
        return stretches.quantityAhead(rank, 0) + inLevel >= quantity;
    }

    /** What an account has open up to a rank, unsigned. */
    public long quantityOf(int account, long limit) {
        while (frontier != NONE && resting.rankOf(frontier) <= limit) {
            extend();
        }
        changesLeft = Math.max(changesLeft, (long) IDLE_CHANGES_AN_ORDER * covered);
        RankTotals totals = totalsByAccount.get(account);
        if (totals == null) {
            totals = new RankTotals();
            IntArrayList own = firstOrders.allOf(account);
            for (int i = 0; i < own.size(); i++) {
                totals.add(resting.rankOf(own.getInt(i)), Order.openQuantity(orders.at(own.getInt(i))));
            }
            if (own.size() >= SHORT_WALK) {
                totalsByAccount.put(account, totals);
            }
        }
        return totals.through(limit);
    }

    boolean isWorthAnotherChange() {
        return changesLeft-- > 0;
    }

    void afterEnqueue(int order) {
        if (covers(order)) {
            covered++;
            stretches.add(order);
            shown.add(order);
            changeTotals(order, Order.openQuantity(orders.at(order)));
            firstOrders.add(order);
        }
    }

    void beforeResize(int order, long open, long reserve) {
        if (covers(order)) {
            long at = orders.at(order);
            stretches.resize(order, open - Order.openQuantity(at));
            shown.resize(order, open - reserve - shownOf(at));
            changeTotals(order, open - Order.openQuantity(at));
        }
    }

    void beforeWithdrawal(int order) {
        if (order == frontier) {
            frontier = resting.behind(orders.at(order));
        } else if (covers(order)) {
            covered--;
            stretches.remove(order);
            shown.remove(order);
            changeTotals(order, -Order.openQuantity(orders.at(order)));
            firstOrders.remove(order);
        }
    }

    private boolean covers(int order) {
        return frontier == NONE || resting.isAhead(order, frontier);
    }

    private long shownOf(long at) {
        return Order.openQuantity(at) - resting.terms().reserve(at);
    }

    private void changeTotals(int order, long change) {
        int account = Order.account(orders.at(order));
        RankTotals totals = totalsByAccount.get(account);
        if (totals != null) {
            totals.add(resting.rankOf(order), change);
            if (totals.isEmpty()) {
                totalsByAccount.remove(account);
            }
        }
    }

    /** Moves the frontier by one stretch. */
    private void extend() {
        int first = frontier;
        int count = 0;
        long sum = 0;
        long shownSum = 0;
        for (; count < Stretches.USUAL_ORDERS && frontier != NONE; count++) {
            long at = orders.at(frontier);
            sum += Order.openQuantity(at);
            shownSum += shownOf(at);
            firstOrders.add(frontier);
            changeTotals(frontier, Order.openQuantity(at));
            frontier = resting.behind(at);
        }
        covered += count;
        stretches.append(first, count, sum);
        shown.append(first, count, shownSum);
    }
}
