package halyard.node;

import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.gateway.Gateway;
import halyard.gateway.GatewaySettings;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.FileDisk;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.runtime.Trunks;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** A throwaway venue of one shard inside this process, on loopback ports and files that are never synced. */
final class ScratchVenue implements AutoCloseable {
    static final String KEY = UUID.randomUUID().toString();

    // Small files, so that checkpoints and index runs come within seconds. A long timeout, because nothing is compiled.
    private static final Tuning TUNING = new Tuning(1000, 0, 16, 1, 0);

    private static final int MAX_TRIES = 3;

    private final Venue venue;
    private final Security security;
    private final ScratchFolder folder;
    private final List<NettyLoop> loops = new ArrayList<>();
    private final List<Runnable> handovers = new ArrayList<>();

    private ScratchVenue(Security security) throws IOException {
        this.security = security;
        List<EngineNode> engines = new ArrayList<>();
        List<GatewayNode> gateways = new ArrayList<>();
        Address gateway = freeAddress();
        for (Site site : Site.values()) {
            engines.add(new EngineNode(site.toString(), site, freeAddress(), List.of(0)));
            gateways.add(new GatewayNode("gateway", site, gateway));
        }
        List<Instrument> instruments = IntStream.rangeClosed(1, WarmUpFlow.INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, "I" + id))
                .toList();
        var firm = new Firm(1, "warm-up", 1, WarmUpFlow.ACCOUNTS, List.of(Firm.digestOf(KEY)));
        long id = UUID.randomUUID().getLeastSignificantBits();
        venue = new Venue(id, 1, engines, gateways, instruments, List.of(firm), Map.of(), TUNING);
        folder = new ScratchFolder(Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** Another socket can take a port between its choice and its use, so it tries again with others. */
    static ScratchVenue start(Security security) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return startOnce(security);
            } catch (UncheckedIOException e) {
                if (tries == MAX_TRIES) {
                    throw e;
                }
            }
        }
    }

    private static ScratchVenue startOnce(Security security) throws IOException {
        var scratch = new ScratchVenue(security);
        try {
            for (Site site : Site.values()) {
                scratch.startReplica(site);
            }
            GatewayNode node = scratch.venue.gateways().get(0);
            scratch.newLoop().start(loop -> {
                Trunks trunks = scratch.venue.waysOfGateway(node.site()).on(loop);
                return trunks.around(new Gateway(scratch.venue, node, trunks, GatewaySettings.DEFAULT));
            });
            return scratch;
        } catch (RuntimeException e) {
            scratch.close();
            throw e;
        }
    }

    Venue venue() {
        return venue;
    }

    Path folder() {
        return folder.path();
    }

    void handOver() {
        handovers.forEach(Runnable::run);
    }

    @Override
    public void close() {
        loops.forEach(NettyLoop::close);
        folder.close();
    }

    private void startReplica(Site site) {
        NettyLoop loop = newLoop();
        FileDisk disk = FileDisk.scratch(folder().resolve(site.toString()));
        loop.start(started -> {
            var crew = new Crew(venue, site, started);
            ShardReplica replica = crew.open(0, disk, ReplicaSettings.of(TUNING));
            handovers.add(() -> loop.execute(replica::handOver));
            return crew.start(List.of(replica));
        });
    }

    private NettyLoop newLoop() {
        var loop = new NettyLoop("warm-up", 0, failure -> System.out.println("the warm-up failed: " + failure));
        loop.secureWith(security);
        loop.mute();
        loops.add(loop);
        return loop;
    }

    private static Address freeAddress() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        }
    }
}
