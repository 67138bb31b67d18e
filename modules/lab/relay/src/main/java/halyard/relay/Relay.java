package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Carries TCP connections between two sites with the delay, the window, the bandwidth and the faults of a real link. */
public final class Relay implements AutoCloseable {
    private static final int CORES_PER_LANE = 8;
    private static final int MAX_LANES = 2;
    /** Nodes send few, large writes down a link this long, and one lane carries them. */
    private static final Duration LONG_LINK = Duration.ofMillis(20);

    private final RelaySettings settings;
    private final Consumer<Throwable> onFailure;
    private final NettyLoop controlLoop;
    private final List<Lane> lanes = new ArrayList<>();

    public Relay(RelaySettings settings, Consumer<Throwable> onFailure) {
        this(settings, Security.NONE, onFailure);
    }

    /** Only an operator may then use the control port. The routes carry bytes, and the nodes check who sent them. */
    public Relay(RelaySettings settings, Security security, Consumer<Throwable> onFailure) {
        this.settings = settings;
        this.onFailure = onFailure;
        controlLoop = new NettyLoop(name(), 0, onFailure);
        controlLoop.secureWith(security);
    }

    /** Returns once every route is served, or throws. The control port opens last, so an answer there means ready. */
    public void start(List<Route> routes) {
        var conditions = new LinkConditions(settings.roundTrip(), settings.jitter(), Set.of());
        List<Wire> wires = Stream.generate(Wire::new).limit(Site.COUNT).toList();
        // One thread would add its own queueing to the delay at the venue's peak.
        int maxLanes = settings.roundTrip().compareTo(LONG_LINK) < 0 ? MAX_LANES : 1;
        int laneCount = Math.max(1, Math.min(maxLanes, Runtime.getRuntime().availableProcessors() / CORES_PER_LANE));
        for (int i = 0; i < Math.min(laneCount, routes.size()); i++) {
            Lane lane = new Lane(new NettyLoop(name() + "-" + i, 0, onFailure), settings, wires, conditions);
            lanes.add(lane);
            List<Route> share = new ArrayList<>();
            for (int next = i; next < routes.size(); next += laneCount) {
                share.add(routes.get(next));
            }
            lane.start(share);
        }
        controlLoop.start(loop -> {
            var server = new ControlServer(settings, routes, conditions, this::impose);
            loop.listen(settings.control(), ControlServer.MAX_FRAME_LENGTH, link -> server);
            loop.log("serving " + routes.size() + " routes: " + conditions);
            return nowNs -> Long.MAX_VALUE;
        });
    }

    @Override
    public void close() {
        controlLoop.close();
        lanes.forEach(lane -> lane.loop().close());
    }

    /** Waits for every lane, so that a fault is in force when its command is answered. */
    private void impose(LinkConditions conditions) {
        CompletableFuture.allOf(lanes.stream()
                        .map(lane -> CompletableFuture.runAsync(() -> lane.impose(conditions), lane.loop()::execute))
                        .toArray(CompletableFuture<?>[]::new))
                .orTimeout(1, TimeUnit.MINUTES)
                .join();
        controlLoop.log("now " + conditions);
    }

    private String name() {
        return "link-" + settings.first() + "-" + settings.second();
    }
}
