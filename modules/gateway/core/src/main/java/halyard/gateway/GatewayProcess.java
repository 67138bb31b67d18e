package halyard.gateway;

import halyard.gateway.binary.FeedDesk;
import halyard.gateway.core.Meters;
import halyard.runtime.NettyLoop;
import halyard.runtime.Trunks;
import halyard.venue.GatewayNode;
import halyard.venue.InvalidVenueException;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The life of a node of kind {@code gateway}. */
public final class GatewayProcess {
    private GatewayProcess() {}

    /** Serves clients. It ends only by throwing. */
    public static void run(VenueWatch watch, GatewayNode node, Meters meters, FeedDesk feeds) {
        Venue venue = watch.current();
        var failure = new CompletableFuture<Throwable>();
        try (var loop = new NettyLoop(node.name(), venue.tuning().spinNs(node.site()), failure::complete)) {
            loop.secureWith(watch.securityOf(node.name()));
            loop.setBeat(venue.tuning().beatNs(node.site()));
            loop.wakePromptly();
            loop.logLongTurns();
            loop.start(started -> {
                Trunks trunks = venue.waysOfGateway(node.site()).on(started);
                var gateway = new Gateway(venue, node, trunks, GatewaySettings.DEFAULT, meters, feeds);
                watch.listen(changed -> loop.execute(() -> gateway.update(changed)));
                watch.vetWith(changed -> vet(changed, gateway, loop));
                return trunks.around(nowNs -> {
                    long dueNs = gateway.work(nowNs);
                    gateway.requireSoundFile();
                    return dueNs;
                });
            });
            throw failure.join() instanceof InvalidVenueException refusal
                    ? refusal
                    : new IllegalStateException("the gateway failed", failure.join());
        }
    }

    private static void vet(Venue changed, Gateway gateway, NettyLoop loop) {
        try {
            CompletableFuture.runAsync(() -> gateway.vet(changed), loop::execute)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof InvalidVenueException refusal ? refusal : e;
        }
    }
}
