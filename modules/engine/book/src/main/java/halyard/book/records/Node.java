package halyard.book.records;

import halyard.book.memory.Memory;
import halyard.book.memory.Slab;

/** The fields of a price level or a fork of the {@link Ladders}, by its place in memory. */
public final class Node {
    public static final int DIGIT_BITS = 3;

    private static final int FAN_OUT = 1 << DIGIT_BITS;
    /** A rank under the node, above its span. */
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

    static final int LEVEL_WORDS = BODY + 1;
    static final int FORK_WORDS = BODY + FAN_OUT / 2;

    private Node() {}

    static void initLevel(long at, long rank) {
        Memory.set(at, PREFIX, rank << SPAN_BITS);
        Memory.set(at, QUANTITY, 0);
        Memory.set(at, FAMILY, 0);
        Memory.set(at, BODY, 0);
    }

    static void initFork(long at, long rank, int span) {
        Memory.set(at, PREFIX, rank << SPAN_BITS | span);
        for (int word = PREFIX + 1; word < FORK_WORDS; word++) {
            Memory.set(at, word, 0);
        }
    }

    /** A level's rank, or some rank under a fork. */
    public static long rank(long at) {
        return Memory.get(at, PREFIX) >>> SPAN_BITS;
    }

    /** How many low bits of the ranks under the node may differ: 0 in a level. */
    public static int span(long at) {
        return (int) Memory.get(at, PREFIX) & ((1 << SPAN_BITS) - 1);
    }

    static boolean covers(long at, long rank) {
        return (rank(at) ^ rank) >>> span(at) == 0;
    }

    public static long quantity(long at) {
        return Memory.get(at, QUANTITY);
    }

    static void setQuantity(long at, long quantity) {
        Memory.set(at, QUANTITY, quantity);
    }

    public static int parent(long at) {
        return Memory.getHalf(at, PARENT_HALF);
    }

    static void setParent(long at, int fork) {
        Memory.setHalf(at, PARENT_HALF, fork);
    }

    /** Which child of a fork a rank lies under. */
    public static int digit(long fork, long rank) {
        return lastDigit(rank >>> (span(fork) - DIGIT_BITS));
    }

    public static int lastDigit(long rank) {
        return (int) rank & (FAN_OUT - 1);
    }

    /** One bit for each child. */
    static int digits(long fork) {
        return Memory.getHalf(fork, DIGITS_HALF);
    }

    public static int child(long fork, int digit) {
        return Memory.getHalf(fork, CHILD_HALVES + digit);
    }

    static int firstChild(long fork, int digits) {
        return child(fork, Integer.numberOfTrailingZeros(digits));
    }

    static void setChild(long fork, int digit, int child) {
        Memory.setHalf(fork, CHILD_HALVES + digit, child);
        Memory.setHalf(fork, DIGITS_HALF, digits(fork) | 1 << digit);
    }

    static void dropChild(long fork, int digit) {
        Memory.setHalf(fork, CHILD_HALVES + digit, Slab.NONE);
        Memory.setHalf(fork, DIGITS_HALF, digits(fork) & ~(1 << digit));
    }

    public static int head(long level) {
        return Memory.getHalf(level, HEAD_HALF);
    }

    public static int tail(long level) {
        return Memory.getHalf(level, TAIL_HALF);
    }

    public static void setHead(long level, int order) {
        Memory.setHalf(level, HEAD_HALF, order);
    }

    public static void setTail(long level, int order) {
        Memory.setHalf(level, TAIL_HALF, order);
    }
}
