package halyard.book.resting;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** One account's open quantity at each rank of a {@link Survey}, in a treap that sums them. Sums are unsigned. */
final class RankTotals {
    private static final class Level {
        /** Random, so that no client can make the tree deep. */
        final int weight = ThreadLocalRandom.current().nextInt();

        final long rank;
        long quantity;
        long total;

        @Nullable
        Level left;

        @Nullable
        Level right;

        Level(long rank) {
            this.rank = rank;
        }

        Level summed() {
            total = total(left) + quantity + total(right);
            return this;
        }
    }

    private @Nullable Level root;

    boolean isEmpty() {
        return root == null;
    }

    void add(long rank, long change) {
        root = changed(root, rank, change);
    }

    long through(long rank) {
        long sum = 0;
        for (Level node = root; node != null; node = node.rank <= rank ? node.right : node.left) {
            sum += node.rank <= rank ? total(node.left) + node.quantity : 0;
        }
        return sum;
    }

    private static @Nullable Level changed(@Nullable Level tree, long rank, long change) {
        Level node = tree == null ? new Level(rank) : tree;
        Level left = rank < node.rank ? changed(node.left, rank, change) : node.left;
        Level right = rank > node.rank ? changed(node.right, rank, change) : node.right;
        node.quantity += rank == node.rank ? change : 0;
        node.left = null;
        node.right = null;
        return join(left, node.quantity == 0 ? right : join(node.summed(), right));
    }

    private static @Nullable Level join(@Nullable Level front, @Nullable Level back) {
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

    private static long total(@Nullable Level node) {
        return node == null ? 0 : node.total;
    }
}
