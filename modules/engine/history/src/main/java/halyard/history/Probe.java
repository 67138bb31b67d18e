package halyard.history;

import org.jspecify.annotations.Nullable;

/** One ID's search on disk, and then its answer. Reused. */
final class Probe {
    final IdKey key = new IdKey();
    /** All that is known. Blocks appended later are added to it, so an answer never goes stale. */
    final Findings findings = new Findings();

    /** Whether it is in the queue or on a helper thread. */
    boolean reading;
    /** Whether {@link #findings} includes the runs. */
    boolean searched;
    /** Whether its latest answer has been given out. */
    boolean taken;

    long settledNs;
    long beganAtRepairs;
    long stalledAtRepairs;

    @Nullable
    Probe nextInBucket;

    // These belong to the helper thread while it is reading.
    final Findings onDisk = new Findings();
    /** The action whose group is to be read, or -1 to search the runs. */
    long groupPlace;

    @Nullable
    StoredAction group;

    @Nullable
    DamageException damage;
}
