package halyard.gateway.core;

import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The instruments that are listed now. It only grows, and is for the core's thread alone. */
public final class Instruments {
    private final List<Instrument> all = new ArrayList<>();
    private final Int2ObjectHashMap<Instrument> byId = new Int2ObjectHashMap<>();
    private final Map<String, Instrument> bySymbol = new HashMap<>();
    private final Map<String, Instrument> byFoldedSymbol = new HashMap<>();

    Instruments(List<Instrument> initial) {
        initial.forEach(this::add);
    }

    public @Nullable Instrument byId(int id) {
        return byId.get(id);
    }

    /** In any letter case. An exact match goes first. */
    public @Nullable Instrument bySymbol(String symbol) {
        Instrument exact = bySymbol.get(symbol);
        return exact != null ? exact : byFoldedSymbol.get(folded(symbol));
    }

    /** A live view, in the order in which they became known. */
    public List<Instrument> all() {
        return Collections.unmodifiableList(all);
    }

    /** Returns false, changing nothing, if the ID is listed already. */
    boolean add(Instrument instrument) {
        if (byId.containsKey(instrument.id())) {
            return false;
        }
        all.add(instrument);
        byId.put(instrument.id(), instrument);
        bySymbol.putIfAbsent(instrument.symbol(), instrument);
        byFoldedSymbol.putIfAbsent(folded(instrument.symbol()), instrument);
        return true;
    }

    private static String folded(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
