package halyard.engine.sequencer;

import halyard.engine.Census;
import org.agrona.collections.Int2IntCounterMap;

/**
 * On the primary: keeps the resting orders within a capacity. A firm may hold three times as many as there are still
 * places free, so one alone gets three quarters, and however many it sends, it leaves room for the others.
 */
public final class BookRoom {
    private static final int HELD_FOR_EACH_FREE = 3;

    /** Admitted orders that the census may not show yet. Each counts as resting. */
    private static final class Unmatched {
        final Int2IntCounterMap byFirm = new Int2IntCounterMap(0);
        long total;

        void clear() {
            if (total > 0) {
                byFirm.clear();
                total = 0;
            }
        }
    }

    private final Census census;
    private Unmatched beforeMark = new Unmatched();
    private Unmatched sinceMark = new Unmatched();
    private long mark;
    private long openOrders;
    private long capacity;

    BookRoom(Census census) {
        this.census = census;
    }

    void restart(long journalEnd) {
        beforeMark.clear();
        sinceMark.clear();
        mark = journalEnd;
    }

    /** All that was admitted must lie before {@code journalEnd}. */
    void refresh(long journalEnd, long capacity) {
        this.capacity = capacity;
        long matched = census.offset();
        for (int marks = 0; marks < 2 && matched >= mark; marks++) {
            Unmatched emptied = beforeMark;
            emptied.clear();
            beforeMark = sinceMark;
            sinceMark = emptied;
            mark = journalEnd;
        }
        openOrders = census.openOrders();
    }

    /** Counts one more order of the firm's, unless it is past its share. */
    boolean admits(int firm) {
        long held = openOrders + beforeMark.total + sinceMark.total;
        long share = HELD_FOR_EACH_FREE * (capacity - held);
        if (held >= share
                && census.openOrdersOf(firm) + beforeMark.byFirm.get(firm) + sinceMark.byFirm.get(firm) >= share) {
            return false;
        }
        count(firm);
        return true;
    }

    void count(int firm) {
        sinceMark.total++;
        sinceMark.byFirm.incrementAndGet(firm);
    }

    /** Whether so many rest that a firm could be refused. */
    public static boolean isNearlyFull(long openOrders, long capacity) {
        return openOrders >= HELD_FOR_EACH_FREE * (capacity - openOrders);
    }
}
