package halyard.dialects;

import halyard.load.dialect.Dialect;
import halyard.node.ScratchVenue;
import halyard.runtime.Security;
import halyard.venue.Venue;
import java.io.IOException;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What the dialects share. One object serves one run, on all of its threads. */
public abstract class TextDialect implements Dialect {
    private @Nullable Listing listing;

    @Override
    public void rehearse(BiConsumer<Venue, String> run) throws IOException {
        try (var scratch = ScratchVenue.start(Security.NONE, Set.of(service()))) {
            run.accept(scratch.venue(), ScratchVenue.KEY);
        }
    }

    protected synchronized Listing listingOf(Venue venue) {
        if (listing == null) {
            listing = new Listing(venue);
        }
        return listing;
    }
}
