package halyard.inspect;

import halyard.engine.StoredState;
import halyard.history.Archive;
import halyard.history.StoredHistory;
import halyard.journal.StoredJournal;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileDisk;
import halyard.runtime.FolderTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica, which may be running, into a folder that it can start on. A plain copy won't do: the replica reuses
 * journal files meanwhile, a history that is copied later is ahead of the journal, and the state would call the copy whole.
 */
public final class Backup {
    private static final int CHUNK = 1 << 20;
    /** A large flush would delay the journals on the same disk. */
    private static final int BYTES_A_SYNC = 4 * CHUNK;

    /** A running replica writes its history up to a second late. */
    private static final Duration HISTORY_PATIENCE = Duration.ofSeconds(2);

    private static final Duration POLL = Duration.ofMillis(50);
    private static final int JOURNAL_TRIES = 4;
    private static final Duration JOURNAL_PAUSE = Duration.ofSeconds(1);

    private final Replica original;
    private final Replica copy;
    private final ReadOnlyDisk from;
    private final Disk to;
    private final ByteBuffer chunk;

    private Backup(Replica original, ReadOnlyDisk from, Path folder) {
        this.original = original;
        this.from = from;
        copy = new Replica(folder, original.owner());
        to = new FileDisk(folder);
        chunk = to.allocateAligned(CHUNK);
    }

    /**
     * Makes a data folder, which gets its name only once it is whole, verified and on disk. Throws {@link
     * DamageException} if a replica is not sound, and {@link StaleException} if its journal lacks what its history has.
     */
    public static List<Verifier.Report> make(List<Replica> replicas, @Nullable Path venueFile, Path target)
            throws IOException {
        return make(replicas, venueFile, target, false);
    }

    /** The same, but it ends wherever each journal does. */
    public static List<Verifier.Report> makeAsIs(List<Replica> replicas, @Nullable Path venueFile, Path target)
            throws IOException {
        return make(replicas, venueFile, target, true);
    }

    private static List<Verifier.Report> make(
            List<Replica> replicas, @Nullable Path venueFile, Path target, boolean asIs) throws IOException {
        Path folder = target.toAbsolutePath().normalize();
        if (Files.exists(folder, LinkOption.NOFOLLOW_LINKS)) {
            throw new IllegalArgumentException(target + " is there already; a backup goes into a new folder");
        }
        Path parent = Objects.requireNonNull(folder.getParent());
        for (Replica replica : replicas) {
            if (parent.toRealPath().startsWith(replica.folder().toRealPath())) {
                throw new IllegalArgumentException(target + " is inside the folder that is to be copied");
            }
        }
        Path draft = Files.createTempDirectory(parent, folder.getFileName() + ".unfinished-");
        try {
            List<Verifier.Report> reports =
                    replicas.stream().map(replica -> copy(replica, draft, asIs)).toList();
            if (venueFile != null) {
                Files.write(
                        draft.resolve("venue.toml"),
                        Files.readAllBytes(venueFile),
                        StandardOpenOption.CREATE_NEW,
                        StandardOpenOption.SYNC);
            }
            new FileDisk(draft).syncFolder();
            Files.move(draft, folder);
            new FileDisk(parent).syncFolder();
            return reports;
        } catch (IOException | RuntimeException e) {
            FolderTree.delete(draft);
            throw e;
        }
    }

    private static Verifier.Report copy(Replica original, Path dataFolder, boolean asIs) {
        if (original.ask(StoredHistory::hasEventsToFetch)) {
            throw new UnfetchedException(original);
        }
        try (var from = new ReadOnlyDisk(original.folder())) {
            var backup = new Backup(original, from, dataFolder.resolve("shard-" + original.shard()));
            StoredState end = backup.copyJournalThrough(asIs ? 0 : original.ask(StoredHistory::end));
            backup.awaitHistory(end.historyOffset());
            backup.copyHistory(end.historyOffset());
            Verifier.Report report = Verifier.verify(backup.copy);
            if (!report.findings().isEmpty()) {
                throw original.damage(report.findings().get(0));
            }
            // Only final events reach a history, and the verifier has held this one against the journal.
            if (backup.copy.ask(StoredHistory::end) >= end.historyOffset()) {
                StoredJournal.markCopyFinal(backup.to.folder("journal"), original.owner(), end.anchor());
            }
            return report;
        }
    }

    /** A replica matches what is final elsewhere before its own disk has it, so its history may be ahead. */
    private StoredState copyJournalThrough(long historyOffset) {
        StoredState end = Replay.retrying(this::copyJournal);
        for (int tries = 1; end.historyOffset() < historyOffset; tries++) {
            if (tries == JOURNAL_TRIES) {
                throw new StaleException(original + " is behind: the journal in " + original.folder()
                        + " ends at position " + end.position() + ", before its history. Its disk may be slow");
            }
            LockSupport.parkNanos(JOURNAL_PAUSE.toNanos());
            end = Replay.retrying(this::copyJournal);
        }
        return end;
    }

    /** Copies the checkpoint and the journal after it. Returns the state that they lead to. */
    private StoredState copyJournal() {
        Object stamp = original.checkpointStamp();
        Disk journal = to.folder("journal");
        journal.list().forEach(journal::delete);
        if (from.list().contains(StoredState.CHECKPOINT)) {
            copyFile(from, to, StoredState.CHECKPOINT, Long.MAX_VALUE);
        }
        try (var replay = new Replay(original)) {
            StoredJournal stored = replay.journal;
            long start = replay.state.anchor().offset();
            for (long offset = start - start % stored.size(); offset < replay.end(); offset += stored.size()) {
                copyIfThere(from.journal(), journal, stored.fileNameOf(offset));
            }
            while (stored.end().offset() < replay.end() && stored.next()) {
                stored.fileInCopy(journal);
            }
            stored.writeStateOfCopy(journal, replay.end());
        }
        try (var replay = new Replay(copy)) {
            while (replay.next()) {}
            return replay.state;
        } catch (DamageException e) {
            throw stamp.equals(original.checkpointStamp())
                    ? original.damage(e.finding)
                    : new Replay.OvertakenException(original);
        }
    }

    private void awaitHistory(long end) {
        long giveUpNs = System.nanoTime() + HISTORY_PATIENCE.toNanos();
        while (original.ask(StoredHistory::end) < end && System.nanoTime() < giveUpNs) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private void copyHistory(long end) {
        Disk history = to.folder("history");
        try (var stored = new StoredHistory(from.history())) {
            for (StoredHistory.Part part : stored.partsBefore(end)) {
                copyFile(from.history(), history, part.name(), part.bytes());
            }
            for (String name : stored.completeCopy(history, end)) {
                copyIfThere(Archive.of(from.history()), Archive.of(history), name);
            }
            // A start rebuilds what is missing from the index, and drops what lies past the log.
            stored.index().files().forEach(name -> copyIfThere(from.history(), history, name));
        }
    }

    private void copyIfThere(Disk source, Disk target, String name) {
        try {
            copyFile(source, target, name, Long.MAX_VALUE);
        } catch (UncheckedIOException e) {
            if (!ReadOnlyFile.isGone(e)) {
                throw e;
            }
        }
    }

    private void copyFile(Disk source, Disk target, String name, long maxBytes) {
        target.delete(name);
        try (DiskFile in = source.open(name);
                DiskFile out = target.open(name)) {
            long size = Math.min(maxBytes, in.size());
            for (long position = 0; position < size; position += CHUNK) {
                int length = in.read(position, chunk.clear());
                out.write(position, chunk.flip().limit((int) Math.min(length, size - position)));
                if ((position + CHUNK) % BYTES_A_SYNC == 0) {
                    out.sync();
                }
            }
            out.sync();
        }
        target.syncFolder();
    }
}
