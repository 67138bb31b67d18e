package halyard.runtime;

import java.util.BitSet;

/**
 * Hands out the places of a pool, the lowest free one first. So few objects are in use when few are needed, and a burst
 * walks through memory in order. A stack of free places gets shuffled, and then a burst misses the cache at each.
 */
public final class Slots {
    private final BitSet taken = new BitSet();
    private int lowestMaybeFree;

    public int take() {
        int slot = taken.nextClearBit(lowestMaybeFree);
        taken.set(slot);
        lowestMaybeFree = slot + 1;
        return slot;
    }

    public void free(int slot) {
        taken.clear(slot);
        lowestMaybeFree = Math.min(lowestMaybeFree, slot);
    }
}
