package halyard.gateway.core;

import halyard.gateway.GatewaySettings;
import halyard.gateway.core.directory.Instruments;
import halyard.gateway.core.orders.RateLimits;
import halyard.orders.Site;
import halyard.runtime.Loop;
import halyard.venue.Venue;

/** What every part of the core needs. */
public record Context(
        Venue venue,
        Site site,
        Loop loop,
        GatewaySettings settings,
        AwakeClock clock,
        Meters meters,
        Instruments instruments,
        RateLimits rates) {

    /** From this many near gateways on, each has half the credit, since all of it may wait at one matcher. */
    private static final int MANY_GATEWAYS = 8;
    /** Far credit spends nearly all its time on the way. */
    private static final int FAR_CREDIT_TIMES = 8;

    /** How many attempts of each kind the replica in a site may have taken from this gateway and not released. */
    public int creditWith(Site replica) {
        long near = venue.gateways().stream()
                .filter(node -> node.site() != Site.WEST)
                .count();
        int parts = near < MANY_GATEWAYS ? 1 : 2;
        return settings.credit() / parts * ((replica == Site.WEST) == (site == Site.WEST) ? 1 : FAR_CREDIT_TIMES);
    }
}
