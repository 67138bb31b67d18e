package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Side;

/** The price levels of one side of a book, as a treap over their ranks. The best price has the lowest rank. */
final class Ladder {
    /** Worse than every price. */
    static final long WORST_RANK = 1L << 50;

    private static final int RANK = 0;
    private static final int QUANTITY = 1;
    private static final int HEAD_HALF = 4;
    private static final int TAIL_HALF = 5;
    private static final int CHILD_HALVES = 6;
    private static final int PARENT_HALF = 8;
    private static final int WEIGHT_HALF = 9;
    private static final int WORDS = 5;

    private final Slab nodes;
    private final long rankMask;
    private int root;
    private int best;

    Ladder(Slab nodes, Side side) {
        this.nodes = nodes;
        this.rankMask = side == Side.BUY ? WORST_RANK - 1 : 0;
    }

    int best() {
        return best;
    }

    int after(int level) {
        int node = child(level, 1);
        if (node != NONE) {
            while (child(node, 0) != NONE) {
                node = child(node, 0);
            }
            return node;
        }
        node = level;
        while (parent(node) != NONE && hand(node) == 1) {
            node = parent(node);
        }
        return parent(node);
    }

    int levelAt(long price) {
        long rank = rankOf(price);
        int parent = NONE;
        int hand = 0;
        for (int node = root; node != NONE; node = child(node, hand)) {
            if (rank(node) == rank) {
                return node;
            }
            parent = node;
            hand = (int) ((rank(node) - rank) >>> 63);
        }
        int level = newLevel(rank);
        nodes.setHalf(level, WEIGHT_HALF, (int) Hashing.hash(Hashing.hash(rank)));
        attach(level, parent, hand);
        while (parent(level) != NONE && weight(level) > weight(parent(level))) {
            lift(level);
        }
        if (best == NONE || rank < rank(best)) {
            best = level;
        }
        return level;
    }

    void remove(int level) {
        if (level == best) {
            best = after(level);
        }
        while (child(level, 0) != NONE && child(level, 1) != NONE) {
            lift(child(level, weight(child(level, 0)) > weight(child(level, 1)) ? 0 : 1));
        }
        attach(child(level, 0) | child(level, 1), parent(level), hand(level));
        nodes.free(level, WORDS);
    }

    long rankOf(long price) {
        return price ^ rankMask;
    }

    long rank(int level) {
        return nodes.get(level, RANK);
    }

    long price(int level) {
        return rank(level) ^ rankMask;
    }

    boolean hasLevelThrough(long rank) {
        return best() != NONE && rank(best()) <= rank;
    }

    void addQuantity(int level, long change) {
        nodes.set(level, QUANTITY, nodes.get(level, QUANTITY) + change);
    }

    /** The open quantity at this rank or better, modulo 2^64. */
    long quantityThrough(long rank) {
        long total = 0;
        for (int level = best(); level != NONE && rank(level) <= rank; level = after(level)) {
            total += nodes.get(level, QUANTITY);
        }
        return total;
    }

    int head(int level) {
        return nodes.getHalf(level, HEAD_HALF);
    }

    int tail(int level) {
        return nodes.getHalf(level, TAIL_HALF);
    }

    void setHead(int level, int order) {
        nodes.setHalf(level, HEAD_HALF, order);
    }

    void setTail(int level, int order) {
        nodes.setHalf(level, TAIL_HALF, order);
    }

    private int newLevel(long rank) {
        int level = nodes.allocate(WORDS);
        for (int word = 0; word < WORDS; word++) {
            nodes.set(level, word, word == RANK ? rank : 0);
        }
        return level;
    }

    private void lift(int node) {
        int parent = parent(node);
        int hand = hand(node);
        attach(node, parent(parent), hand(parent));
        attach(child(node, 1 - hand), parent, hand);
        attach(parent, node, 1 - hand);
    }

    private void attach(int node, int parent, int hand) {
        if (node != NONE) {
            nodes.setHalf(node, PARENT_HALF, parent);
        }
        if (parent == NONE) {
            root = node;
        } else {
            nodes.setHalf(parent, CHILD_HALVES + hand, node);
        }
    }

    private int hand(int node) {
        return parent(node) != NONE && child(parent(node), 1) == node ? 1 : 0;
    }

    private int child(int node, int hand) {
        return nodes.getHalf(node, CHILD_HALVES + hand);
    }

    private int parent(int node) {
        return nodes.getHalf(node, PARENT_HALF);
    }

    private int weight(int node) {
        return nodes.getHalf(node, WEIGHT_HALF);
    }
}
