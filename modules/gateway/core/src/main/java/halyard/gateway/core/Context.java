package halyard.gateway.core;

import halyard.gateway.GatewaySettings;
import halyard.orders.Site;
import halyard.runtime.Loop;
import halyard.venue.Venue;

/** What every part of the core needs. */
record Context(
        Venue venue,
        Site site,
        Loop loop,
        GatewaySettings settings,
        AwakeClock clock,
        Meters meters,
        Instruments instruments,
        RateLimits rates) {

    /** The credit of this many gateways together is what a primary's matcher may have waiting. */
    private static final int GATEWAYS_AT_FULL_CREDIT = 4;
    /** Far credit spends nearly all its time on the way. */
    private static final int FAR_CREDIT_TIMES = 8;

    /** How many attempts of each kind the replica in a site may have taken from this gateway and not released. */
    int creditWith(Site replica) {
        long near = venue.gateways().stream()
                .filter(node -> node.site() != Site.WEST)
                .count();
        int parts = (int) Math.min(GATEWAYS_AT_FULL_CREDIT, Math.max(1, near / GATEWAYS_AT_FULL_CREDIT));
        return settings.credit() / parts * ((replica == Site.WEST) == (site == Site.WEST) ? 1 : FAR_CREDIT_TIMES);
    }
}
