package halyard.journal;

import halyard.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What a node's folder as a whole says about the journals in it. */
public final class NodeFolder {
    private NodeFolder() {}

    /**
     * Blocks. Gives every journal a state before any is opened. One that had none on a node that has been in use is marked,
     * so that a shard whose folders are all gone can't pass for a new one.
     *
     * @param wasUsedElsewhere whether the node's other storage shows use; it is asked only if nothing here does
     */
    public static void prepare(
            Disk node,
            Map<ReplicaIdentity, Disk> journals,
            JournalSettings settings,
            BooleanSupplier wasUsedElsewhere) {
        List<StateFile> states = new ArrayList<>();
        try {
            journals.forEach((identity, disk) -> states.add(new StateFile(disk, identity, settings.segment())));
            List<StateFile> fresh =
                    states.stream().filter(state -> state.durableWrites() == 0).toList();
            if (fresh.isEmpty()) {
                return;
            }
            if (CommitLog.wasWrittenOn(node)
                    || states.stream().anyMatch(state -> state.promised() > 0)
                    || wasUsedElsewhere.getAsBoolean()) {
                fresh.forEach(StateFile::markAsReplacingLostFolder);
            }
            fresh.forEach(StateFile::writeNow);
        } finally {
            states.forEach(StateFile::close);
        }
    }
}
