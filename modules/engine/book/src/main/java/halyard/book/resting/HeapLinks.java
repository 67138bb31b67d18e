package halyard.book.resting;

import halyard.book.records.Order;
import java.util.Arrays;

/** Three links for each order in a heap of {@link FirstOrders}, in pages that exist only where there has been one. */
final class HeapLinks {
    static final int CHILD = 0;
    static final int SIBLING = 1;
    /** The sibling before it, or the parent of a first child. */
    static final int BACK = 2;

    private static final int LINKS = 3;
    private static final int PAGE_ORDERS = 1024;

    private int[][] pages = {};

    int get(int order, int link) {
        int slot = order / Order.WORDS;
        return pages[slot / PAGE_ORDERS][slot % PAGE_ORDERS * LINKS + link];
    }

    void set(int order, int link, int other) {
        int slot = order / Order.WORDS;
        int page = slot / PAGE_ORDERS;
        if (page >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * page + 1);
        }
        if (pages[page] == null) {
            pages[page] = new int[PAGE_ORDERS * LINKS];
        }
        pages[page][slot % PAGE_ORDERS * LINKS + link] = other;
    }
}
