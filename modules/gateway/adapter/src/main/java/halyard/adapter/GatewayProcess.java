package halyard.adapter;

import halyard.gateway.binary.BinaryServer;
import halyard.gateway.binary.FeedDesk;
import halyard.gateway.core.GatewayCore;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.venue.Tuning;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The life of a node of kind {@code gateway}. */
public final class GatewayProcess {
    private GatewayProcess() {}

    /** Serves binary clients. The other services start once its own workers have. It ends only by throwing. */
    public static void run(Host host, Address address, Runnable startOthers) {
        Tuning tuning = host.venue().current().tuning();
        FeedDesk feeds = FeedThread.start(host);
        var failure = new CompletableFuture<Throwable>();
        try (var loop = new NettyLoop(host.name(), tuning.spinNs(host.site()), failure::complete)) {
            loop.secureWith(host.venue().securityOf(host.name()));
            loop.setBeat(tuning.beatNs(host.site()));
            loop.wakePromptly();
            loop.logLongTurns();
            loop.start(started -> startPool(host, loop, feeds, server -> {
                startOthers.run();
                server.listen(address);
            }));
            throw new IllegalStateException("the gateway failed", failure.join());
        }
    }

    /** Call it on the loop's thread, and run what it returns in each turn. */
    public static Duty listen(Host host, ChannelLoop listener, Address address, FeedDesk feeds) {
        return startPool(host, listener, feeds, server -> server.listen(address));
    }

    private static Duty startPool(Host host, ChannelLoop listener, FeedDesk feeds, Consumer<BinaryServer> listen) {
        return host.<BinaryServer>startPool(
                "binary",
                listener,
                (loop, thread) -> {
                    GatewayCore core = host.newCore(loop, thread.meters());
                    var server = new BinaryServer(thread, core, core, feeds);
                    host.venue().listen(changed -> loop.execute(() -> server.update(changed)));
                    return server;
                },
                listen);
    }
}
