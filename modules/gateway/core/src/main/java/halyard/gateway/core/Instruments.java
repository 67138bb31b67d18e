package halyard.gateway.core;

import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The instruments that are listed now. It only grows, and is for the core's thread alone. */
public final class Instruments {
    private final List<Instrument> all = new ArrayList<>();
    private final Int2ObjectHashMap<Instrument> byId = new Int2ObjectHashMap<>();
    private final Map<String, Instrument> bySymbol = new HashMap<>();
    private final Consumer<Instrument> onListed;
    private int version;

    Instruments(List<Instrument> initial, Consumer<Instrument> onListed) {
        this.onListed = onListed;
        initial.forEach(this::add);
    }

    public @Nullable Instrument byId(int id) {
        return byId.get(id);
    }

    /** In any letter case. */
    public @Nullable Instrument bySymbol(String symbol) {
        return bySymbol.get(folded(symbol));
    }

    /** A live view, in the order in which they became known. */
    public List<Instrument> all() {
        return Collections.unmodifiableList(all);
    }

    /** Goes up with each change. */
    public int version() {
        return version;
    }

    /** Takes a listing from a shard's journal. It wins over the venue file, since orders may rest under its terms. */
    void list(Instrument instrument) {
        Instrument before = byId.get(instrument.id());
        if (instrument.equals(before)) {
            return;
        }
        if (before != null) {
            all.remove(before);
            bySymbol.remove(folded(before.symbol()), before);
        }
        add(instrument);
        version++;
        onListed.accept(instrument);
    }

    private void add(Instrument instrument) {
        all.add(instrument);
        byId.put(instrument.id(), instrument);
        bySymbol.put(folded(instrument.symbol()), instrument);
    }

    private static String folded(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
