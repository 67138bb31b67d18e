package halyard.book.records;

import halyard.book.memory.Pages;
import halyard.book.memory.RowChains;
import halyard.book.memory.Slab;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/** Where each account has quotes, so that a pull costs only what it takes. An account's sides form a ring in one table. */
final class QuotedBooks {
    /** Where a ring starts and ends. No instrument has the ID 0. */
    private static final int HEAD = 0;

    /** A row's key is an account and a place, and this word has the places before and after it. A head that is alone has no row. */
    private static final int LINKS = 2;

    private static final int WORDS = 3;

    private final Slab rows;
    private final RowChains chains;

    QuotedBooks(long seed, Pages pages) {
        rows = new Slab(pages);
        chains = new RowChains(rows, seed, pages);
    }

    void add(long quote) {
        int account = Order.account(quote);
        int place = placeOf(quote);
        int first = after(account, HEAD);
        link(account, place, HEAD, first);
        join(account, HEAD, place);
        join(account, place, first);
    }

    void remove(long quote) {
        int account = Order.account(quote);
        int place = placeOf(quote);
        join(account, before(account, place), after(account, place));
        unlink(account, place);
        if (after(account, HEAD) == HEAD) {
            unlink(account, HEAD);
        }
    }

    /** Rising, and once for each side. */
    int[] instrumentsOf(int account) {
        var found = new IntArrayList();
        for (int place = after(account, HEAD); place != HEAD; place = after(account, place)) {
            found.addInt(place / 2);
        }
        int[] instruments = found.toIntArray();
        Arrays.sort(instruments);
        return instruments;
    }

    private void join(int account, int earlier, int later) {
        link(account, earlier, before(account, earlier), later);
        link(account, later, earlier, after(account, later));
    }

    private void link(int account, int place, int before, int after) {
        int row = find(account, place);
        if (row == Slab.NONE) {
            row = rows.allocate(WORDS);
            rows.set(row, RowChains.KEY, pair(account, place));
            chains.add(row);
        }
        rows.set(row, LINKS, pair(before, after));
    }

    private void unlink(int account, int place) {
        int row = find(account, place);
        chains.remove(row);
        rows.free(row, WORDS);
    }

    /** {@link Slab#NONE} reads as a row that links to the head. */
    private int find(int account, int place) {
        long key = pair(account, place);
        int row = chains.first(key);
        while (row != Slab.NONE && rows.get(row, RowChains.KEY) != key) {
            row = chains.next(row);
        }
        return row;
    }

    private int before(int account, int place) {
        return (int) (rows.get(find(account, place), LINKS) >>> Integer.SIZE);
    }

    private int after(int account, int place) {
        return (int) rows.get(find(account, place), LINKS);
    }

    private static int placeOf(long quote) {
        return 2 * Order.instrument(quote) + Order.side(quote).ordinal();
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }
}
