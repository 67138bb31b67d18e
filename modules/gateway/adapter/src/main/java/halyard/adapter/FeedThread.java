package halyard.adapter;

import halyard.gateway.binary.BinaryServer;
import halyard.gateway.binary.FeedDesk;
import halyard.gateway.binary.Subscriber;
import halyard.gateway.core.GatewayCore;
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

    private final Host host;
    private final NettyLoop loop;
    private final OnDemandCore cores;
    private @Nullable GatewayCore core;
    private @Nullable BinaryServer server;

    private FeedThread(Host host, NettyLoop loop) {
        this.host = host;
        this.loop = loop;
        cores = new OnDemandCore(host, NAME, loop);
    }

    public static FeedDesk start(Host host) {
        NettyLoop loop = host.newLoop(NAME);
        loop.setBeat(Math.max(BEAT_NS, host.venue().current().tuning().beatNs(host.site())));
        loop.wakePromptly();

        loop.logLongTurns();
        var thread = new FeedThread(host, loop);
        loop.start(started -> thread);
        return (link, subscriber) -> {
            loop.takeOver(link, arrived -> thread.adopt(arrived, subscriber));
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
            server = new BinaryServer(
                    host.venue().current(), host.site(), loop, host.settings(), current, FeedDesk.NONE);
        }
        return server.adopt(link, subscriber);
    }
}
