package halyard.book.records;

import halyard.orders.SessionKey;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** How many orders each firm has resting. The books' thread counts, and any thread may read. */
public final class FirmOrderCounts {
    private final AtomicIntegerArray counts = new AtomicIntegerArray(SessionKey.MAX_FIRM + 1);

    FirmOrderCounts() {}

    public int of(int firm) {
        return counts.getOpaque(firm & SessionKey.MAX_FIRM);
    }

    void count(int session, int change) {
        int firm = SessionKey.firm(session) & SessionKey.MAX_FIRM;
        counts.setOpaque(firm, counts.getPlain(firm) + change);
    }
}
