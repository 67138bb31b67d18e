package halyard.book.records;

import halyard.book.memory.Memory;
import halyard.orders.Action;

/** The head of one side of a {@link Book}, by its place in memory. The best price has the lowest rank. */
public final class Ladder {
    /** Worse than every price. */
    public static final long WORST_RANK = 1L << 50;

    /** Counted down from the largest long, so that a ladder of zeros is empty. */
    private static final int BEST_RANK = 0;

    private static final int ROOT_HALF = 2;
    private static final int BEST_HALF = 3;
    private static final int LEVEL_COUNT_HALF = 4;
    private static final int TOTALS_HALF = 5;
    private static final int SHORTCUTS = 32;

    private Ladder() {}

    /** It is its own inverse. */
    public static long rankOf(long ladder, long price) {
        return price ^ (Book.bidMask(ladder) & (WORST_RANK - 1));
    }

    /** The price at which an order is filed. A market order, which rests only in a call, has the rank 0. */
    public static long filingPrice(long ladder, long limit) {
        return limit == Action.MARKET_PRICE ? rankOf(ladder, 0) : limit;
    }

    /** The limit of a level's orders. */
    public static long limit(long ladder, long level) {
        return Node.rank(level) == 0 ? Action.MARKET_PRICE : price(ladder, level);
    }

    public static long price(long ladder, long level) {
        return rankOf(ladder, Node.rank(level));
    }

    public static boolean hasLevelThrough(long ladder, long rank) {
        return bestRank(ladder) <= rank;
    }

    public static long bestRank(long ladder) {
        return Long.MAX_VALUE - Memory.get(ladder, BEST_RANK);
    }

    public static int best(long ladder) {
        return Memory.getHalf(ladder, BEST_HALF);
    }

    static void setBest(long ladder, int level, long rank) {
        Memory.setHalf(ladder, BEST_HALF, level);
        Memory.set(ladder, BEST_RANK, Long.MAX_VALUE - rank);
    }

    public static int root(long ladder) {
        return Memory.getHalf(ladder, ROOT_HALF);
    }

    static void setRoot(long ladder, int node) {
        Memory.setHalf(ladder, ROOT_HALF, node);
    }

    /** Returns the new count. */
    static int countLevels(long ladder, int change) {
        int count = Memory.getHalf(ladder, LEVEL_COUNT_HALF) + change;
        Memory.setHalf(ladder, LEVEL_COUNT_HALF, count);
        return count;
    }

    static boolean forksKeepTotals(long ladder) {
        return Memory.getHalf(ladder, TOTALS_HALF) != 0;
    }

    static void setForksKeepTotals(long ladder, boolean keep) {
        Memory.setHalf(ladder, TOTALS_HALF, keep ? 1 : 0);
    }

    /** A fork of this ladder whose children are levels, if any. It may be for other ranks that are a multiple of 256 away. */
    public static int shortcut(long ladder, long rank) {
        return Memory.getHalf(shortcutAt(ladder, rank), 0);
    }

    static void setShortcut(long ladder, long rank, int fork) {
        Memory.setHalf(shortcutAt(ladder, rank), 0, fork);
    }

    public static long shortcutAt(long ladder, long rank) {
        return Book.shortcuts(ladder) + (rank >>> Node.DIGIT_BITS & (SHORTCUTS - 1)) * Integer.BYTES;
    }
}
