package halyard.client;

import halyard.clientprotocol.ListingDigest;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;

/** What a gateway's Listing frames say. */
final class ListedInstruments {
    static final ListedInstruments NONE =
            new ListedInstruments(0, new Listing(0, 0, 0, 0, Map.of(), Map.of(), Map.of()));

    /** The maps take most of a megabyte, so a program's sessions share them. */
    private static volatile ListedInstruments latest = NONE;

    final long digest;
    private final Listing maps;

    private ListedInstruments(long digest, Listing maps) {
        this.digest = digest;
        this.maps = maps;
    }

    static ListedInstruments ofLogon(List<byte[]> frames) {
        long digest = ListingDigest.of(frames);
        ListedInstruments known = latest;
        if (known.digest != digest) {
            known = new ListedInstruments(digest, add(NONE.maps, frames));
            latest = known;
        }
        return known;
    }

    static Listing add(Listing known, List<byte[]> frames) {
        var instruments = new LinkedHashMap<String, Integer>();
        var terms = new HashMap<String, Listing.Terms>();
        for (byte[] frame : frames) {
            for (var entry : new ListingDecoder()
                    .wrapAndApplyHeader(new UnsafeBuffer(frame), 0, new MessageHeaderDecoder())
                    .instruments()) {
                int instrument = entry.instrument();
                var stated = new Listing.Terms(
                        BigDecimal.valueOf(entry.tickDigits(), entry.tickScale()),
                        BigDecimal.valueOf(entry.lotDigits(), entry.lotScale()));
                String symbol = entry.symbol();
                instruments.put(symbol, instrument);
                terms.put(symbol, stated);
            }
        }
        return known.with(instruments, terms);
    }

    Listing at(LogonAcceptedDecoder logon) {
        return new Listing(
                logon.venueId(),
                logon.shardCount(),
                logon.firstAccount(),
                logon.lastAccount(),
                maps.instrumentsBySymbol(),
                maps.symbolsByInstrument(),
                maps.termsBySymbol());
    }
}
