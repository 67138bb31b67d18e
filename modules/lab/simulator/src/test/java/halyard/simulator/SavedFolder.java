package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.journal.Anchor;
import halyard.journal.ReplicaIdentity;
import halyard.journal.StoredJournal;
import halyard.runtime.Disk;
import java.util.Objects;

/** A replica's files, with the state that {@code journal backup} gives them. */
record SavedFolder(FakeDisk files, ReplicaIdentity owner) {
    /** The shard must have been quiet for a second, so that the segments have the whole journal. */
    static SavedFolder of(SimulatedReplica replica) {
        Anchor end = replica.replica().journal().tip();
        FakeDisk original = replica.disk.copy();
        ReplicaIdentity owner = Objects.requireNonNull(StoredJournal.ownerOf(original.folder("journal")));
        var stored = new StoredJournal(original.folder("journal"), original, owner);
        assertThat(stored.syncedAtLeast()).isEqualTo(end.offset());

        FakeDisk files = original.copy();
        Disk journal = files.folder("journal");
        journal.delete("state");
        stored.writeStateOfCopy(journal, end.offset());
        StoredJournal.markCopyFinal(journal, owner, end);
        return new SavedFolder(files, owner);
    }

    /** Restarts a replica of any site on them. */
    void restoreTo(SimulatedReplica replica) {
        Scenario.restartWith(replica, disk -> {
            disk.restoreFiles(files);
            if (replica.site.ordinal() != owner.site()) {
                StoredJournal.giveCopyTo(disk.folder("journal"), owner, replica.site);
            }
        });
    }
}
