package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.time.Duration;

/**
 * The link between two sites.
 *
 * @param jitter the most that is added, at random, to a round trip; data is never reordered
 * @param inFlightBytes the most that each direction of a connection carries in one round trip, like a TCP window
 * @param control where {@link RelayControl} reaches the relay
 */
public record RelaySettings(
        Site first, Site second, Duration roundTrip, Duration jitter, int inFlightBytes, Address control) {
    public static final int DEFAULT_IN_FLIGHT_BYTES = 4 * 1024 * 1024;

    public RelaySettings {
        if (first == second) {
            throw new IllegalArgumentException("a link joins two different sites, not " + first + " to itself");
        }
        if (inFlightBytes < 1) {
            throw new IllegalArgumentException("the in-flight cap must be at least 1 byte, not " + inFlightBytes);
        }
        LinkConditions.checkDelay(roundTrip, jitter);
    }

    /** The usual link: 2 ms between North and South, 70 ms to West, and no jitter. */
    public static RelaySettings between(Site first, Site second, Address control) {
        Duration roundTrip = Duration.ofMillis(first == Site.WEST || second == Site.WEST ? 70 : 2);
        return new RelaySettings(first, second, roundTrip, Duration.ZERO, DEFAULT_IN_FLIGHT_BYTES, control);
    }

    public RelaySettings withDelay(Duration roundTrip, Duration jitter) {
        return new RelaySettings(first, second, roundTrip, jitter, inFlightBytes, control);
    }

    public RelaySettings withInFlightBytes(int inFlightBytes) {
        return new RelaySettings(first, second, roundTrip, jitter, inFlightBytes, control);
    }

    /** The site at the other end of the link. */
    Site opposite(Site site) {
        requireEnd(site);
        return site == first ? second : first;
    }

    void requireEnd(Site site) {
        if (site != first && site != second) {
            throw new IllegalArgumentException("this link joins " + first + " and " + second + ", not " + site);
        }
    }
}
