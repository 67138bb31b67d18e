package halyard.gateway.directory;

import halyard.orders.Definitions;
import halyard.orders.Setting;
import halyard.venue.Instrument;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The instruments that the shards' journals list, as far as this core has heard. It is for the core's thread alone. */
public final class Instruments {
    private final Int2ObjectHashMap<Instrument> byId = new Int2ObjectHashMap<>();
    /** For the order path, where the map would miss the cache. */
    private final BitSet ids = new BitSet();

    private final Map<String, Instrument> bySymbol = new HashMap<>();
    private final Consumer<List<Instrument>> onListed;
    private @Nullable List<Instrument> sorted;
    private int version;

    public Instruments(Consumer<List<Instrument>> onListed) {
        this.onListed = onListed;
    }

    public @Nullable Instrument byId(int id) {
        return byId.get(id);
    }

    /** In any letter case. */
    public @Nullable Instrument bySymbol(String symbol) {
        return bySymbol.get(folded(symbol));
    }

    /** A negative number that stands for a symbol, whether or not this core has heard of it. */
    public static int unheardId(String symbol) {
        var checksum = new CRC32C();
        checksum.update(folded(symbol).getBytes(StandardCharsets.UTF_8));
        return (int) checksum.getValue() | Integer.MIN_VALUE;
    }

    /** The same for an instrument's symbol. An ID that isn't listed stands for itself. */
    public int unheardIdOf(int id) {
        Instrument instrument = byId.get(id);
        return instrument == null ? id : unheardId(instrument.symbol());
    }

    /** By rising ID. */
    public List<Instrument> all() {
        if (sorted == null) {
            sorted = byId.values().stream()
                    .sorted(Comparator.comparingInt(Instrument::id))
                    .toList();
        }
        return sorted;
    }

    /** Goes up with each change. */
    public int version() {
        return version;
    }

    public boolean has(int id) {
        return id > 0 && ids.get(id);
    }

    void list(List<Instrument> listed) {
        if (!listed.isEmpty()) {
            for (Instrument instrument : listed) {
                byId.put(instrument.id(), instrument);
                ids.set(instrument.id());
                bySymbol.put(folded(instrument.symbol()), instrument);
            }
            changed();
            onListed.accept(listed);
        }
    }

    /** A shard that an operator resumed may have lost its last listings. */
    public void forget(Definitions outdated) {
        for (Setting.Listing listing : outdated.listings()) {
            byId.remove(listing.instrument());
            ids.clear(listing.instrument());
            bySymbol.remove(folded(listing.symbol()));
        }
        changed();
    }

    private void changed() {
        sorted = null;
        version++;
    }

    private static String folded(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
