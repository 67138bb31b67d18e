package halyard.dialects;

import halyard.venue.Instrument;
import halyard.venue.Venue;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;

/** A venue's instruments. Building it for each connection would delay the move to another gateway. */
public final class Listing {
    private final Int2ObjectHashMap<Instrument> byId = new Int2ObjectHashMap<>();
    private final Map<String, Instrument> bySymbol = new HashMap<>();

    Listing(Venue venue) {
        for (Instrument instrument : venue.instruments()) {
            byId.put(instrument.id(), instrument);
            bySymbol.put(instrument.symbol(), instrument);
        }
    }

    public Instrument byId(int id) {
        return Objects.requireNonNull(byId.get(id));
    }

    public Instrument bySymbol(String symbol) {
        return Objects.requireNonNull(bySymbol.get(symbol));
    }

    /** The whole venue's feed also has the instruments that an operator has listed, which no load trades. */
    public boolean has(String symbol) {
        return bySymbol.containsKey(symbol);
    }
}
