package halyard.journal;

import halyard.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** What a node's folder as a whole says about the journals in it. */
public final class NodeFolder {
    private NodeFolder() {}

    /**
     * Blocks. Gives every journal a state before any is opened. One that had none on a node that has been in use is marked,
     * so that a shard whose folders are all gone can't pass for a new one.
     */
    public static void prepare(Disk node, Map<ReplicaIdentity, Disk> journals, JournalSettings settings) {
        boolean used = CommitLog.wasWrittenOn(node);
        List<StateFile> states = new ArrayList<>();
        try {
            journals.forEach((identity, disk) -> states.add(new StateFile(disk, identity, settings.segment())));
            used |= states.stream().anyMatch(state -> state.promised() > 0);
            for (StateFile state : states) {
                if (used && state.durableWrites() == 0) {
                    state.markAsReplacingLostFolder();
                }
                state.writeNow();
            }
        } finally {
            states.forEach(StateFile::close);
        }
    }
}
