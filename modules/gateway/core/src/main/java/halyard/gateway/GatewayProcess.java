package halyard.gateway;

import halyard.gateway.binary.FeedDesk;
import halyard.gateway.core.Meters;
import halyard.gateway.core.directory.Logins;
import halyard.runtime.NettyLoop;
import halyard.runtime.Trunks;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.util.concurrent.CompletableFuture;

/** The life of a node of kind {@code gateway}. */
public final class GatewayProcess {
    private GatewayProcess() {}

    /** Serves clients. It ends only by throwing. */
    public static void run(VenueWatch watch, GatewayNode node, Logins logins, Meters meters, FeedDesk feeds) {
        Venue venue = watch.current();
        var failure = new CompletableFuture<Throwable>();
        try (var loop = new NettyLoop(node.name(), venue.tuning().spinNs(node.site()), failure::complete)) {
            loop.secureWith(watch.securityOf(node.name()));
            loop.setBeat(venue.tuning().beatNs(node.site()));
            loop.wakePromptly();
            loop.logLongTurns();
            loop.start(started -> {
                Trunks trunks = venue.waysOfGateway(node.site()).on(started);
                var gateway = new Gateway(venue, node, trunks, GatewaySettings.DEFAULT, logins, meters, feeds);
                watch.listen(changed -> loop.execute(() -> gateway.update(changed)));
                return trunks.around(gateway);
            });
            throw new IllegalStateException("the gateway failed", failure.join());
        }
    }
}
