package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Side;
import org.agrona.BitUtil;

/**
 * The price levels of one side of a book, as a radix tree over their ranks. The best price has the lowest rank.
 *
 * <p>A fork has up to 16 children and exists only where ranks differ, so the tree is at most 13 forks deep however
 * prices are spread, and is never rebalanced. Every level knows its open quantity. In a ladder of many
 * levels the forks know theirs too, which in a small one would cost more than it saves.
 */
final class Ladder {
    /** Worse than every price. */
    static final long WORST_RANK = 1L << 50;

    private static final int MANY_LEVELS = 512;
    private static final int DIGIT_BITS = 4;
    private static final int FAN_OUT = 1 << DIGIT_BITS;

    /** A rank under the node, above its span: how many low bits of the ranks under it may differ, 0 in a level. */
    private static final int PREFIX = 0;

    private static final int SPAN_BITS = 6;
    private static final int QUANTITY = 1;
    private static final int FAMILY = 2;
    private static final int PARENT_HALF = 2 * FAMILY;
    private static final int DIGITS_HALF = 2 * FAMILY + 1;
    private static final int BODY = 3;
    private static final int HEAD_HALF = 2 * BODY;
    private static final int TAIL_HALF = 2 * BODY + 1;
    private static final int CHILD_HALVES = 2 * BODY;
    private static final int LEVEL_WORDS = BODY + 1;
    private static final int FORK_WORDS = BitUtil.align(BODY + FAN_OUT / 2, LEVEL_WORDS);

    private final Slab nodes;
    private final long rankMask;
    private int root;
    private int best;
    private long bestRank = Long.MAX_VALUE;
    private int levelCount;
    private boolean forksKeepTotals;

    Ladder(Slab nodes, Side side) {
        this.nodes = nodes;
        this.rankMask = side == Side.BUY ? WORST_RANK - 1 : 0;
    }

    long rankOf(long price) {
        return price ^ rankMask;
    }

    long rank(int level) {
        return nodes.get(level, PREFIX) >>> SPAN_BITS;
    }

    long price(int level) {
        return rank(level) ^ rankMask;
    }

    /** Reads the top of the tree, only to bring it into the cache. */
    long touchRoot() {
        return root == NONE ? 0 : nodes.get(root, PREFIX);
    }

    int best() {
        return best;
    }

    boolean hasLevelThrough(long rank) {
        return bestRank <= rank;
    }

    /** The next worse level, if any. */
    int after(int level) {
        long rank = rank(level);
        for (int fork = parent(level); fork != NONE; fork = parent(fork)) {
            int later = digits(fork) & (-2 << digit(fork, rank));
            if (later != 0) {
                return firstLevel(child(fork, Integer.numberOfTrailingZeros(later)));
            }
        }
        return NONE;
    }

    /** Finds or makes the level of a price. */
    int levelAt(long price) {
        long rank = rankOf(price);
        int fork = NONE;
        int node = root;
        while (node != NONE && covers(node, rank)) {
            if (span(node) == 0) {
                return node;
            }
            fork = node;
            node = child(fork, digit(fork, rank));
        }
        return addLevel(rank, node == NONE ? fork : forkAbove(node, rank));
    }

    /** Drops a level that has no quantity left. */
    void remove(int level) {
        if (level == best) {
            best = after(level);
            bestRank = best == NONE ? Long.MAX_VALUE : rank(best);
        }
        if (--levelCount < MANY_LEVELS / 2) {
            forksKeepTotals = false;
        }
        int fork = parent(level);
        if (fork == NONE) {
            root = NONE;
        } else {
            int digit = digit(fork, rank(level));
            int others = digits(fork) & ~(1 << digit);
            nodes.setHalf(fork, DIGITS_HALF, others);
            nodes.setHalf(fork, CHILD_HALVES + digit, NONE);
            if (Integer.bitCount(others) == 1) {
                attach(child(fork, Integer.numberOfTrailingZeros(others)), parent(fork));
                nodes.free(fork, FORK_WORDS);
            }
        }
        nodes.free(level, LEVEL_WORDS);
    }

    /** Totals wrap around rather than overflow: see {@link #quantityThrough}. */
    void addQuantity(int level, long change) {
        for (int node = level; node != NONE; node = forksKeepTotals ? parent(node) : NONE) {
            nodes.set(node, QUANTITY, quantity(node) + change);
        }
    }

    /** The open quantity at this rank or better, modulo 2^64. */
    long quantityThrough(long rank) {
        long total = 0;
        int node = root;
        while (node != NONE && span(node) > 0 && covers(node, rank)) {
            int digit = digit(node, rank);
            total += totalOfChildren(node, digits(node) & ((1 << digit) - 1));
            node = child(node, digit);
        }
        return node != NONE && rank(node) <= rank ? total + total(node) : total;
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

    private int addLevel(long rank, int fork) {
        int level = newNode(LEVEL_WORDS, rank, 0);
        attach(level, fork);
        if (rank < bestRank) {
            best = level;
            bestRank = rank;
        }
        if (++levelCount == MANY_LEVELS) {
            total(root);
            forksKeepTotals = true;
        }
        return level;
    }

    /** The open quantity under a node. It brings the totals of the forks there up to date. */
    private long total(int node) {
        if (!forksKeepTotals && span(node) > 0) {
            nodes.set(node, QUANTITY, totalOfChildren(node, digits(node)));
        }
        return quantity(node);
    }

    private long totalOfChildren(int fork, int digits) {
        long total = 0;
        for (int left = digits; left != 0; left &= left - 1) {
            total += total(child(fork, Integer.numberOfTrailingZeros(left)));
        }
        return total;
    }

    /** Puts a fork in the node's place, at the highest digit where the rank differs from it. */
    private int forkAbove(int node, long rank) {
        int differingBits = Long.SIZE - Long.numberOfLeadingZeros(rank ^ rank(node));
        int fork = newNode(FORK_WORDS, rank, BitUtil.align(differingBits, DIGIT_BITS));
        nodes.set(fork, QUANTITY, quantity(node));
        attach(fork, parent(node));
        attach(node, fork);
        return fork;
    }

    private int newNode(int words, long rank, int span) {
        int node = nodes.allocate(words);
        nodes.set(node, PREFIX, rank << SPAN_BITS | span);
        for (int word = PREFIX + 1; word < words; word++) {
            nodes.set(node, word, 0);
        }
        return node;
    }

    private void attach(int node, int fork) {
        nodes.setHalf(node, PARENT_HALF, fork);
        if (fork == NONE) {
            root = node;
            return;
        }
        int digit = digit(fork, rank(node));
        nodes.setHalf(fork, CHILD_HALVES + digit, node);
        nodes.setHalf(fork, DIGITS_HALF, digits(fork) | 1 << digit);
    }

    private int firstLevel(int top) {
        int node = top;
        while (span(node) > 0) {
            node = child(node, Integer.numberOfTrailingZeros(digits(node)));
        }
        return node;
    }

    private boolean covers(int node, long rank) {
        return (rank(node) ^ rank) >>> span(node) == 0;
    }

    private int span(int node) {
        return (int) nodes.get(node, PREFIX) & ((1 << SPAN_BITS) - 1);
    }

    private int digit(int fork, long rank) {
        return (int) (rank >>> (span(fork) - DIGIT_BITS)) & (FAN_OUT - 1);
    }

    /** One bit for each child. */
    private int digits(int fork) {
        return nodes.getHalf(fork, DIGITS_HALF);
    }

    private int child(int fork, int digit) {
        return nodes.getHalf(fork, CHILD_HALVES + digit);
    }

    private int parent(int node) {
        return nodes.getHalf(node, PARENT_HALF);
    }

    private long quantity(int node) {
        return nodes.get(node, QUANTITY);
    }
}
