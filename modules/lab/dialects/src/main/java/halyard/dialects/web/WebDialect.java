package halyard.dialects.web;

import halyard.load.dialect.Dialect;
import halyard.venue.Service;
import halyard.venue.Venue;
import org.jspecify.annotations.Nullable;

/** What the two dialects share. One object serves one run, on all of its threads. */
abstract class WebDialect implements Dialect {
    private Translator.@Nullable Listing listing;

    @Override
    public Service service() {
        return Service.HTTP;
    }

    synchronized Translator.Listing listingOf(Venue venue) {
        if (listing == null) {
            listing = new Translator.Listing(venue);
        }
        return listing;
    }
}
