package halyard.book.records;

import static halyard.book.memory.Slab.NONE;

import halyard.book.memory.Memory;
import halyard.book.memory.Pages;
import halyard.book.memory.RowIndex;
import halyard.book.memory.Slab;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** Where each account has quotes, so that a pull costs only what it takes. An account's sides form a ring in one table. */
final class QuotedBooks {
    /** Where a ring starts and ends. No instrument has the ID 0. */
    private static final int HEAD = 0;

    /** A row's key is an account and a place. These have the rows before and after it. A head that is alone has no row. */
    private static final int BEFORE_HALF = 4;

    private static final int AFTER_HALF = 5;
    private static final int WORDS = 3;

    private final Slab rows;
    private final RowIndex index;

    /** By side, the key of the quote that left last, or 0. Its row waits, since a new quote nearly always takes its place at once. */
    private final long[] leaving = new long[2];

    QuotedBooks(long seed, Pages pages) {
        rows = new Slab(pages);
        index = new RowIndex(rows, seed, pages);
    }

    void add(long quote) {
        int side = Order.side(quote).ordinal();
        long key = keyOf(quote);
        if (leaving[side] == key) {
            leaving[side] = 0;
            return;
        }
        long headKey = pair(Order.account(quote), HEAD);
        int found = index.first(headKey);
        int head = found != NONE ? found : create(headKey);
        int row = create(key);
        join(row, after(head));
        join(head, row);
    }

    void remove(long quote) {
        int side = Order.side(quote).ordinal();
        dropLeaving(side);
        leaving[side] = keyOf(quote);
    }

    /** Rising, and once for each side. */
    int[] instrumentsOf(int account) {
        for (int side = 0; side < leaving.length; side++) {
            dropLeaving(side);
        }
        var found = new IntArrayList();
        int head = index.first(pair(account, HEAD));
        for (int row = after(head); row != head; row = after(row)) {
            found.addInt((int) rows.get(row, RowIndex.KEY) / 2);
        }
        int[] instruments = found.toIntArray();
        Arrays.sort(instruments);
        return instruments;
    }

    private void dropLeaving(int side) {
        if (leaving[side] == 0) {
            return;
        }
        int row = index.first(leaving[side]);
        leaving[side] = 0;
        int before = Memory.getHalf(rows.at(row), BEFORE_HALF);
        join(before, after(row));
        free(row);
        if (after(before) == before) {
            free(before);
        }
    }

    private int create(long key) {
        int row = rows.allocate(WORDS);
        rows.set(row, RowIndex.KEY, key);
        join(row, row);
        index.add(row);
        return row;
    }

    private void free(int row) {
        index.remove(row);
        rows.free(row, WORDS);
    }

    private void join(int earlier, int later) {
        Memory.setHalf(rows.at(earlier), AFTER_HALF, later);
        Memory.setHalf(rows.at(later), BEFORE_HALF, earlier);
    }

    private int after(int row) {
        return Memory.getHalf(rows.at(row), AFTER_HALF);
    }

    private static long keyOf(long quote) {
        return pair(
                Order.account(quote),
                2 * Order.instrument(quote) + Order.side(quote).ordinal());
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }
}
