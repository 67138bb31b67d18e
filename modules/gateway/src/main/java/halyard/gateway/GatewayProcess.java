package halyard.gateway;

import halyard.runtime.NettyLoop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.concurrent.CompletableFuture;

/** The life of a node of kind {@code gateway}. */
public final class GatewayProcess {
    private GatewayProcess() {}

    /** Serves clients. It ends only by throwing. */
    public static void run(Venue venue, GatewayNode node) {
        var failure = new CompletableFuture<Throwable>();
        try (var loop = new NettyLoop(node.name(), venue.tuning().spinNs(node.site()), failure::complete)) {
            loop.setBeat(venue.tuning().beatNs(node.site()));
            loop.wakePromptly();
            loop.logLongTurns();
            loop.start(started -> new Gateway(venue, node, started, GatewaySettings.DEFAULT));
            throw new IllegalStateException("the gateway failed", failure.join());
        }
    }
}
