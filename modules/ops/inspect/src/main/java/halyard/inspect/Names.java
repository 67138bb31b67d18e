package halyard.inspect;

import halyard.orders.Definitions;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import halyard.venue.Instrument;
import halyard.venue.Seed;
import halyard.venue.Venue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/** The symbols, steps and firms that give the history's numbers their meaning. */
public final class Names {
    private final Int2ObjectHashMap<Instrument> instruments = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<String> firms = new Int2ObjectHashMap<>();

    private final Map<String, String> cells = new HashMap<>();
    private final Set<Integer> learntShards = new HashSet<>();
    private final Venue venue;
    private final Replicas replicas;

    /** They come from the journals. The venue file speaks only for what was never seeded, and must not contradict them. */
    public Names(Venue venue, Replicas replicas) {
        this.venue = venue;
        this.replicas = replicas;
        venue.firms().forEach(firm -> firms.put(firm.id(), firm.name()));
    }

    /** In any letter case. */
    public Instrument instrument(String symbol) {
        Predicate<Instrument> named = instrument -> instrument.symbol().equalsIgnoreCase(symbol);
        Optional<Instrument> inFile = venue.instruments().stream().filter(named).findFirst();
        inFile.map(instrument -> Stream.of(shardOf(instrument)))
                .orElseGet(() -> replicas.all().stream().map(Replica::shard))
                .forEach(this::learn);
        return instruments.values().stream()
                .filter(named)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the venue has no instrument " + symbol));
    }

    /** Reads a shard's names, unless that was done. Throws if the venue file contradicts them. */
    public void learn(int shard) {
        if (learntShards.add(shard)) {
            read(shard);
        }
    }

    public int shardOf(Instrument instrument) {
        return Sharding.shardOf(instrument.id(), venue.shardCount());
    }

    /** Throws rather than guess a tick and a lot. */
    Instrument instrument(int id) {
        return find(id).orElseThrow(() -> new IllegalArgumentException(
                "instrument " + id + " has traded, but neither the journal nor the venue file gives its"
                        + " symbol, tick and lot; use a venue file that does"));
    }

    Optional<Instrument> find(int id) {
        if (!instruments.containsKey(id)) {
            read(Sharding.shardOf(id, venue.shardCount()));
        }
        return Optional.ofNullable(instruments.get(id));
    }

    /** The name of a session's firm as a cell, or its number if it left the venue file before the journal was seeded. */
    String firmOf(int session) {
        String name = firms.get(SessionKey.firm(session));
        return name == null ? Integer.toString(SessionKey.firm(session)) : cells.computeIfAbsent(name, Cells::text);
    }

    /** The same as plain text, by the firm's number. */
    String ofFirm(int firm) {
        return firms.getOrDefault(firm, Integer.toString(firm));
    }

    private void read(int shard) {
        Replica replica = replicas.best(shard);
        Definitions journal = Replay.retrying(() -> definitionsIn(replica));
        new Seed(venue).instrumentsWith(journal, shard).forEach(each -> instruments.put(each.id(), each));
        new Seed(venue).requireAgreesWith(journal.directory());
        Stream.concat(journal.accounts().stream(), journal.directory().accounts().stream())
                .forEach(each -> firms.put(each.firm(), each.name()));
    }

    private static Definitions definitionsIn(Replica replica) {
        return replica.ask(history -> {
            try (var replay = new Replay(replica)) {
                while (replay.nextFinal(history)) {}
                return replay.state.definitions();
            }
        });
    }

    /** A shard takes controls for an instrument that was never listed. It is shown by ID, in ticks and lots. */
    Instrument orUnlisted(int id) {
        return find(id).orElseGet(() -> new Instrument(id, "unlisted-" + id));
    }
}
