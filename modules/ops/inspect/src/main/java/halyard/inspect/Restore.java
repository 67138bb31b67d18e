package halyard.inspect;

import halyard.journal.StoredJournal;
import halyard.orders.Site;
import halyard.runtime.FileDisk;
import halyard.runtime.FolderTree;
import halyard.venue.EngineNode;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts together the data folder that a backup stands for, from it and the earlier ones that it depends on. */
public final class Restore {
    private static final String NOT_AS_SAVED = " is missing, or has another size than it was saved with";

    private final Path latest;
    private final Manifest manifest;
    private final Map<String, Path> backupsById = new HashMap<>();

    /** The earlier ones must lie beside the latest, or be or lie in one of {@code elsewhere}. Their names don't matter. */
    public Restore(Path latest, List<Path> elsewhere) throws IOException {
        if (!Files.isDirectory(latest)) {
            throw new IllegalArgumentException(latest + ": no such folder");
        }
        this.latest = latest.toRealPath();
        manifest = Manifest.read(latest);
        backupsById.put(manifest.id().toString(), this.latest);
        for (Path place : Stream.concat(elsewhere.stream(), Stream.ofNullable(this.latest.getParent()))
                .toList()) {
            try (Stream<Path> inside = Files.list(place)) {
                for (Path folder :
                        Stream.concat(Stream.of(place), inside.sorted()).toList()) {
                    Manifest.idOf(folder).ifPresent(id -> backupsById.putIfAbsent(id, folder.toAbsolutePath()));
                }
            }
        }
        manifest.shards().forEach(shard -> shard.entries().forEach(this::holderOf));
    }

    /** Makes a verified data folder. Only the index may be damaged, since a start rebuilds what is left out of that. */
    public List<Verifier.Report> into(Path target, Consumer<String> notes) throws IOException {
        return into(target, null, notes);
    }

    /**
     * The same for any site, since all have the same journal and events. Its engines may split the shards in another way, so a
     * folder that is named for one of them gets only that one's, and may have others from an earlier restore.
     */
    public List<Verifier.Report> into(Path target, @Nullable Site site, Consumer<String> notes) throws IOException {
        List<Manifest.Shard> shards = site == null ? manifest.shards() : shardsOfEngineAt(target, site, notes);
        Predicate<String> mayHold = name -> site != null && isLeftByRestoreOfOthers(name, shards);
        try (var draft = DraftFolder.newOrEmpty(target, backupsById.values(), mayHold)) {
            List<Verifier.Report> reports = assemble(
                    shards,
                    draft.path,
                    (source, file) -> {
                        try (var from = new ReadOnlyDisk(parentOf(source))) {
                            draft.copyFile(
                                    from,
                                    new FileDisk(parentOf(file)),
                                    String.valueOf(file.getFileName()),
                                    Long.MAX_VALUE);
                        }
                    },
                    flaw -> notes.accept(flaw + ". It is left out, and the engine will rebuild it."));
            for (Manifest.Shard shard : shards) {
                if (site != null && site.ordinal() != shard.owner().site()) {
                    Path journal = replicaIn(draft.path, shard).folder().resolve("journal");
                    StoredJournal.giveCopyTo(new FileDisk(journal), shard.owner(), site);
                }
            }
            if (Files.exists(latest.resolve(DraftFolder.VENUE_FILE))
                    && !Files.exists(target.resolve(DraftFolder.VENUE_FILE))) {
                draft.addVenueFile(latest.resolve(DraftFolder.VENUE_FILE));
            }
            draft.finish();
            return reports;
        }
    }

    /** Reads all that a restore would, where it lies. A flaw in the index counts as damage too. */
    public List<Verifier.Report> verify() throws IOException {
        Path links = Files.createTempDirectory("halyard-backup-");
        try {
            var flaws = new ArrayList<String>();
            List<Verifier.Report> reports = assemble(
                    manifest.shards(),
                    links,
                    (source, file) -> {
                        Files.createDirectories(parentOf(file));
                        Files.createSymbolicLink(file, source);
                    },
                    flaws::add);
            if (!flaws.isEmpty()) {
                throw new DamageException(latest, flaws.get(0) + ", so a restored engine would have to rebuild that");
            }
            if (Files.exists(latest.resolve(DraftFolder.VENUE_FILE))) {
                Files.copy(latest.resolve(DraftFolder.VENUE_FILE), OutputStream.nullOutputStream());
            }
            return reports;
        } finally {
            FolderTree.delete(links);
        }
    }

    private interface Placer {
        void place(Path source, Path file) throws IOException;
    }

    /** Goes by the backup's venue file. A folder with any other name gets them all. */
    private List<Manifest.Shard> shardsOfEngineAt(Path target, Site site, Consumer<String> notes) {
        Path venueFile = latest.resolve(DraftFolder.VENUE_FILE);
        Optional<EngineNode> engine = !Files.exists(venueFile)
                ? Optional.empty()
                : VenueFile.read(venueFile).engines().stream()
                        .filter(node -> node.site() == site
                                && target.toAbsolutePath().normalize().endsWith(node.name()))
                        .findAny();
        var shards = new ArrayList<Manifest.Shard>();
        for (Manifest.Shard shard : manifest.shards()) {
            int number = shard.owner().shard();
            if (engine.isEmpty() || engine.get().shards().contains(number)) {
                shards.add(shard);
            } else {
                notes.accept("Shard " + number + " is left out, since the backup's venue file doesn't give it to "
                        + engine.get().name() + ".");
            }
        }
        if (shards.isEmpty()) {
            throw new IllegalArgumentException(latest + " has none of the shards of " + target.getFileName());
        }
        return shards;
    }

    private static boolean isLeftByRestoreOfOthers(String name, List<Manifest.Shard> shards) {
        return name.equals(DraftFolder.VENUE_FILE)
                || (name.matches("shard-[0-9]+")
                        && shards.stream()
                                .noneMatch(shard ->
                                        name.equals("shard-" + shard.owner().shard())));
    }

    private List<Verifier.Report> assemble(
            List<Manifest.Shard> shards, Path dataFolder, Placer placer, Consumer<String> indexFlaws)
            throws IOException {
        var reports = new ArrayList<Verifier.Report>();
        for (Manifest.Shard shard : shards) {
            Replica copy = replicaIn(dataFolder, shard);
            placeFiles(shard, copy, placer, indexFlaws);
            trimIndex(shard, copy, indexFlaws);
            Verifier.Report report = Verifier.verify(copy);
            if (dropUnsoundIndex(shard, report, indexFlaws)) {
                report = Verifier.verify(copy);
            }
            reports.add(requireSound(shard, report));
        }
        return reports;
    }

    private void placeFiles(Manifest.Shard shard, Replica in, Placer placer, Consumer<String> indexFlaws)
            throws IOException {
        for (Manifest.Entry entry : shard.entries()) {
            Path source = sourceOf(shard, entry);
            if (Files.isRegularFile(source) && Files.size(source) == entry.bytes()) {
                placer.place(source, in.folder().resolve(entry.path()));
            } else if (shard.index().contains(entry)) {
                indexFlaws.accept(source + NOT_AS_SAVED);
            } else {
                throw new DamageException(source, "it" + NOT_AS_SAVED);
            }
        }
    }

    /** To what the backup that saved it had verified. Release 0.3.0 saved files that reach further. */
    private void trimIndex(Manifest.Shard shard, Replica copy, Consumer<String> indexFlaws) throws IOException {
        if (shard.index().isEmpty()) {
            return;
        }
        Path holder = holderOf(shard.index().get(0));
        try {
            Manifest saver = Manifest.read(holder);
            Manifest.Shard saved = saver.find(copy);
            if (saved != null && saver.id().equals(shard.index().get(0).holder())) {
                saved.verified().trimIndexOf(copy, new Replica(folderOf(shard, holder), shard.owner()));
                return;
            }
        } catch (DamageException | IllegalArgumentException unreadable) {
            // The events need only the latest manifest, so the restore goes on.
        }
        indexFlaws.accept(holder + " has lost the manifest that vouches for its ID index");
        dropIndex(copy);
    }

    private static void dropIndex(Replica copy) {
        var history = new FileDisk(copy.folder().resolve("history"));
        copy.ask(stored -> stored.index().filesReachingPast(0)).forEach(history::delete);
        history.syncFolder();
    }

    private boolean dropUnsoundIndex(Manifest.Shard shard, Verifier.Report report, Consumer<String> indexFlaws)
            throws IOException {
        List<Manifest.Entry> damaged = namedIn(report.findings(), shard.index());
        for (Manifest.Entry entry : damaged) {
            indexFlaws.accept(sourceOf(shard, entry) + " is damaged");
            Files.delete(report.replica().folder().resolve(entry.path()));
        }
        boolean isOfOtherEvents = report.findings().contains(Verifier.OTHER_INDEX);
        if (isOfOtherEvents) {
            indexFlaws.accept("the ID index of " + report.replica() + " is of other events");
            dropIndex(report.replica());
        }
        return isOfOtherEvents || !damaged.isEmpty();
    }

    private Verifier.Report requireSound(Manifest.Shard shard, Verifier.Report report) {
        if (report.findings().isEmpty()) {
            return report;
        }
        String finding = report.findings().get(0);
        Path holder = namedIn(List.of(finding), shard.entries()).stream()
                .map(this::holderOf)
                .findFirst()
                .orElse(latest);
        throw new DamageException(holder, "in shard " + shard.owner().shard() + ", " + finding);
    }

    private static List<Manifest.Entry> namedIn(List<String> findings, List<Manifest.Entry> entries) {
        return entries.stream()
                .filter(entry -> findings.stream().anyMatch(finding -> finding.startsWith(entry.path() + " ")))
                .toList();
    }

    private static Path folderOf(Manifest.Shard shard, Path backup) {
        int number = shard.owner().shard();
        return Manifest.folderOf(backup, number, Files.isDirectory(Manifest.folderOf(backup, number, true)));
    }

    private Path sourceOf(Manifest.Shard shard, Manifest.Entry entry) {
        Path folder = folderOf(shard, holderOf(entry).normalize());
        if (entry.path().contains("..") || Path.of(entry.path()).isAbsolute()) {
            throw new DamageException(latest, "its manifest names a file outside the backup");
        }
        return folder.resolve(entry.path());
    }

    private Path holderOf(Manifest.Entry entry) {
        Path backup = backupsById.get(entry.holder().toString());
        if (backup == null) {
            throw new IllegalArgumentException(latest + " depends on the backup whose backup-id is " + entry.holder()
                    + "; put that beside it, or name its place with --with");
        }
        return backup;
    }

    private static Replica replicaIn(Path dataFolder, Manifest.Shard shard) {
        return new Replica(Manifest.folderOf(dataFolder, shard.owner().shard(), false), shard.owner());
    }

    private static Path parentOf(Path file) {
        return Objects.requireNonNull(file.getParent());
    }
}
