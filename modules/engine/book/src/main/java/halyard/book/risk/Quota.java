package halyard.book.risk;

import halyard.orders.SessionKey;
import org.agrona.collections.Int2IntCounterMap;

/** Bounds something that one entry may have to work through. A firm may hold three times what is still free, so none can shut the others out. */
public final class Quota {
    private static final int HELD_FOR_EACH_FREE = 3;

    private final Int2IntCounterMap byFirm = new Int2IntCounterMap(0);
    private int free;

    public Quota(int capacity) {
        free = capacity;
    }

    public boolean isUsedUpBy(int session) {
        return isUsedUpBy(session, 0);
    }

    /** As if the capacity were smaller by {@code withheld}. */
    public boolean isUsedUpBy(int session, int withheld) {
        return byFirm.get(SessionKey.firm(session)) >= HELD_FOR_EACH_FREE * (free - withheld);
    }

    void freeAllOf(int firm) {
        free += byFirm.remove(firm);
    }

    public void count(int session, int change) {
        if (change != 0) {
            free -= change;
            byFirm.addAndGet(SessionKey.firm(session), change);
        }
    }
}
