package halyard.inspect;

import halyard.engine.StoredState;
import halyard.history.Archive;
import halyard.history.StoredHistory;
import halyard.history.StoredIndex;
import halyard.journal.StoredJournal;
import halyard.runtime.Disk;
import halyard.runtime.FileDisk;
import halyard.runtime.FolderTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a replica, which may be running, into a folder that it can start on. A plain copy won't do: the replica reuses
 * journal files meanwhile, a history that is copied later is ahead of the journal, and the state would call the copy whole.
 *
 * <p>An incremental one leaves out the files that an earlier one has, and needs a {@link Restore}.
 */
public final class Backup {
    /**
     * The index's files keep changing, so it is saved again only when the history has grown by one part in this many. A restored replica indexes the rest itself.
     */
    private static final int INDEX_GROWTH = 8;

    private static final String HISTORY = "history/";

    /** A running replica writes its history up to a second late. */
    private static final Duration HISTORY_PATIENCE = Duration.ofSeconds(2);

    private static final Duration POLL = Duration.ofMillis(50);
    private static final int JOURNAL_TRIES = 4;
    private static final Duration JOURNAL_PAUSE = Duration.ofSeconds(1);

    private final Replica original;
    private final Replica copy;
    private final ReadOnlyDisk from;
    private final Disk to;
    private final DraftFolder draft;
    private final Manifest.@Nullable Shard earlier;
    private final VerifiedPrefix known;
    private final List<Manifest.Entry> inherited = new ArrayList<>();

    private record Saved(Verifier.Report report, Manifest.Shard listing) {}

    private Backup(Replica original, ReadOnlyDisk from, DraftFolder draft, @Nullable Manifest after) {
        this.original = original;
        this.from = from;
        this.draft = draft;
        copy = new Replica(Manifest.folderOf(draft.path, original.shard(), after != null), original.owner());
        to = new FileDisk(copy.folder());
        earlier = after == null ? null : after.find(original);
        known = earlier == null ? VerifiedPrefix.NONE : earlier.verified();
    }

    /**
     * Makes a data folder, which gets its name only once it is whole, verified and on disk. Throws {@link
     * DamageException} if a replica is not sound, and {@link StaleException} if its journal lacks what its history has.
     */
    public static List<Verifier.Report> make(List<Replica> replicas, @Nullable Path venueFile, Path target)
            throws IOException {
        return make(replicas, venueFile, target, null, false);
    }

    /**
     * The same, with two choices.
     *
     * @param after makes it incremental
     * @param asIs has it end wherever each journal does
     */
    public static List<Verifier.Report> make(
            List<Replica> replicas, @Nullable Path venueFile, Path target, @Nullable Manifest after, boolean asIs)
            throws IOException {
        UUID id = UUID.randomUUID();
        var saved = new ArrayList<Saved>();
        try (var draft =
                DraftFolder.named(target, replicas.stream().map(Replica::folder).toList())) {
            for (Replica replica : replicas) {
                saved.add(Replay.retrying(() -> {
                    try (var from = new ReadOnlyDisk(replica.folder())) {
                        return new Backup(replica, from, draft, after).saveOrUndo(id, asIs);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }));
            }
            if (venueFile != null) {
                draft.addVenueFile(venueFile);
            }
            new Manifest(Manifest.FORMAT, id, saved.stream().map(Saved::listing).toList()).write(draft.path);
            draft.finish();
        }
        return saved.stream().map(Saved::report).toList();
    }

    private Saved saveOrUndo(UUID id, boolean asIs) throws IOException {
        try {
            return save(id, asIs);
        } catch (Replay.OvertakenException | DamageException e) {
            FolderTree.delete(copy.folder());
            throw e;
        }
    }

    private Saved save(UUID id, boolean asIs) throws IOException {
        if (original.ask(StoredHistory::hasEventsToFetch)) {
            throw new UnfetchedException(original);
        }
        if (!original.ask(known::seemsToStart)) {
            throw new IllegalArgumentException(
                    "the history of " + original
                            + " doesn't go on from the earlier backup's. After a restore or a resume, name a backup from before the cut, or make a full one");
        }
        long size = original.ask(StoredHistory::end);
        Manifest.Shard indexSource =
                earlier != null && size - earlier.indexSavedAt() < earlier.indexSavedAt() / INDEX_GROWTH
                        ? earlier
                        : null;
        if (indexSource == null) {
            // First, since later ones might cover more than the backup's events.
            copyIfThere(from.history(), to.folder("history"), StoredIndex.RANGES, Long.MAX_VALUE);
        }
        StoredState end = copyJournalThrough(asIs ? 0 : original.ask(StoredHistory::end));
        awaitHistory(end.historyOffset());
        Set<String> indexPaths = copyHistory(end.historyOffset(), indexSource == null);
        Verifier.Report report = Verifier.verifyAfter(
                copy, known, inherited.stream().collect(Collectors.toMap(Manifest.Entry::path, Manifest.Entry::bytes)));
        if (!report.findings().isEmpty()) {
            throw original.damage(report.findings().get(0));
        }
        report.verified().trimIndexOf(copy, copy);
        // Only final events reach a history, and the verifier has held this one against the journal.
        if (copy.ask(StoredHistory::end) >= end.historyOffset()) {
            if (report.end().position() != end.position()) {
                // A longer block has taken the place of the journal's end, so the copy has only a part of it.
                throw original.damage("the journal and the history disagree from position "
                        + (report.end().position() + 1));
            }
            StoredJournal.markCopyFinal(to.folder("journal"), original.owner(), end.anchor());
        }

        var files = new ArrayList<>(inherited);
        var index = new ArrayList<Manifest.Entry>(indexSource == null ? List.of() : indexSource.index());
        try (Stream<Path> tree = Files.walk(copy.folder())) {
            for (Path file : tree.filter(Files::isRegularFile).sorted().toList()) {
                String path = copy.folder().relativize(file).toString();
                (indexPaths.contains(path) ? index : files).add(new Manifest.Entry(path, Files.size(file), id));
            }
        }
        long indexSavedAt = indexSource == null ? end.historyOffset() : indexSource.indexSavedAt();
        return new Saved(report, new Manifest.Shard(original.owner(), report.verified(), files, indexSavedAt, index));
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
            draft.copyFile(from, to, StoredState.CHECKPOINT, Long.MAX_VALUE);
        }
        try (var replay = new Replay(original)) {
            StoredJournal stored = replay.journal;
            long start = replay.state.anchor().offset();
            for (long offset = start - start % stored.size(); offset < replay.end(); offset += stored.size()) {
                copyIfThere(from.journal(), journal, stored.fileNameOf(offset), Long.MAX_VALUE);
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

    /** Returns the paths of the index's files. */
    private Set<String> copyHistory(long end, boolean withIndex) {
        Disk history = to.folder("history");
        try (var stored = new StoredHistory(from.history())) {
            Map<String, Manifest.Entry> settled = settledFiles(stored);
            for (StoredHistory.Part part : stored.partsBefore(end)) {
                Manifest.Entry same = settled.get(HISTORY + part.name());
                if (same != null && same.bytes() == part.bytes()) {
                    inherited.add(same);
                } else {
                    copyIfThere(from.history(), history, part.name(), part.bytes());
                }
            }
            for (String name : stored.completeCopy(history, end)) {
                Manifest.Entry same = settled.get(HISTORY + Archive.PATH + name);
                if (same != null) {
                    inherited.add(same);
                } else {
                    copyIfThere(Archive.of(from.history()), Archive.of(history), name, Long.MAX_VALUE);
                }
            }
            // A start rebuilds what is missing from the index.
            List<String> index = withIndex ? stored.index().files() : List.of();
            index.stream()
                    .filter(name -> !name.equals(StoredIndex.RANGES))
                    .forEach(name -> copyIfThere(from.history(), history, name, Long.MAX_VALUE));
            return index.stream().map(name -> HISTORY + name).collect(Collectors.toSet());
        }
    }

    /** By path, the earlier backup's files that end within what it has verified. Their names sort as the history does. */
    private Map<String, Manifest.Entry> settledFiles(StoredHistory stored) {
        if (earlier == null) {
            return Map.of();
        }
        Path firstUnsettled = Path.of(stored.fileNameOf(known.lastBlock())).getFileName();
        return earlier.files().stream()
                .filter(entry -> Path.of(entry.path()).getFileName().compareTo(firstUnsettled) < 0)
                .collect(Collectors.toMap(Manifest.Entry::path, entry -> entry));
    }

    private void copyIfThere(Disk source, Disk target, String name, long maxBytes) {
        try {
            draft.copyFile(source, target, name, maxBytes);
        } catch (UncheckedIOException e) {
            if (!ReadOnlyFile.isGone(e)) {
                throw e;
            }
        }
    }
}
