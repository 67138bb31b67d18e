package halyard.runtime;

import org.agrona.collections.Int2IntCounterMap;

/**
 * The one rule by which firms share the places of a queue: a firm may take one while it holds fewer than are still free.
 * So N loud firms leave one part in N + 1 to the others, and nobody needs to know N.
 */
public final class FairShare {
    private static final int QUIET_MULTIPLE = 3;

    private final int capacity;
    private final Int2IntCounterMap heldByFirm = new Int2IntCounterMap(0);
    private int taken;

    public FairShare(int capacity) {
        this.capacity = capacity;
    }

    /** For a queue that keeps its own counts. */
    public static boolean hasRoom(long held, long free) {
        return free > 0 && held < free;
    }

    /** A firm's quiet sessions go on when its loud ones have had its share, until it holds three times what is free. */
    public static boolean hasRoom(long held, long free, boolean isSessionQuiet) {
        return hasRoom(held, isSessionQuiet ? QUIET_MULTIPLE * free : free);
    }

    public boolean hasRoomFor(int firm) {
        return hasRoom(heldBy(firm), free());
    }

    /** It takes a place even if {@link #hasRoomFor} says no. */
    public void take(int firm) {
        taken++;
        heldByFirm.incrementAndGet(firm);
    }

    public void release(int firm) {
        taken--;
        heldByFirm.decrementAndGet(firm);
    }

    public int heldBy(int firm) {
        return heldByFirm.get(firm);
    }

    public int taken() {
        return taken;
    }

    public int free() {
        return capacity - taken;
    }
}
