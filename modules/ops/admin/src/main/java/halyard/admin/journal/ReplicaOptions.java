package halyard.admin.journal;

import halyard.admin.LocalFolder;
import halyard.inspect.Names;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import halyard.orders.Site;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import halyard.venue.VenueFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Names the replicas that a command reads. Use it as a picocli mixin. */
final class ReplicaOptions {
    private static final String VENUE_FILE = "venue.toml";

    @Parameters(paramLabel = "FOLDER", description = "The same as --dir.")
    List<Path> plainFolders = new ArrayList<>();

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "A local cluster's folder, an engine's data folder, a shard-N in it, or a backup."
                    + " It may be repeated. Default: the default cluster.")
    List<Path> namedFolders = new ArrayList<>();

    @Option(names = "--venue", paramLabel = "F", description = "The venue file, if the folder doesn't have it.")
    @Nullable
    Path venueFile;

    @Option(names = "--site", paramLabel = "SITE", description = "Only this site's replicas.")
    @Nullable
    Site site;

    @Option(names = "--shard", paramLabel = "N", split = ",", description = "Only these shards.")
    Set<Integer> shards = new HashSet<>();

    @Option(names = "--as-is", description = "Takes the folders as they are, without checking that they are current.")
    boolean asIs;

    private @Nullable Venue venue;

    Replicas replicas() {
        if (plainFolders.isEmpty() && namedFolders.isEmpty()) {
            LocalFolder.requireVenueFile(LocalFolder.defaultPath());
        }
        var replicas = new Replicas(venue(), shards, site);
        for (Path folder : folders()) {
            if (isCluster(folder)) {
                var paths = new VenueFolder(folder.toAbsolutePath().normalize());
                VenueFile.read(paths.venueFile())
                        .engines()
                        .forEach(engine -> replicas.add(paths.data(engine.name()), engine));
            } else {
                replicas.add(folder);
            }
        }
        return replicas;
    }

    /**
     * The one that was given, or else a cluster's or the one above {@code data/}, or else a backup's. A folder that was
     * restored from a backup still holds that backup's, which is out of date.
     */
    Optional<Path> findVenueFile() {
        return venueFile != null
                ? Optional.of(venueFile)
                : Stream.concat(
                                folders().stream().flatMap(ReplicaOptions::liveVenueFiles),
                                folders().stream()
                                        .filter(ReplicaOptions::hasOwnVenueFile)
                                        .map(folder -> folder.resolve(VENUE_FILE)))
                        .findFirst();
    }

    /** Whether it is a backup, and has not been put in an engine's place. */
    static boolean isStoredBackup(Replica replica) {
        return replica.isBackup() && liveVenueFiles(replica.folder()).noneMatch(file -> isAnEngines(replica, file));
    }

    private static boolean isAnEngines(Replica replica, Path liveVenueFile) {
        var paths = new VenueFolder(liveVenueFile.toAbsolutePath().resolve("..").normalize());
        Path folder = replica.folder().toAbsolutePath().normalize();
        return VenueFile.read(liveVenueFile).engines().stream()
                .anyMatch(engine -> folder.startsWith(paths.data(engine.name())));
    }

    Names names(Replicas replicas) {
        Venue known = venue();
        if (known == null) {
            throw new IllegalArgumentException("give the venue file with --venue: it has the symbols, ticks and lots");
        }
        return new Names(known, replicas);
    }

    private @Nullable Venue venue() {
        if (venue == null) {
            venue = findVenueFile().map(VenueFile::read).orElse(null);
        }
        return venue;
    }

    private List<Path> folders() {
        List<Path> all = Stream.concat(plainFolders.stream(), namedFolders.stream())
                .distinct()
                .toList();
        return all.isEmpty() ? List.of(LocalFolder.defaultPath()) : all;
    }

    private static boolean isCluster(Path folder) {
        return Files.exists(folder.resolve(VENUE_FILE)) && Files.isDirectory(folder.resolve("data"));
    }

    private static Stream<Path> liveVenueFiles(Path folder) {
        if (isCluster(folder)) {
            return Stream.of(folder.resolve(VENUE_FILE));
        }
        return Stream.of(folder.resolve(".."), folder.resolve("../.."))
                .map(above -> above.toAbsolutePath().normalize())
                .filter(above -> above.endsWith("data"))
                .map(data -> data.resolveSibling(VENUE_FILE))
                .filter(Files::exists);
    }

    private static boolean hasOwnVenueFile(Path folder) {
        if (!Files.exists(folder.resolve(VENUE_FILE))) {
            return false;
        }
        var inside = new Replicas(null, Set.of(), null);
        inside.add(folder);
        return inside.all().stream().allMatch(Replica::isBackup);
    }
}
