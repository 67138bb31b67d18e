package halyard.engine.sequencer;

import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.venue.Venue;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;

/** Which venue file this engine has, and which each gateway on its links, by {@link Venue#fingerprint}. */
public final class VenueFiles {
    private final String engine;
    private final Map<Link, Long> ofGateways = new HashMap<>();
    private volatile long own;

    public VenueFiles(Venue venue, int shard, Site site) {
        engine = venue.engineOf(shard, site).name();
        follow(venue);
    }

    /** From any thread, since a large file would hold up the sequencer's. */
    public void follow(Venue changed) {
        own = changed.fingerprint();
    }

    void hear(Link gateway, long fingerprint) {
        ofGateways.put(gateway, fingerprint);
    }

    void forget(Link link) {
        ofGateways.remove(link);
    }

    String nodesWithout(long fingerprint) {
        var nodes = new TreeSet<String>();
        ofGateways.forEach((link, theirs) -> {
            if (theirs != fingerprint) {
                nodes.add(link.memberName());
            }
        });
        if (own != fingerprint) {
            nodes.add(engine);
        }
        return String.join(" ", nodes);
    }
}
