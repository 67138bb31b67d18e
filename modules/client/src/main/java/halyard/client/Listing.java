package halyard.client;

import halyard.orders.Sharding;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What gateways have said: the venue, its instruments and the firm's accounts. To be sure of a new symbol, take a {@link HalyardClient#freshListing}. */
public record Listing(
        long venueId,
        int shardCount,
        int firstAccount,
        int lastAccount,
        Map<String, Integer> instrumentsBySymbol,
        Map<Integer, String> symbolsByInstrument,
        Map<String, Terms> termsBySymbol) {
    /** What one tick of a price and one lot of a quantity stand for. */
    public record Terms(BigDecimal tick, BigDecimal lot) {}

    /** Throws {@link IllegalArgumentException} for a symbol that this listing lacks. */
    public Terms termsOf(String symbol) {
        return find(termsBySymbol, symbol);
    }

    /** Throws {@link IllegalArgumentException} for a symbol that this listing lacks. */
    public int shardOf(String symbol) {
        return Sharding.shardOf(instrumentOf(symbol), shardCount);
    }

    /** Throws {@link IllegalArgumentException} for a symbol that this listing lacks. */
    public int instrumentOf(String symbol) {
        return find(instrumentsBySymbol, symbol);
    }

    /** An instrument that no gateway has named yet shows as {@code #} and its number. */
    public String symbolOf(int instrument) {
        String symbol = symbolsByInstrument.get(instrument);
        return symbol == null ? "#" + instrument : symbol;
    }

    boolean hasTheInstrumentsOf(Listing other) {
        return instrumentsBySymbol.equals(other.instrumentsBySymbol) && termsBySymbol.equals(other.termsBySymbol);
    }

    /** A symbol of this listing whose ID or terms the other gives differently, or whose ID it gives to another. */
    @Nullable
    String symbolChangedIn(Listing other) {
        return instrumentsBySymbol.keySet().stream()
                .filter(symbol -> differ(instrumentsBySymbol, other.instrumentsBySymbol, symbol)
                        || differ(symbolsByInstrument, other.symbolsByInstrument, instrumentOf(symbol))
                        || differ(termsBySymbol, other.termsBySymbol, symbol))
                .findFirst()
                .orElse(null);
    }

    private static <V> V find(Map<String, V> bySymbol, String symbol) {
        V value = bySymbol.get(symbol);
        if (value == null) {
            throw new IllegalArgumentException("no gateway has told this client of an instrument '" + symbol
                    + "'; if it is new, use freshListing()");
        }
        return value;
    }

    private static <K, V> boolean differ(Map<K, V> one, Map<K, V> other, K key) {
        V value = one.get(key);
        return value != null && !value.equals(other.getOrDefault(key, value));
    }

    /** With more instruments, by symbol. */
    Listing with(Map<String, Integer> more, Map<String, Terms> moreTerms) {
        var terms = new HashMap<>(termsBySymbol);
        terms.putAll(moreTerms);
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
                Collections.unmodifiableMap(symbols),
                Collections.unmodifiableMap(terms));
    }
}
