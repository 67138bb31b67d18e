package halyard.journal;

import halyard.runtime.FileDisk;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;

/** Leaves a stopped replica's folder as an alarm does, which otherwise takes bad memory. */
public final class DivergenceMark {
    private DivergenceMark() {}

    public static void putIn(Path shardFolder) {
        change(shardFolder, StateFile::markDiverged);
    }

    /** As when it has differed from its only peer. */
    public static void putDisputeIn(Path shardFolder) {
        change(shardFolder, state -> state.setDisputedPosition(1));
    }

    private static void change(Path shardFolder, Consumer<StateFile> change) {
        var disk = new FileDisk(shardFolder.resolve("journal"));
        var state = new StateFile(disk, Objects.requireNonNull(StoredJournal.ownerOf(disk)), 0);
        change.accept(state);
        state.writeNow();
    }
}
