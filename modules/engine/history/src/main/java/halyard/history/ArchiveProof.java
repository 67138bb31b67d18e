package halyard.history;

import halyard.events.EventBlock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds archived blocks against the digests that a replay has made, whenever the archive answers. It passes over the
 * peers' blocks that stand in meanwhile, since those are dropped when the archive is back.
 */
public final class ArchiveProof {
    private final Storage storage;
    private final LogReader reader;
    private final Lane lane;
    private @Nullable Unchecked stretch;
    /** The stretch as it was when this pass began. */
    private @Nullable Unchecked pass;

    private boolean failed;
    private long dueNs;

    /** Where the stored blocks have led. The helper thread's own while it is busy. */
    private DigestAt reached = new DigestAt(0, 0);

    ArchiveProof(Storage storage, Segments segments) {
        this.storage = storage;
        reader = LogReader.withArchive(storage, segments, storage.settings.chunkBytes());
        reader.ignorePatches();
        lane = new Lane(storage, "archive-proof", this::step, this::onStep).onArchive();
        stretch = Unchecked.read(storage);
        dueNs = storage.loop.nanoTime();
    }

    public void add(Unchecked more) {
        stretch = stretch == null ? more : stretch.and(more);
    }

    public boolean hasFailed() {
        return failed;
    }

    /** A task for any thread, which stores what is left to check as of now. It blocks. */
    public Runnable saver() {
        Unchecked left = stretch;
        return () -> storage.runIfOpen(() -> Unchecked.save(left, storage));
    }

    void work(long nowNs) {
        if (stretch == null || failed || lane.isBusy() || nowNs < dueNs) {
            return;
        }
        if (pass == null) {
            pass = stretch;
            reached = stretch.start();
        }
        lane.start();
    }

    private void step() {
        long limit =
                Math.min(Objects.requireNonNull(pass).end().offset(), reached.offset() + storage.settings.chunkBytes());
        try {
            while (reached.offset() < limit) {
                int block = reader.load(reached.offset());
                reached = new DigestAt(
                        reached.offset() + EventBlock.length(reader.buffer(), block),
                        EventDigest.after(reached.digest(), EventBlock.checksum(reader.buffer(), block)));
            }
        } finally {
            reader.close();
        }
    }

    private void onStep(@Nullable DamageException damage) {
        Unchecked checked = Objects.requireNonNull(pass);
        if (damage != null) {
            dueNs = storage.loop.nanoTime() + Archiver.RETRY_NS; // The scrubs see to any repair.
        } else if (reached.equals(checked.end())) {
            stretch = checked.equals(stretch) ? null : stretch;
            pass = null;
        } else {
            failed = reached.offset() >= checked.end().offset();
        }
    }
}
