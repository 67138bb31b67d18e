package halyard.gateway.pool;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.ClientNode;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.List;
import java.util.function.BiPredicate;

/** How many threads of a gateway or feed node serve its clients. */
public final class PoolSize {
    /** Each costs the replicas packets, so beyond these it is better to add a gateway. */
    private static final int MOST_USUAL_CORES = 3;

    /** One more, if there is room, is kept for a crowd that comes from a lost site. See {@link Placement}. */
    private static final int MOST_ORDER_CORES = MOST_USUAL_CORES + 1;

    private static final int MOST_FEED_WORKERS = 16;

    private PoolSize() {}

    /** One core is left to the gateway's other threads. */
    public static int of(Venue venue, ClientNode gateway, int coresOfHost) {
        int most = gateway instanceof GatewayNode ? MOST_ORDER_CORES : MOST_FEED_WORKERS;
        return Math.max(1, Math.min(most, coresOfHost / nodesBeside(venue, gateway) - 1));
    }

    /** How many of a gateway's order cores are not the spare one. */
    public static int usualOf(int orderCores) {
        return Math.min(orderCores, MOST_USUAL_CORES);
    }

    /** The engines and gateways on its host that still run when it is busiest: when a near site other than its own is lost. */
    private static int nodesBeside(Venue venue, ClientNode gateway) {
        List<Site> near = venue.geography().near();
        Site lost = near.get(gateway.site() == near.get(0) ? 1 : 0);
        BiPredicate<Site, Address> isBeside = (site, address) -> site != lost
                && address.host().equalsIgnoreCase(gateway.address().host());
        long engines = venue.engines().stream()
                .filter(node -> isBeside.test(node.site(), node.address()))
                .count();
        long gateways = venue.gateways().stream()
                .filter(node -> isBeside.test(node.site(), node.address()))
                .count();
        return (int) Math.max(1, engines + gateways);
    }
}
