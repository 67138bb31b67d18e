package halyard.gateway.core.session;

import org.agrona.collections.Int2IntCounterMap;

/**
 * A limit by which no firm can shut others out. Beyond it lie a quarter as many places again, for firms that have fewer
 * than are still free.
 */
public final class FairPlaces {
    private final int capacity;
    private final Int2IntCounterMap takenByFirm = new Int2IntCounterMap(0);
    private int taken;

    public FairPlaces(int capacity) {
        this.capacity = capacity;
    }

    public boolean hasRoomFor(int firm) {
        return taken < capacity || takenByFirm.get(firm) < capacity + capacity / 4 - taken;
    }

    public void take(int firm) {
        taken++;
        takenByFirm.incrementAndGet(firm);
    }

    public void release(int firm) {
        taken--;
        takenByFirm.decrementAndGet(firm);
    }

    public int taken() {
        return taken;
    }
}
