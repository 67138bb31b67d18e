package halyard.book.markets;

import halyard.orders.OrderTerms;
import java.util.Arrays;

/** One book's good-till-date orders, in a binary heap by expiry and then by order ID. Each one's terms know its slot. */
public final class Expiries {
    private static final int TIME = 0;
    private static final int ORDER_ID = 1;

    /** The order in the high half, and its terms in the low. */
    private static final int RECORDS = 2;

    private static final int WORDS = 3;

    private long[] heap = {};
    private int size;

    /** {@link OrderTerms#NEVER} if there is none. */
    public long firstMicros() {
        return size == 0 ? OrderTerms.NEVER : heap[TIME];
    }

    /** Whether any expires after the one time, and by the other. */
    public boolean hasAnyBetween(long afterMicros, long byMicros) {
        return hasAnyBelow(0, afterMicros, byMicros);
    }

    public int firstOrder() {
        return (int) (heap[RECORDS] >>> Integer.SIZE);
    }

    void add(long micros, long orderId, int order, int record, TermsTable terms) {
        if (++size * WORDS > heap.length) {
            heap = Arrays.copyOf(heap, 2 * size * WORDS);
        }
        settle(size - 1, micros, orderId, (long) order << Integer.SIZE | record, terms);
    }

    void remove(int slot, TermsTable terms) {
        int last = --size * WORDS;
        if (slot < size) {
            settle(slot, heap[last + TIME], heap[last + ORDER_ID], heap[last + RECORDS], terms);
        }
        if (4 * (last + WORDS) < heap.length) {
            heap = Arrays.copyOf(heap, 2 * (last + WORDS));
        }
    }

    /** Moves a hole up or down to where an entry belongs, and puts it there. */
    private void settle(int hole, long micros, long orderId, long records, TermsTable terms) {
        int slot = hole;
        while (slot > 0 && !isBefore((slot - 1) / 2, micros, orderId)) {
            slot = move((slot - 1) / 2, slot, terms);
        }
        for (int child = 2 * slot + 1; child < size; child = 2 * slot + 1) {
            if (child + 1 < size && isBefore(child + 1, heap[child * WORDS + TIME], heap[child * WORDS + ORDER_ID])) {
                child++;
            }
            if (!isBefore(child, micros, orderId)) {
                break;
            }
            slot = move(child, slot, terms);
        }
        put(slot, micros, orderId, records, terms);
    }

    private boolean hasAnyBelow(int slot, long afterMicros, long byMicros) {
        if (slot >= size || heap[slot * WORDS + TIME] > byMicros) {
            return false;
        }
        return heap[slot * WORDS + TIME] > afterMicros
                || hasAnyBelow(2 * slot + 1, afterMicros, byMicros)
                || hasAnyBelow(2 * slot + 2, afterMicros, byMicros);
    }

    private boolean isBefore(int slot, long micros, long orderId) {
        long own = heap[slot * WORDS + TIME];
        return own != micros ? own < micros : heap[slot * WORDS + ORDER_ID] < orderId;
    }

    private int move(int from, int to, TermsTable terms) {
        put(to, heap[from * WORDS + TIME], heap[from * WORDS + ORDER_ID], heap[from * WORDS + RECORDS], terms);
        return from;
    }

    private void put(int slot, long micros, long orderId, long records, TermsTable terms) {
        heap[slot * WORDS + TIME] = micros;
        heap[slot * WORDS + ORDER_ID] = orderId;
        heap[slot * WORDS + RECORDS] = records;
        terms.setExpirySlot((int) records, slot);
    }
}
