package halyard.dialects;

import halyard.load.dialect.Dialect;
import halyard.venue.Venue;
import org.jspecify.annotations.Nullable;

/** What the dialects share. One object serves one run, on all of its threads. */
public abstract class TextDialect implements Dialect {
    private @Nullable Listing listing;

    protected synchronized Listing listingOf(Venue venue) {
        if (listing == null) {
            listing = new Listing(venue);
        }
        return listing;
    }
}
