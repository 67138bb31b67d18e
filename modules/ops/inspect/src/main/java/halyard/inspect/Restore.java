package halyard.inspect;

import halyard.runtime.FileDisk;
import halyard.runtime.FolderTree;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Puts together the data folder that a backup stands for, from it and the earlier ones that it depends on. */
public final class Restore {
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
        var reports = new ArrayList<Verifier.Report>();
        try (var draft = new DraftFolder(target, backupsById.values())) {
            for (Manifest.Shard shard : manifest.shards()) {
                Replica copy = replicaIn(draft.path, shard);
                forEachFile(shard, copy, (source, file) -> {
                    try (var from = new ReadOnlyDisk(parentOf(source))) {
                        draft.copyFile(
                                from, new FileDisk(parentOf(file)), String.valueOf(file.getFileName()), Long.MAX_VALUE);
                    }
                });
                Verifier.Report report = Verifier.verify(copy);
                if (dropDamagedIndex(shard, report, notes)) {
                    report = Verifier.verify(copy);
                }
                reports.add(requireSound(shard, report));
            }
            if (Files.exists(latest.resolve(DraftFolder.VENUE_FILE))) {
                draft.addVenueFile(latest.resolve(DraftFolder.VENUE_FILE));
            }
            draft.finish();
        }
        return reports;
    }

    /** Reads all that a restore would, where it lies. */
    public List<Verifier.Report> verify() throws IOException {
        var reports = new ArrayList<Verifier.Report>();
        Path links = Files.createTempDirectory("halyard-backup-");
        try {
            for (Manifest.Shard shard : manifest.shards()) {
                Replica linked = replicaIn(links, shard);
                forEachFile(shard, linked, (source, file) -> {
                    Files.createDirectories(parentOf(file));
                    Files.createSymbolicLink(file, source);
                });
                reports.add(requireSound(shard, Verifier.verify(linked)));
            }
        } finally {
            FolderTree.delete(links);
        }
        return reports;
    }

    private interface Placer {
        void place(Path source, Path file) throws IOException;
    }

    private void forEachFile(Manifest.Shard shard, Replica in, Placer placer) throws IOException {
        for (Manifest.Entry entry : shard.entries()) {
            Path source = sourceOf(shard, entry);
            if (Files.isRegularFile(source) && Files.size(source) == entry.bytes()) {
                placer.place(source, in.folder().resolve(entry.path()));
            } else if (!shard.index().contains(entry)) {
                throw new DamageException(source, "it is missing, or has another size than it was saved with");
            }
        }
    }

    private boolean dropDamagedIndex(Manifest.Shard shard, Verifier.Report report, Consumer<String> notes)
            throws IOException {
        List<Manifest.Entry> damaged = namedIn(report.findings(), shard.index());
        for (Manifest.Entry entry : damaged) {
            notes.accept(sourceOf(shard, entry) + " is damaged. It is left out, and the engine will rebuild it.");
            Files.delete(report.replica().folder().resolve(entry.path()));
        }
        return !damaged.isEmpty();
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

    private Path sourceOf(Manifest.Shard shard, Manifest.Entry entry) {
        Path backup = holderOf(entry).normalize();
        int number = shard.owner().shard();
        Path folder = Manifest.folderOf(backup, number, Files.isDirectory(Manifest.folderOf(backup, number, true)));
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
