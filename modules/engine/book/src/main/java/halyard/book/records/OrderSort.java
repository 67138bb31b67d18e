package halyard.book.records;

import java.util.function.LongUnaryOperator;

/** A radix sort of orders, since the JDK can't sort one primitive array by another. */
public final class OrderSort {
    private static final int DIGIT_BITS = 11;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private final long[] keys;
    private final int[] orders;

    private OrderSort(int[] orders) {
        this.orders = orders;
        keys = new long[orders.length];
    }

    /** It may overwrite the array. The key is read from an order's place, and is not negative. */
    public static int[] sorted(int[] orders, OrderTable table, LongUnaryOperator key) {
        var from = new OrderSort(orders);
        var to = new OrderSort(new int[orders.length]);
        long usedBits = 0;
        for (int i = 0; i < orders.length; i++) {
            from.keys[i] = key.applyAsLong(table.at(orders[i]));
            usedBits |= from.keys[i];
        }
        for (int shift = 0; shift < Long.SIZE && usedBits >>> shift != 0; shift += DIGIT_BITS) {
            from.sortByDigitInto(to, shift);
            OrderSort sorted = to;
            to = from;
            from = sorted;
        }
        return from.orders;
    }

    private void sortByDigitInto(OrderSort target, int shift) {
        int[] starts = new int[DIGIT_MASK + 2];
        for (long key : keys) {
            starts[1 + ((int) (key >>> shift) & DIGIT_MASK)]++;
        }
        for (int digit = 1; digit < starts.length; digit++) {
            starts[digit] += starts[digit - 1];
        }
        for (int i = 0; i < orders.length; i++) {
            int place = starts[(int) (keys[i] >>> shift) & DIGIT_MASK]++;
            target.keys[place] = keys[i];
            target.orders[place] = orders[i];
        }
    }
}
