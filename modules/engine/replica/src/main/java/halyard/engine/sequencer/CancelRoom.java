package halyard.engine.sequencer;

import halyard.engine.Census;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * On the primary, while the disks are nearly full: shares what is left of them among the firms. Cancels that close
 * orders are bounded by the books, and have room set aside. Those that close none are not, so a firm may send only as
 * many as would fill a small part of the room that is still left.
 */
final class CancelRoom {
    private static final int PARTS = 16;

    /** Each is counted apart, so a firm that floods with one can still close its orders with the others. */
    enum Kind {
        KNOWN_ORDER,
        UNKNOWN_ORDER,
        MASS_CANCEL,
        SESSION_VALUE
    }

    private static final class Spending {
        final long[] admitted = new long[Kind.values().length];
        final int firstOpenOrders;

        Spending(int firstOpenOrders) {
            this.firstOpenOrders = firstOpenOrders;
        }
    }

    private final Census census;
    private final Int2ObjectHashMap<Spending> byFirm = new Int2ObjectHashMap<>();

    CancelRoom(Census census) {
        this.census = census;
    }

    void clear() {
        byFirm.clear();
    }

    /** Counts one more of the firm's, unless it is past its share of {@code roomBytes}. */
    boolean admits(int firm, Kind kind, long roomBytes) {
        Spending spending = byFirm.get(firm);
        if (spending == null) {
            spending = new Spending(census.openOrdersOf(firm));
            byFirm.put(firm, spending);
        }
        long closed = kind == Kind.KNOWN_ORDER ? Math.max(0, spending.firstOpenOrders - census.openOrdersOf(firm)) : 0;
        long idle = spending.admitted[kind.ordinal()] - closed;
        if (roomBytes <= 0 || idle * DiskSpace.BYTES_FOR_A_CANCEL >= roomBytes / PARTS) {
            return false;
        }
        spending.admitted[kind.ordinal()]++;
        return true;
    }
}
