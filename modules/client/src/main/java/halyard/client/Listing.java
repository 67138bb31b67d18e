package halyard.client;

import java.util.Map;

/** What a gateway says at logon: the venue, its instruments and the firm's accounts. */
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

    /** An instrument that was listed after the logon shows as {@code #} and its number. */
    public String symbolOf(int instrument) {
        String symbol = symbolsByInstrument.get(instrument);
        return symbol == null ? "#" + instrument : symbol;
    }
}
