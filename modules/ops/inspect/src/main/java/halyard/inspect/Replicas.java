package halyard.inspect;

import halyard.history.StoredHistory;
import halyard.journal.ReplicaIdentity;
import halyard.journal.StoredJournal;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.venue.EngineNode;
import halyard.venue.Venue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas in some folders, which must all be of one venue. */
public final class Replicas {
    private static final Pattern SHARD_FOLDER = Pattern.compile("shard-([0-9]{1,3})");

    /** How far a replica has come. What an operator's override left out counts for less than what went on. */
    private record Reach(int era, long historyEnd) {}

    private final Set<Integer> shards;
    private final @Nullable Site site;
    private final @Nullable Venue venue;
    private final List<Replica> found = new ArrayList<>();
    private final List<DamageException> unreadable = new ArrayList<>();

    /**
     * @param shards the shards that are wanted; none means all
     * @param site the only site that is wanted, if any
     */
    public Replicas(@Nullable Venue venue, Set<Integer> shards, @Nullable Site site) {
        this.venue = venue;
        this.shards = shards;
        this.site = site;
    }

    /** Adds an engine's data folder, which must have each of that engine's shards, or one shard's folder in it. */
    public void add(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw new IllegalArgumentException(
                    folder + (Files.exists(folder) ? " is not a folder" : ": no such folder"));
        }
        List<Path> shardFolders = holdsReplica(folder) ? List.of(folder) : shardFoldersIn(folder);
        if (shardFolders.isEmpty()) {
            throw new IllegalArgumentException(folder + " holds no replica: it has no shard-N folder and no journal"
                    + (Manifest.isIn(folder) ? ". It is an incremental backup, for 'halyard journal restore'" : ""));
        }
        int known = found.size();
        shardFolders.forEach(each -> addShard(each, null));
        if (!shardFolders.contains(folder)) {
            enginesOf(folder, List.copyOf(found.subList(known, found.size())))
                    .flatMap(engine -> engine.shards().stream())
                    .map(shard -> folder.resolve("shard-" + shard))
                    .filter(expected -> !shardFolders.contains(expected))
                    .forEach(missing -> addShard(missing, null));
        }
    }

    /** Adds the data folder of an engine, which must have each of that engine's shards. */
    public void add(Path folder, EngineNode engine) {
        if (site == null || site == engine.site()) {
            engine.shards().forEach(shard -> addShard(folder.resolve("shard-" + shard), engine.site()));
        }
    }

    /** By shard, then site. */
    public List<Replica> all() {
        if (found.isEmpty() && unreadable.isEmpty()) {
            throw new IllegalArgumentException("no replica there is of that shard and site");
        }
        for (int shard : shards) {
            if (unreadable.isEmpty() && found.stream().noneMatch(replica -> replica.shard() == shard)) {
                throw new IllegalArgumentException("no replica there is of shard " + shard);
            }
        }
        return found.stream()
                .sorted(Comparator.comparingInt(Replica::shard).thenComparing(Replica::site))
                .toList();
    }

    /** The folders that should hold a replica, and can't be told to. */
    public List<DamageException> unreadable() {
        return unreadable;
    }

    /** The shards that were asked for, or else all of the venue's. */
    public List<Integer> wantedShards() {
        if (!shards.isEmpty()) {
            return shards.stream().sorted().toList();
        }
        if (all().isEmpty()) {
            throw unreadable.get(0);
        }
        return IntStream.range(0, found.get(0).owner().shardCount()).boxed().toList();
    }

    /** The replica of a shard that has come furthest. */
    public Replica best(int shard) {
        return found.stream()
                .filter(replica -> replica.shard() == shard)
                .max(Comparator.comparing(Replica::hasAlarm, Comparator.reverseOrder())
                        .thenComparing(
                                Replicas::reach,
                                Comparator.comparingInt(Reach::era).thenComparingLong(Reach::historyEnd)))
                .orElseThrow(() -> unreadable.isEmpty()
                        ? new IllegalArgumentException(
                                "shard " + shard + " is needed, and is not among the folders and shards given")
                        : unreadable.get(0));
    }

    /** The engine that a data folder is named after, or else those that the venue file gives its replicas to. */
    private Stream<EngineNode> enginesOf(Path folder, List<Replica> inside) {
        List<EngineNode> engines = venue == null ? List.of() : venue.engines();
        Predicate<EngineNode> named =
                engine -> folder.toAbsolutePath().normalize().endsWith(engine.name());
        Predicate<EngineNode> owns = engine -> inside.stream()
                .anyMatch(replica ->
                        replica.site() == engine.site() && engine.shards().contains(replica.shard()));
        return engines.stream()
                .filter(engines.stream().anyMatch(named) ? named : owns)
                .filter(engine -> site == null || site == engine.site());
    }

    private void addShard(Path folder, @Nullable Site expectedSite) {
        Matcher name = SHARD_FOLDER.matcher(String.valueOf(folder.getFileName()));
        Integer named = name.matches() ? Integer.valueOf(name.group(1)) : null;
        if (named != null && !isWanted(named)) {
            return;
        }
        try {
            if (!holdsReplica(folder)) {
                throw new DamageException(folder, "the folder is missing or empty");
            }
            Replica replica = Replica.at(folder);
            requireSameVenue(replica);
            if ((named != null && named != replica.shard())
                    || (expectedSite != null && expectedSite != replica.site())) {
                throw new IllegalArgumentException(folder + " is in the wrong place: it holds " + replica);
            }
            if (isWanted(replica.shard()) && (site == null || site == replica.site())) {
                found.add(replica);
            }
        } catch (DamageException e) {
            unreadable.add(e);
        }
    }

    private boolean isWanted(int shard) {
        return shards.isEmpty() || shards.contains(shard);
    }

    private void requireSameVenue(Replica replica) {
        ReplicaIdentity owner = replica.owner();
        ReplicaIdentity first = found.isEmpty() ? owner : found.get(0).owner();
        long id = venue == null ? first.venueId() : venue.id();
        int shardCount = venue == null ? first.shardCount() : venue.shardCount();
        if (owner.venueId() != id || owner.shardCount() != shardCount) {
            throw new IllegalArgumentException(
                    "%s belongs to venue %016x with %d shards, but %s is of venue %016x with %d"
                            .formatted(
                                    replica.folder(),
                                    owner.venueId(),
                                    owner.shardCount(),
                                    venue == null ? found.get(0).folder() : "the venue file",
                                    id,
                                    shardCount));
        }
    }

    private static Reach reach(Replica replica) {
        return new Reach(Era.of(replica.askJournal(StoredJournal::incarnation)), replica.ask(StoredHistory::end));
    }

    private static boolean holdsReplica(Path folder) {
        try (var disk = new ReadOnlyDisk(folder)) {
            return Stream.concat(disk.journal().list().stream(), disk.history().list().stream())
                    .anyMatch(name -> name.matches("state|segment-[0-9]+|events-[0-9a-f]+"));
        }
    }

    private static List<Path> shardFoldersIn(Path folder) {
        try (Stream<Path> paths = Files.list(folder)) {
            return paths.filter(path ->
                            SHARD_FOLDER.matcher(path.getFileName().toString()).matches())
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
