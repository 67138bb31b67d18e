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
        RateLimits rates) {}
