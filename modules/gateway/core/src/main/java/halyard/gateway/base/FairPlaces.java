package halyard.gateway.base;

import org.agrona.collections.Int2IntCounterMap;

/**
 * A limit by which no firm can shut others out. Beyond it lie a quarter as many places again, for firms that have fewer
 * than are still free. Safe from any thread, though each of them may take the last place.
 */
public final class FairPlaces {
    private final int capacity;
    private final Int2IntCounterMap takenByFirm = new Int2IntCounterMap(0);
    private int taken;

    public FairPlaces(int capacity) {
        this.capacity = capacity;
    }

    public synchronized boolean hasRoomFor(int firm) {
        return taken < capacity || takenByFirm.get(firm) < capacity + capacity / 4 - taken;
    }

    public synchronized void take(int firm) {
        taken++;
        takenByFirm.incrementAndGet(firm);
    }

    public synchronized void release(int firm) {
        taken--;
        takenByFirm.decrementAndGet(firm);
    }

    public synchronized int taken() {
        return taken;
    }
}
