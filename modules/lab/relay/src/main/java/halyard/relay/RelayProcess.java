package halyard.relay;

import halyard.venue.Venue;
import java.util.concurrent.CompletableFuture;

/** The life of a node of kind {@code link}. */
public final class RelayProcess {
    private RelayProcess() {}

    /** Serves the venue's routes between two sites. It ends only by throwing. */
    public static void run(Venue venue, RelaySettings settings) {
        var failure = new CompletableFuture<Throwable>();
        try (Relay relay = new Relay(settings, venue.credentials().ofOperator(), failure::complete)) {
            relay.start(Route.across(venue, settings));
            throw new IllegalStateException("the relay failed", failure.join());
        }
    }
}
