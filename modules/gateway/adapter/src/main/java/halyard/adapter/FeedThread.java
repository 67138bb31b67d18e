package halyard.adapter;

import halyard.gateway.binary.BinaryServer;
import halyard.gateway.binary.FeedDesk;
import halyard.gateway.binary.Subscriber;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.pool.PoolThread;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.NettyLoop;
import org.jspecify.annotations.Nullable;

/** Serves the binary connections that only read the feed. It alone then takes the whole venue's events, and no ack waits for them. */
public final class FeedThread implements Duty {
    private static final String NAME = "feed";
    /** A busy feed then leaves in fewer, fuller packets. A quiet one is not held back. */
    private static final long BEAT_NS = 200_000;

    private final PoolThread<BinaryServer> own;
    private final OnDemandCore cores;
    private @Nullable GatewayCore core;
    private @Nullable BinaryServer server;

    private FeedThread(Host host, NettyLoop loop) {
        own = PoolThread.alone(loop, host.metersOf(NAME));
        cores = new OnDemandCore(host, own.meters(), loop);
    }

    public static FeedDesk start(Host host) {
        NettyLoop loop = host.newLoop(NAME);
        loop.setBeat(Math.max(BEAT_NS, host.venue().current().tuning().beatNs(host.site())));
        loop.wakePromptly();

        loop.logLongTurns();
        var thread = new FeedThread(host, loop);
        loop.start(started -> thread);
        return (link, subscriber) -> {
            link.detach().attach(loop, arrived -> thread.adopt(arrived, subscriber));
            return true;
        };
    }

    @Override
    public long work(long nowNs) {
        long dueNs = cores.work(nowNs);
        if (server != null) {
            server.serveStrangers();
        }
        return dueNs;
    }

    private LinkHandler adopt(Link link, Subscriber subscriber) {
        GatewayCore current = cores.demand();
        if (server == null || !current.equals(core)) {
            core = current;
            server = new BinaryServer(own, current, cores, FeedDesk.NONE);
        }
        return server.adopt(link, subscriber);
    }
}
