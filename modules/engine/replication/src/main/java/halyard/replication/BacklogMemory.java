package halyard.replication;

import halyard.runtime.SharedBudget;

/** The heap that an engine's replicas may use to fill a peer that is far behind, or to be filled. */
public final class BacklogMemory {
    private final SharedBudget packedAhead;
    private final long roomOfAShard;

    public BacklogMemory(long bytes, int shards) {
        // Backlogs are as uneven as the traffic, so their part is shared. Room is promised to peers, so it is divided.
        packedAhead = new SharedBudget(bytes * 2 / 3);
        roomOfAShard = bytes / 3 / shards;
    }

    SharedBudget.Part newShareForPacking() {
        return packedAhead.newPart();
    }

    /** How far a peer's parcels may run past the journal's own memory, in bytes before packing. */
    long roomBeyond(long journalMemory) {
        return Math.min(roomOfAShard, 2 * journalMemory);
    }
}
