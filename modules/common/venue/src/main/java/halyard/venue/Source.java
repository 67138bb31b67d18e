package halyard.venue;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Where a venue was read from, so that a mistake that is found later can still be given its line. */
public final class Source {
    static final Source NONE = new Source("the venue file", "");

    private final String file;
    private final String toml;
    /** Which [[instrument]] starts at each ID. */
    private final TreeMap<Integer, Integer> instrumentTables = new TreeMap<>();

    Source(String file, String toml) {
        this.file = file;
        this.toml = toml;
    }

    void noteInstrumentTable(int firstId) {
        instrumentTables.put(firstId, instrumentTables.size() + 1);
    }

    InvalidVenueException problem(Instrument instrument, String key, String cause) {
        Map.Entry<Integer, Integer> table = instrumentTables.floorEntry(instrument.id());
        return problem(new Spot("instrument", table == null ? 0 : table.getValue(), key), cause);
    }

    InvalidVenueException problem(Spot spot, String cause) {
        return problem(spot.lineIn(toml), cause);
    }

    InvalidVenueException problem(int line, String cause) {
        return new InvalidVenueException(file + (line > 0 ? ", line " + line : "") + ": " + cause);
    }

    /** Venues that say the same are equal, however they were written down. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Source;
    }

    @Override
    public int hashCode() {
        return 0;
    }

    @Override
    public String toString() {
        return file;
    }
}
