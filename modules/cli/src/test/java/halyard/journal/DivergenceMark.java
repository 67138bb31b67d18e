package halyard.journal;

import halyard.runtime.FileDisk;
import java.nio.file.Path;
import java.util.Objects;

/** Leaves a stopped replica's folder as an alarm does, which otherwise takes bad memory. */
public final class DivergenceMark {
    private DivergenceMark() {}

    public static void putIn(Path shardFolder) {
        var disk = new FileDisk(shardFolder.resolve("journal"));
        var state = new StateFile(disk, Objects.requireNonNull(StoredJournal.ownerOf(disk)), 0);
        state.markDiverged();
        state.writeNow();
    }
}
