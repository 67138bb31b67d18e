package halyard.gateway.binary;

import halyard.gateway.base.FairPlaces;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.Meters;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import java.util.function.BiFunction;

/** What the binary connections of one thread share. */
final class Port {
    final GatewayCore core;
    final Loop loop;
    final Meters meters;
    final GatewaySettings settings;
    final FairPlaces places;
    final int shardCount;
    final RequestReader requests = new RequestReader();
    final ReportWriter reports;
    final StatusWriter statuses;
    final FeedWriter feed;
    final SessionWriter sessions;
    final EarlyLogons earlyLogons;
    final NewListings newListings = new NewListings();

    /** It keeps the compiler from dropping loads that are only for the cache. */
    long loaded;

    /** {@code acceptor} takes a link that has been kept waiting. */
    Port(GatewayCore core, Loop loop, Meters meters, BiFunction<Link, Arrival, LinkHandler> acceptor) {
        Venue venue = core.context.venue();
        this.core = core;
        this.loop = loop;
        this.meters = meters;
        settings = core.context.settings();
        places = core.context.limits().shared.connections;
        shardCount = venue.shardCount();
        reports = new ReportWriter(shardCount);
        statuses = new StatusWriter(shardCount);
        feed = new FeedWriter(shardCount);
        sessions = new SessionWriter(venue, core.context.site(), core.instruments(), loop);
        earlyLogons = new EarlyLogons(core, loop, acceptor);
    }
}
