package halyard.admin.journal;

import halyard.admin.ReplicaLink;
import halyard.inspect.Freshness;
import halyard.inspect.Freshness.Standing;
import halyard.inspect.Freshness.Verdict;
import halyard.inspect.Freshness.Word;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.Era;
import halyard.runtime.Security;
import halyard.shardprotocol.ReplicaFrames;
import halyard.venue.EngineNode;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import halyard.venue.VenueFolder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Gathers what can tell that a folder is stale: the venue file, the running replicas, and the folders beside it. */
final class FreshnessCheck {
    private final @Nullable Venue venue;
    private final List<Replica> folders;
    private final Map<Integer, List<Word>> wordsByShard;

    /** Asks the replicas now, so a folder is current if it has all that was acked before this. */
    FreshnessCheck(@Nullable Path venueFile, Replicas given, Consumer<String> notes) {
        folders = new ArrayList<>(given.all());
        if (venueFile == null) {
            venue = null;
            wordsByShard = Map.of();
        } else {
            venue = VenueFile.read(venueFile);
            wordsByShard = ask(venue, notes);
            addFoldersBeside(venueFile, venue);
        }
    }

    Verdict judge(Replica replica) {
        EngineNode former = formerEngineOf(replica);
        if (former != null) {
            return new Verdict(
                    Standing.BEHIND,
                    replica + " is stale in " + replica.folder() + ": the venue file no longer gives that shard to "
                            + former.name());
        }
        List<Word> words = wordsByShard.getOrDefault(replica.shard(), List.of());
        List<Replica> others = folders.stream()
                .filter(other ->
                        other.shard() == replica.shard() && !placeOf(other).equals(placeOf(replica)))
                .filter(other -> !other.isBackup() && formerEngineOf(other) == null)
                .toList();
        return new Freshness(replica).judge(words, others);
    }

    private @Nullable EngineNode formerEngineOf(Replica replica) {
        Path dataFolder = placeOf(replica).getParent();
        return venue == null || dataFolder == null
                ? null
                : venue.engines().stream()
                        .filter(engine -> dataFolder.endsWith(engine.name()))
                        .filter(engine -> !engine.shards().contains(replica.shard()))
                        .findAny()
                        .orElse(null);
    }

    private void addFoldersBeside(Path venueFile, Venue known) {
        Set<Path> given =
                Set.copyOf(folders.stream().map(FreshnessCheck::placeOf).toList());
        for (EngineNode engine : known.engines()) {
            var beside = new Replicas(known, Set.of(), null);
            try {
                beside.add(VenueFolder.beside(venueFile).data(engine.name()), engine);
                beside.all().stream()
                        .filter(replica -> !given.contains(placeOf(replica)))
                        .forEach(folders::add);
            } catch (IllegalArgumentException | UncheckedIOException unreadable) {
                // Nobody asked for these folders, so one that can't be read is only one witness fewer.
            }
        }
    }

    private static Map<Integer, List<Word>> ask(Venue venue, Consumer<String> notes) {
        try {
            Security security = venue.credentials().ofAnyMember();
            List<ShardState> shards = ReplicaLink.probeAll(venue, security);
            shards.stream()
                    .flatMap(shard -> shard.replicas().stream())
                    .filter(state -> state.note().contains(ReplicaFrames.OTHER_RELEASE))
                    .findFirst()
                    .ifPresent(state -> notes.accept("A running replica can't be asked how far it is: " + state));
            return shards.parallelStream()
                    .collect(Collectors.toMap(ShardState::id, shard -> wordsOf(shard, venue, security)));
        } catch (IllegalArgumentException noCredentials) {
            notes.accept("The running replicas can't be asked how far they are: " + noCredentials.getMessage());
            return Map.of();
        }
    }

    /** A replica that hears its primary may still lag far behind it, so one of them must have a peer confirm a position. */
    private static List<Word> wordsOf(ShardState shard, Venue venue, Security security) {
        List<Word> words = new ArrayList<>();
        for (ReplicaState state : shard.replicas()) {
            OptionalLong fresh = state.serves() && words.stream().noneMatch(Word::isFresh)
                    ? ReplicaLink.freshPosition(venue, security, shard.id(), state.site())
                    : OptionalLong.empty();
            if (state.serves() || state.phase() == ReplicaState.Standing.SEEKING) {
                words.add(new Word(
                        state.site(), Era.of(state.epoch()), fresh.orElse(state.position()), fresh.isPresent()));
            }
        }
        return words;
    }

    private static Path placeOf(Replica replica) {
        return replica.folder().toAbsolutePath().normalize();
    }
}
