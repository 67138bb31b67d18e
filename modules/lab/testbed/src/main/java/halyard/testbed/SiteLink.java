package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.orders.Site;
import halyard.relay.LinkConditions;
import halyard.relay.RelayControl;
import halyard.relay.RelaySettings;
import halyard.runtime.Address;
import halyard.venue.Venue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The relay that stands in for the network between two sites. */
public record SiteLink(Site first, Site second, Address control, double roundTripMs, double jitterMs) {
    private static final int MAX_DELAY_MS = 10_000;

    public SiteLink {
        if (!(roundTripMs >= 0 && roundTripMs <= MAX_DELAY_MS && jitterMs >= 0 && jitterMs <= MAX_DELAY_MS)) {
            throw new ClusterException("a link's round trip and jitter must be from 0 to " + MAX_DELAY_MS + " ms");
        }
    }

    public String name() {
        return "link-" + first + "-" + second;
    }

    public RelaySettings relaySettings() {
        return RelaySettings.between(first, second, control).withDelay(duration(roundTripMs), duration(jitterMs));
    }

    /** Blocks every direction that the faults block. */
    void impose(Venue venue, NetworkFaults faults) {
        List<Site> senders = blockedSenders(faults);
        if (senders.size() == 2) {
            relay(venue).blockBoth();
        } else {
            senders.forEach(relay(venue)::block);
        }
    }

    /** Opens every direction that the faults don't block. */
    void relax(Venue venue, NetworkFaults faults) {
        RelayControl relay = relay(venue);
        if (!blockedSenders(faults).containsAll(relay.conditions().blockedFrom())) {
            relay.heal();
            impose(venue, faults);
        }
    }

    /** Until it is stretched again or its relay restarts. A factor of 1 is the link as it was made. */
    void stretch(Venue venue, double factor) {
        relay(venue).setDelay(duration(factor * roundTripMs), duration(jitterMs));
    }

    /** Until it is widened or its relay restarts. */
    void narrow(Venue venue, long bytesASecond) {
        relay(venue).setBandwidth(bytesASecond);
    }

    void widen(Venue venue) {
        narrow(venue, LinkConditions.UNLIMITED);
    }

    RelayControl relay(Venue venue) {
        return new RelayControl(control, venue.credentials().ofOperator());
    }

    private List<Site> blockedSenders(NetworkFaults faults) {
        return Stream.of(first, second)
                .filter(from -> faults.blocks(from, from == first ? second : first))
                .toList();
    }

    private static Duration duration(double ms) {
        return Duration.ofNanos(Math.round(ms * 1e6));
    }

    boolean joins(Site site) {
        return site == first || site == second;
    }

    List<Address> addresses(Venue venue) {
        List<Address> addresses = new ArrayList<>(List.of(control));
        for (int shard = 0; shard < venue.shardCount(); shard++) {
            addresses.add(venue.route(first, venue.replicaAddress(shard, second)));
            addresses.add(venue.route(second, venue.replicaAddress(shard, first)));
        }
        return addresses;
    }
}
