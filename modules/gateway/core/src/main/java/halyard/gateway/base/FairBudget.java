package halyard.gateway.base;

import org.agrona.collections.Int2IntCounterMap;

/** A limit on what firms hold for a moment, and can be made to give up. Safe from any thread. */
public final class FairBudget {
    private final int limit;
    private final Int2IntCounterMap heldByFirm = new Int2IntCounterMap(0);
    private int held;

    public FairBudget(int limit) {
        this.limit = limit;
    }

    public synchronized void add(int firm, int amount) {
        held += amount;
        heldByFirm.addAndGet(firm, amount);
    }

    /** Whether the limit is passed, and this firm has more than an equal share among those that hold any. */
    public synchronized boolean isOver(int firm) {
        return held > limit && heldByFirm.get(firm) > limit / heldByFirm.size();
    }
}
