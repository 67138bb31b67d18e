package halyard.history;

import org.jspecify.annotations.Nullable;

/** One ID's search on disk, and then its answer. Reused, unless it has been {@link #kept}. */
final class Probe {
    final IdKey key = new IdKey();
    /** All that is known. Blocks appended later are added to it, so an answer never goes stale. */
    final Findings findings = new Findings();
    /** It belongs to a helper thread while the probe is {@link #reading}. */
    Search search = new Search(this);

    /** The action's whole group, once it has been read. */
    @Nullable
    StoredAction group;

    /** Whether it is in the queue for the fast disk, or on one of its threads. */
    boolean reading;
    /** Whether it waits for a copy of its search to come back from the archive. */
    boolean inArchive;
    /** Whether {@link #findings} includes the runs. */
    boolean searched;
    /** Whether its latest answer has been given out. */
    boolean taken;
    /** Whether it has met a block that the fast disk can't give. */
    boolean slow;
    /** Whether it is safe from being pushed out by quick probes. */
    boolean kept;

    /** The archived block at which its search stands, or -1. */
    long archivedOffset;

    long settledNs;
    long stalledAtRepairs;

    @Nullable
    Probe nextInBucket;

    /** The index files are known to lack the key from {@code searchEnd} on. */
    void begin(IdKey wanted, Findings inMemory, long searchEnd) {
        key.set(wanted.account, wanted.instrument, wanted.id, wanted.hash);
        findings.clear();
        findings.add(inMemory);
        search.clear();
        search.reach(Place.base(searchEnd));
        searched = false;
        taken = false;
        slow = false;
        archivedOffset = -1;
        stalledAtRepairs = -1;
    }

    boolean isBusy() {
        return reading || inArchive;
    }
}
