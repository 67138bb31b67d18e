package halyard.book;

import static halyard.book.Slab.NONE;

import halyard.orders.Side;
import java.util.Arrays;

/** The price levels of one side of a book, as a sorted array with the best price, the lowest rank, at its end. */
final class Ladder {
    /** Worse than every price. */
    static final long WORST_RANK = 1L << 50;

    private static final int RANK = 0;
    private static final int QUANTITY = 1;
    private static final int HEAD_HALF = 4;
    private static final int TAIL_HALF = 5;
    private static final int WORDS = 3;

    private final Slab nodes;
    private final long rankMask;
    private long[] negatedRanks = new long[4];
    private int[] levels = new int[4];
    private int count;

    Ladder(Slab nodes, Side side) {
        this.nodes = nodes;
        this.rankMask = side == Side.BUY ? WORST_RANK - 1 : 0;
    }

    int best() {
        return count == 0 ? NONE : levels[count - 1];
    }

    int after(int level) {
        int place = search(rank(level));
        return place == 0 ? NONE : levels[place - 1];
    }

    int levelAt(long price) {
        long rank = rankOf(price);
        int found = search(rank);
        if (found >= 0) {
            return levels[found];
        }
        if (count == levels.length) {
            negatedRanks = Arrays.copyOf(negatedRanks, count * 2);
            levels = Arrays.copyOf(levels, count * 2);
        }
        int place = ~found;
        shift(place, 1);
        negatedRanks[place] = -rank;
        levels[place] = newLevel(rank);
        return levels[place];
    }

    void remove(int level) {
        shift(search(rank(level)) + 1, -1);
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

    private int search(long rank) {
        return Arrays.binarySearch(negatedRanks, 0, count, -rank);
    }

    private void shift(int from, int by) {
        System.arraycopy(negatedRanks, from, negatedRanks, from + by, count - from);
        System.arraycopy(levels, from, levels, from + by, count - from);
        count += by;
    }
}
