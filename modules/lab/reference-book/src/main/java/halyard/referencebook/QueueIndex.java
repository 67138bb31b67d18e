package halyard.referencebook;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Answers two questions about a long queue without walking it. The quantities are in a treap that never changes a node. */
final class QueueIndex {
    /** Sums stop here, far above any order's quantity, so they never overflow. */
    private static final long PLENTY = Long.MAX_VALUE / 4;

    private record Holding(int account, Place place) {}

    private record Entry(Place place, long quantity, int weight) {}

    private record Tree(
            @Nullable Tree left, Entry entry, @Nullable Tree right, long sum) {
        Tree(@Nullable Tree left, Entry entry, @Nullable Tree right) {
            this(left, entry, right, Math.min(PLENTY, sumOf(left) + entry.quantity + sumOf(right)));
        }
    }

    private final NavigableSet<Holding> holdings =
            new TreeSet<>(Comparator.comparingInt(Holding::account).thenComparing(Holding::place));
    private @Nullable Tree tree;

    void add(RestingOrder order) {
        Place place = Place.of(order);
        holdings.add(new Holding(order.owner().account(), place));
        tree = with(
                tree, new Entry(place, order.open(), ThreadLocalRandom.current().nextInt()));
    }

    void remove(RestingOrder order) {
        Place place = Place.of(order);
        holdings.remove(new Holding(order.owner().account(), place));
        tree = join(ahead(tree, place), behind(tree, place));
    }

    /** {@link Place#END} if the account has no order. */
    Place firstOf(int account) {
        Holding first = holdings.ceiling(new Holding(account, new Place(Long.MIN_VALUE, 0)));
        return first != null && first.account == account ? first.place : Place.END;
    }

    long quantityAhead(Place place) {
        return sumOf(ahead(tree, place));
    }

    private static @Nullable Tree with(@Nullable Tree tree, Entry entry) {
        return join(join(ahead(tree, entry.place), new Tree(null, entry, null)), behind(tree, entry.place));
    }

    private static @Nullable Tree ahead(@Nullable Tree tree, Place place) {
        if (tree == null) {
            return null;
        }
        return tree.entry.place.isAhead(place)
                ? new Tree(tree.left, tree.entry, ahead(tree.right, place))
                : ahead(tree.left, place);
    }

    private static @Nullable Tree behind(@Nullable Tree tree, Place place) {
        if (tree == null) {
            return null;
        }
        return place.isAhead(tree.entry.place)
                ? new Tree(behind(tree.left, place), tree.entry, tree.right)
                : behind(tree.right, place);
    }

    private static @Nullable Tree join(@Nullable Tree front, @Nullable Tree back) {
        if (front == null || back == null) {
            return front == null ? back : front;
        }
        return front.entry.weight > back.entry.weight
                ? new Tree(front.left, front.entry, join(front.right, back))
                : new Tree(join(front, back.left), back.entry, back.right);
    }

    private static long sumOf(@Nullable Tree tree) {
        return tree == null ? 0 : tree.sum;
    }
}
