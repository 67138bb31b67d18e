package halyard.inspect;

import halyard.history.StoredHistory;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.util.List;
import java.util.Optional;
import org.agrona.collections.Int2ObjectHashMap;

/** The symbols, steps and firms that give the history's numbers their meaning. */
public final class Names {
    private final Int2ObjectHashMap<Instrument> instruments = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<String> firms = new Int2ObjectHashMap<>();

    private final int shardCount;

    private final Replicas replicas;

    /** The replicas are asked about instruments that were listed while the venue ran. */
    public Names(Venue venue, Replicas replicas) {
        this.replicas = replicas;
        shardCount = venue.shardCount();
        venue.instruments().forEach(instrument -> instruments.put(instrument.id(), instrument));
        venue.firms().forEach(firm -> firms.put(firm.id(), Cells.text(firm.name())));
    }

    /** In any letter case. */
    public Instrument instrument(String symbol) {
        return find(symbol)
                .or(() -> {
                    replicas.all().stream().map(Replica::shard).distinct().forEach(this::learnListings);
                    return find(symbol);
                })
                .orElseThrow(() -> new IllegalArgumentException("the venue has no instrument " + symbol));
    }

    public int shardOf(Instrument instrument) {
        return Sharding.shardOf(instrument.id(), shardCount);
    }

    /** Throws rather than guess a tick and a lot. */
    Instrument instrument(int id) {
        if (!instruments.containsKey(id)) {
            learnListings(Sharding.shardOf(id, shardCount));
        }
        Instrument instrument = instruments.get(id);
        if (instrument == null) {
            throw new IllegalArgumentException("instrument " + id + " has traded, but the venue file doesn't give its"
                    + " symbol, tick and lot; use a venue file that does");
        }
        return instrument;
    }

    /** The name of a session's firm as a cell, or its number if the firm has left the venue file. */
    String firmOf(int session) {
        String name = firms.get(SessionKey.firm(session));
        return name == null ? Integer.toString(SessionKey.firm(session)) : name;
    }

    private Optional<Instrument> find(String symbol) {
        return instruments.values().stream()
                .filter(instrument -> instrument.symbol().equalsIgnoreCase(symbol))
                .findFirst();
    }

    private void learnListings(int shard) {
        Replica replica = replicas.best(shard);
        for (Setting.Listing each : Replay.retrying(() -> listingsIn(replica))) {
            instruments.putIfAbsent(
                    each.instrument(),
                    new Instrument(each.instrument(), each.symbol(), Step.parse(each.tick()), Step.parse(each.lot())));
        }
    }

    private static List<Setting.Listing> listingsIn(Replica replica) {
        long historyEnd = replica.ask(StoredHistory::end);
        try (var replay = new Replay(replica)) {
            while (replay.isNextFinal(historyEnd)) {
                replay.next();
            }
            return replay.state.listings();
        }
    }
}
