package halyard.gateway.core;

import halyard.gateway.GatewaySettings;
import halyard.gateway.core.directory.Instruments;
import halyard.gateway.core.orders.RateLimits;
import halyard.gateway.core.uplink.WorkerPort;
import halyard.orders.Site;
import halyard.runtime.Loop;
import halyard.venue.Venue;

/** What every part of the core needs. */
public record Context(
        Venue venue,
        Site site,
        Loop loop,
        WorkerPort uplink,
        GatewaySettings settings,
        AwakeClock clock,
        Meters meters,
        Instruments instruments,
        CoreLimits limits,
        RateLimits rates) {}
