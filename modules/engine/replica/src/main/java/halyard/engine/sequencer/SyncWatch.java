package halyard.engine.sequencer;

import halyard.journal.Journal;

/** Notices a disk that has stopped. A backup matches from memory, so nothing else shows that it is no copy any more. */
public final class SyncWatch {
    private final Journal journal;
    private long synced;
    private long movedNs = Long.MAX_VALUE;
    private boolean stuck;

    public SyncWatch(Journal journal) {
        this.journal = journal;
    }

    public void work(long nowNs) {
        if (journal.isDurable() || journal.synced() != synced) {
            synced = journal.synced();
            movedNs = Long.MAX_VALUE;
        } else {
            movedNs = Math.min(movedNs, nowNs);
        }
        stuck = movedNs < nowNs - Journal.HUNG_AFTER_NS || journal.hasHungDevice();
    }

    public boolean isStuck() {
        return stuck;
    }
}
