package halyard.gateway.uplink;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Site;
import halyard.venue.Geography;
import halyard.venue.Venue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** The little that the links of a gateway's cores have in common. None of it is on the path of an order. Safe from any thread. */
public final class Uplink {
    /** With more near gateways than this, each has half the credit, since all of it may wait at one matcher. */
    private static final int MANY_GATEWAYS = 16;

    /** Far credit spends nearly all its time on the way. */
    private static final int FAR_CREDIT_TIMES = 8;

    public final Site site;
    public final GatewaySettings settings;
    public final SharedDefinitions definitions = new SharedDefinitions();

    final Venue venue;
    final CreditShares credit;
    final boolean sharesSockets;
    /** By shard, a bit for each site that the first core hears. None, unless all is well with its stream. */
    final AtomicIntegerArray heardByFirst;

    /** By shard, the latest that any core has heard of. See {@link KnownHistory}. */
    final AtomicLongArray knownPlaces;

    /** When it last looked, on the loops' clock. */
    volatile long firstLookedNs;

    private final AtomicBoolean hasCore = new AtomicBoolean();

    /** For a gateway with so many cores that send orders. Each has one socket to each crew of replicas. */
    public Uplink(Venue venue, Site site, GatewaySettings settings, int orderCores) {
        this(venue, site, settings, orderCores, true);
    }

    private Uplink(Venue venue, Site site, GatewaySettings settings, int orderCores, boolean sharesSockets) {
        this.venue = venue;
        this.site = site;
        this.settings = settings;
        this.sharesSockets = sharesSockets;
        heardByFirst = new AtomicIntegerArray(venue.shardCount());
        knownPlaces = new AtomicLongArray(venue.shardCount());
        credit = new CreditShares(venue.shardCount(), Math.max(1, orderCores));
    }

    /** For a core by itself. Each replica gets a plain connection. */
    public static Uplink ofOneCore(Venue venue, Site site, GatewaySettings settings) {
        return new Uplink(venue, site, settings, 1, false);
    }

    /** Counts a new core, and returns whether it is the first. */
    public boolean addCore() {
        return !hasCore.getAndSet(true);
    }

    /** How many attempts of each kind the replica in a site may have taken from this gateway and not released. */
    int creditWith(Site replica) {
        Geography geography = venue.geography();
        long near = venue.gateways().stream()
                .filter(node -> !geography.isFar(node.site()))
                .count();
        int parts = near <= MANY_GATEWAYS ? 1 : 2;
        return settings.credit() / parts * (geography.isFar(replica) == geography.isFar(site) ? 1 : FAR_CREDIT_TIMES);
    }
}
