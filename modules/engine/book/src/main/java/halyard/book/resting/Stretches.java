package halyard.book.resting;

import static halyard.book.memory.Slab.NONE;

import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The orders of a {@link Survey}, cut into short stretches of neighbours, in a treap that sums a quantity of each. */
final class Stretches {
    static final int USUAL_ORDERS = 32;

    private static final int MAX_ORDERS = 2 * USUAL_ORDERS;
    private static final int MIN_ORDERS = USUAL_ORDERS / 2;
    /** Totals stop here, far above any order's quantity, so they never overflow. */
    private static final long PLENTY = Long.MAX_VALUE / 4;

    private static final class Stretch {
        /** Random, so that no client can make the tree deep. */
        final int weight = ThreadLocalRandom.current().nextInt();

        int first;
        long rank;
        long priority;
        int count;
        long quantity;
        long total;

        @Nullable
        Stretch left;

        @Nullable
        Stretch right;

        boolean startsAhead(long otherRank, long otherPriority) {
            return RestingOrders.isAhead(rank, priority, otherRank, otherPriority);
        }

        Stretch summed() {
            total = Math.min(PLENTY, total(left) + quantity + total(right));
            return this;
        }
    }

    private final RestingOrders resting;
    private final OrderTable orders;
    private final LongUnaryOperator measure;
    private @Nullable Stretch root;

    /** @param measure gives the quantity of the order at a place */
    Stretches(RestingOrders resting, LongUnaryOperator measure) {
        this.measure = measure;
        this.resting = resting;
        orders = resting.table();
    }

    long quantity() {
        return total(root);
    }

    long quantityAhead(long rank, long priority) {
        long sum = 0;
        Stretch last = null;
        for (Stretch node = root; node != null; ) {
            if (node.startsAhead(rank, priority)) {
                sum = Math.min(PLENTY, sum + (last == null ? 0 : last.quantity) + total(node.left));
                last = node;
                node = node.right;
            } else {
                node = node.left;
            }
        }
        int order = last == null ? NONE : last.first;
        for (int left = last == null ? 0 : last.count; left > 0; left--) {
            long at = orders.at(order);
            if (!RestingOrders.isAhead(resting.rankOf(order), Order.priority(at), rank, priority)) {
                break;
            }
            sum += measure.applyAsLong(at);
            order = resting.behind(at);
        }
        return sum;
    }

    /** Adds neighbours that are behind all the others. */
    void append(int first, int count, long quantity) {
        root = join(root, stretch(first, count, quantity));
    }

    /** The order must be in its queue. */
    void add(int order) {
        long quantity = measure.applyAsLong(orders.at(order));
        if (root == null) {
            append(order, 1, quantity);
            return;
        }
        Stretch stretch = holderOf(order);
        if (resting.isAhead(order, stretch.first)) {
            startAt(stretch, order);
        }
        change(stretch, 1, quantity);
        if (stretch.count > MAX_ORDERS) {
            split(stretch);
        }
    }

    void resize(int order, long change) {
        change(holderOf(order), 0, change);
    }

    /** The order must still be in its queue. */
    void remove(int order) {
        Stretch stretch = holderOf(order);
        Stretch before = stretch.count > MIN_ORDERS ? null : lastAhead(stretch.rank, stretch.priority);
        if (before != null) {
            root = without(root, stretch);
            change(before, stretch.count, stretch.quantity);
            if (before.count > MAX_ORDERS) {
                split(before);
            }
            stretch = holderOf(order);
        }
        long at = orders.at(order);
        if (stretch.count == 1) {
            root = without(root, stretch);
            return;
        }
        if (order == stretch.first) {
            startAt(stretch, resting.behind(at));
        }
        change(stretch, -1, -measure.applyAsLong(at));
    }

    /** An order ahead of every stretch belongs to the first. */
    private Stretch holderOf(int order) {
        Stretch holder = lastAhead(resting.rankOf(order), Order.priority(orders.at(order)) + 1);
        if (holder == null) {
            holder = Objects.requireNonNull(root);
            while (holder.left != null) {
                holder = holder.left;
            }
        }
        return holder;
    }

    private @Nullable Stretch lastAhead(long rank, long priority) {
        Stretch last = null;
        for (Stretch node = root; node != null; ) {
            boolean ahead = node.startsAhead(rank, priority);
            last = ahead ? node : last;
            node = ahead ? node.right : node.left;
        }
        return last;
    }

    private void split(Stretch stretch) {
        int order = stretch.first;
        long kept = 0;
        for (int i = 0; i < USUAL_ORDERS; i++) {
            long at = orders.at(order);
            kept += measure.applyAsLong(at);
            order = resting.behind(at);
        }
        Stretch rest = stretch(order, stretch.count - USUAL_ORDERS, stretch.quantity - kept);
        change(stretch, -rest.count, -rest.quantity);
        root = with(root, rest);
    }

    private Stretch stretch(int first, int count, long quantity) {
        var stretch = new Stretch();
        startAt(stretch, first);
        stretch.count = count;
        stretch.quantity = quantity;
        return stretch.summed();
    }

    private void startAt(Stretch stretch, int order) {
        stretch.first = order;
        stretch.rank = resting.rankOf(order);
        stretch.priority = Order.priority(orders.at(order));
    }

    private void change(Stretch stretch, int count, long quantity) {
        stretch.count += count;
        stretch.quantity += quantity;
        sumDownTo(root, stretch);
    }

    private static void sumDownTo(@Nullable Stretch tree, Stretch stretch) {
        Stretch node = Objects.requireNonNull(tree);
        if (node != stretch) {
            sumDownTo(node.startsAhead(stretch.rank, stretch.priority) ? node.right : node.left, stretch);
        }
        node.summed();
    }

    private static Stretch with(@Nullable Stretch node, Stretch stretch) {
        if (node == null) {
            return stretch;
        }
        if (node.startsAhead(stretch.rank, stretch.priority)) {
            Stretch child = with(node.right, stretch);
            node.right = child;
            if (child.weight > node.weight) {
                node.right = child.left;
                child.left = node.summed();
                return child.summed();
            }
        } else {
            Stretch child = with(node.left, stretch);
            node.left = child;
            if (child.weight > node.weight) {
                node.left = child.right;
                child.right = node.summed();
                return child.summed();
            }
        }
        return node.summed();
    }

    private static @Nullable Stretch without(@Nullable Stretch tree, Stretch stretch) {
        Stretch node = Objects.requireNonNull(tree);
        if (node == stretch) {
            return join(node.left, node.right);
        }
        if (node.startsAhead(stretch.rank, stretch.priority)) {
            node.right = without(node.right, stretch);
        } else {
            node.left = without(node.left, stretch);
        }
        return node.summed();
    }

    private static @Nullable Stretch join(@Nullable Stretch front, @Nullable Stretch back) {
        if (front == null || back == null) {
            return front == null ? back : front;
        }
        if (front.weight > back.weight) {
            front.right = join(front.right, back);
            return front.summed();
        }
        back.left = join(front, back.left);
        return back.summed();
    }

    private static long total(@Nullable Stretch node) {
        return node == null ? 0 : node.total;
    }
}
