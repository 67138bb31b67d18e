package halyard.monitor;

import halyard.adapter.Adapter;
import halyard.adapter.Host;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;

/** Serves a node's health, readiness and metrics, and on a gateway the console, from a thread of its own. */
public final class MonitorAdapter implements Adapter {
    @Override
    public Service service() {
        return Service.MONITOR;
    }

    @Override
    public void start(Host host, Address address) {
        start(host, address, host.newLoop(Service.MONITOR));
    }

    static void start(Host host, Address address, NettyLoop loop) {
        loop.start(started -> {
            var routes = new Routes(key -> host.venue().current().isOperatorKey(key));
            routes.open("/healthz", reply -> reply.accept(Reply.OK));
            Duty watch = host.venue().current().engines().stream()
                    .filter(engine -> engine.name().equals(host.name()))
                    .findAny()
                    .<Duty>map(engine -> EngineMonitor.serve(
                            host.venue().current(),
                            engine,
                            host.venue().securityOf(host.name()),
                            DiskWatch.start(host.folders()),
                            loop,
                            routes))
                    .orElseGet(() -> GatewayMonitor.serve(host, loop, routes));
            loop.sockets().listenForClients(address, new HttpServer(routes, loop)::accept);
            return watch;
        });
    }
}
