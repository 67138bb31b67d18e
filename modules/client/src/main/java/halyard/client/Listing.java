package halyard.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** What gateways have said: the venue, its instruments and the firm's accounts. */
public record Listing(
        long venueId,
        int shardCount,
        int firstAccount,
        int lastAccount,
        Map<String, Integer> instrumentsBySymbol,
        Map<Integer, String> symbolsByInstrument) {

    /** Throws {@link IllegalArgumentException} for a symbol that isn't listed. */
    public int instrumentOf(String symbol) {
        Integer instrument = instrumentsBySymbol.get(symbol);
        if (instrument == null) {
            throw new IllegalArgumentException("no instrument is listed as '" + symbol + "'");
        }
        return instrument;
    }

    /** An instrument that no gateway has named yet shows as {@code #} and its number. */
    public String symbolOf(int instrument) {
        String symbol = symbolsByInstrument.get(instrument);
        return symbol == null ? "#" + instrument : symbol;
    }

    /** With more instruments, by symbol. */
    Listing with(Map<String, Integer> more) {
        var instruments = new LinkedHashMap<>(instrumentsBySymbol);
        instruments.putAll(more);
        var symbols = new HashMap<Integer, String>();
        instruments.forEach((symbol, instrument) -> symbols.put(instrument, symbol));
        return new Listing(
                venueId,
                shardCount,
                firstAccount,
                lastAccount,
                Collections.unmodifiableMap(instruments),
                Collections.unmodifiableMap(symbols));
    }
}
