package halyard.dialects;

import halyard.load.dialect.Dialect;
import halyard.node.ScratchVenue;
import halyard.runtime.Security;
import halyard.venue.Venue;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** What the dialects share. One object serves one run, on all of its threads. */
public abstract class TextDialect implements Dialect {
    private final Map<Long, Listing> listingsByVenue = new ConcurrentHashMap<>();

    @Override
    public void rehearse(BiConsumer<Venue, String> run) throws IOException {
        try (var scratch = ScratchVenue.start(Security.NONE, Set.of(service()))) {
            run.accept(scratch.venue(), ScratchVenue.KEY);
        }
    }

    protected Listing listingOf(Venue venue) {
        return listingsByVenue.computeIfAbsent(venue.id(), absent -> new Listing(venue));
    }
}
