package halyard.inspect;

import halyard.engine.StoredState;
import halyard.history.StoredHistory;
import halyard.journal.ReplicaIdentity;
import halyard.journal.StoredJournal;
import halyard.orders.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The folder of one shard in one site. */
public record Replica(Path folder, ReplicaIdentity owner) {
    /** Throws {@link DamageException} if the folder no longer says whose it is. */
    static Replica at(Path folder) {
        try (var disk = new ReadOnlyDisk(folder)) {
            ReplicaIdentity owner = StoredJournal.ownerOf(disk.journal());
            if (owner == null) {
                throw new DamageException(
                        folder, "journal/state is missing or damaged, so the folder's owner is unknown");
            }
            return new Replica(folder, owner);
        } catch (IllegalStateException e) {
            throw new IllegalArgumentException(folder + ": " + e.getMessage(), e);
        }
    }

    public int shard() {
        return owner.shard();
    }

    public Site site() {
        return Site.at(owner.site());
    }

    /** Whether {@link Backup} made it. Nobody takes one of those for the present state. */
    public boolean isBackup() {
        return askJournal(StoredJournal::isCopy);
    }

    /** Throws {@link DamageException} if its replica has raised a divergence alarm, since its events may be wrong. */
    public void requireNoAlarm() {
        if (askJournal(StoredJournal::hasDiverged)) {
            throw damage("its replica raised a divergence alarm, so its events may be wrong");
        }
        if (askJournal(StoredJournal::isDisputed)) {
            throw damage(
                    "its replica raised an alarm because its state differed from its only peer's, so its events may be wrong");
        }
    }

    boolean hasAlarm() {
        return askJournal(journal -> journal.hasDiverged() || journal.isDisputed());
    }

    boolean isIncomplete() {
        return askJournal(StoredJournal::isIncomplete);
    }

    <T> T askJournal(Function<StoredJournal, T> question) {
        try (var disk = new ReadOnlyDisk(folder)) {
            return question.apply(new StoredJournal(disk.journal(), disk.logFolder(), owner));
        }
    }

    /** Changes when a running replica puts a new checkpoint in place, after which it may reuse the older journal. */
    Object checkpointStamp() {
        try {
            var file = Files.readAttributes(folder.resolve(StoredState.CHECKPOINT), BasicFileAttributes.class);
            return Arrays.asList(file.fileKey(), file.lastModifiedTime());
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Looks something up in the history as it is now. */
    <T> T ask(Function<StoredHistory, T> question) {
        try (var disk = new ReadOnlyDisk(folder);
                var history = new StoredHistory(disk.history())) {
            return question.apply(history);
        }
    }

    DamageException damage(String finding) {
        return new DamageException(folder, finding);
    }

    @Override
    public String toString() {
        return "shard " + shard() + " in " + site();
    }
}
