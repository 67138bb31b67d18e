package halyard.book;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;

/** Where each account has quotes, so that a pull costs only what it takes. An account's sides form a ring in one table. */
final class QuotedBooks {
    /** Where a ring starts and ends. No instrument has the ID 0. */
    private static final int HEAD = 0;

    /** From an account and a place to the places before and after it. A head that is alone has no entry. */
    private final Long2LongHashMap links = new Long2LongHashMap(-1);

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
        links.remove(pair(account, place));
        if (after(account, HEAD) == HEAD) {
            links.remove(pair(account, HEAD));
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
        links.put(pair(account, place), pair(before, after));
    }

    private int before(int account, int place) {
        return (int) (links.getOrDefault(pair(account, place), HEAD) >>> Integer.SIZE);
    }

    private int after(int account, int place) {
        return (int) links.getOrDefault(pair(account, place), HEAD);
    }

    private static int placeOf(long quote) {
        return 2 * Order.instrument(quote) + Order.side(quote).ordinal();
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | low;
    }
}
