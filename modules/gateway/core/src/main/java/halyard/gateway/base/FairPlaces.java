package halyard.gateway.base;

import halyard.runtime.FairShare;

/**
 * A limit by which no firm can shut others out. Beyond it lie a quarter as many places again, of which each firm gets its
 * {@link FairShare}. Safe from any thread, though each of them may take the last place.
 */
public final class FairPlaces {
    private final int capacity;
    private final FairShare places;

    public FairPlaces(int capacity) {
        this.capacity = capacity;
        places = new FairShare(capacity + capacity / 4);
    }

    public synchronized boolean hasRoomFor(int firm) {
        return places.taken() < capacity || places.hasRoomFor(firm);
    }

    public synchronized void take(int firm) {
        places.take(firm);
    }

    public synchronized void release(int firm) {
        places.release(firm);
    }

    public synchronized int taken() {
        return places.taken();
    }
}
