package halyard.adapter;

import halyard.gateway.binary.BinaryServer;
import halyard.gateway.binary.FeedDesk;
import halyard.gateway.core.GatewayCore;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.runtime.Trunks;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.concurrent.CompletableFuture;

/** The life of a node of kind {@code gateway}. */
public final class GatewayProcess {
    private GatewayProcess() {}

    /** Serves binary clients. It ends only by throwing. */
    public static void run(Host host, Address address) {
        Tuning tuning = host.venue().current().tuning();
        FeedDesk feeds = FeedThread.start(host);
        var failure = new CompletableFuture<Throwable>();
        try (var loop = new NettyLoop(host.name(), tuning.spinNs(host.site()), failure::complete)) {
            loop.secureWith(host.venue().securityOf(host.name()));
            loop.setBeat(tuning.beatNs(host.site()));
            loop.wakePromptly();
            loop.logLongTurns();
            loop.start(started -> listen(host, loop, address, feeds));
            throw new IllegalStateException("the gateway failed", failure.join());
        }
    }

    /** Call it on the loop's thread, and run what it returns in each turn. */
    public static Duty listen(Host host, ChannelLoop listener, Address address, FeedDesk feeds) {
        return host.<BinaryServer>startPool(
                "binary",
                listener,
                (loop, thread) -> {
                    Venue venue = host.venue().forDialling();
                    Trunks trunks = venue.waysOfGateway(host.site()).on(loop);
                    var core = new GatewayCore(
                            venue, host.logins(), host.site(), trunks, host.settings(), thread.meters());
                    var server = new BinaryServer(thread, core, trunks.around(core), feeds);
                    host.venue().listen(changed -> loop.execute(() -> server.update(changed)));
                    return server;
                },
                server -> server.listen(address));
    }
}
