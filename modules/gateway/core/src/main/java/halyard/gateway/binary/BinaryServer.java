package halyard.gateway.binary;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.pool.WorkerPool;
import halyard.gateway.session.GatewayCore;
import halyard.orders.SessionKey;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.Venue;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves the binary protocol of docs/protocol.md, on one thread. Its turn comes after the core's. */
public final class BinaryServer implements Duty {

    private static final long LOGON_LIMIT_NS = 5_000_000_000L;
    private static final long REACH_PERIOD_NS = 100_000_000;

    private final GatewayCore core;
    private final PoolThread<BinaryServer> thread;
    /** Where connections go that only want the feed, so that no ack waits for it. */
    private final @Nullable WorkerPool<BinaryServer> feeds;

    private final Port port;
    private final Connection.Host host = new Host();

    /** Connections that have not logged on, oldest first. */
    private final Set<Connection> strangers = new LinkedHashSet<>();

    private long nextReachNs;
    private long fileFingerprint;

    public BinaryServer(PoolThread<BinaryServer> thread, GatewayCore core, @Nullable WorkerPool<BinaryServer> feeds) {
        this.thread = thread;
        this.core = core;
        this.feeds = feeds;
        port = new Port(core, thread.loop(), thread.meters(), this::take);
        fileFingerprint = core.context.venue().fingerprint();
    }

    public void listen(Address address) {
        port.loop.listenForClients(address, Connection.MAX_FRAME_LENGTH, link -> take(link, Arrival.accepted()));
    }

    private void serveStrangers() {
        port.earlyLogons.work();
        while (!strangers.isEmpty() && oldestStranger().silenceNs() > LOGON_LIMIT_NS) {
            oldestStranger().close(CloseCode.SILENT, "no Logon came within 5 seconds");
        }
    }

    /** The venue file has changed. */
    public void update(Venue venue) {
        fileFingerprint = venue.fingerprint();
    }

    @Override
    public long work(long nowNs) {
        serveStrangers();
        if (nowNs >= nextReachNs) {
            nextReachNs = nowNs + REACH_PERIOD_NS;
            core.tellVenueFile(fileFingerprint);
            thread.meters().setShardsInReach(shardsInReach(), nowNs);
        }
        return port.newListings.work() ? nowNs : Long.MAX_VALUE;
    }

    private LinkHandler take(Link link, Arrival arrival) {
        // The oldest gives way, so that idle connections can't lock clients out.
        if (strangers.size() >= port.settings.strangers()) {
            oldestStranger().close(CloseCode.UNAVAILABLE, "too many connections have not logged on");
        }
        var connection = new Connection(port, host, link, arrival);
        strangers.add(connection);
        return connection;
    }

    private int shardsInReach() {
        int count = 0;
        for (int shard = 0; shard < port.shardCount; shard++) {
            count += core.canReach(shard) ? 1 : 0;
        }
        return count;
    }

    private Connection oldestStranger() {
        return strangers.iterator().next();
    }

    private final class Host implements Connection.Host {
        @Override
        public Connection.Placed place(int session, Link link, Arrival arrival) {
            PoolThread<BinaryServer> worker = thread.claim(session);
            if (worker.equals(thread)) {
                return Connection.Placed.HERE;
            }
            Function<Link, LinkHandler> acceptor = arrived -> worker.server().take(arrived, arrival);
            return thread.passLogon(SessionKey.firm(session), session, link::detach, worker, acceptor)
                    ? Connection.Placed.ELSEWHERE
                    : Connection.Placed.TOO_OFTEN;
        }

        @Override
        public void release(int session) {
            thread.release(session);
        }

        @Override
        public boolean passToFeeds(Link link, Logon logon) {
            PoolThread<BinaryServer> worker = feeds == null ? null : feeds.nextWorker();
            if (worker == null) {
                return false;
            }
            Arrival subscriber =
                    Arrival.of(new Subscriber(logon, core.instruments().all()));
            link.detach().attach(worker.loop(), arrived -> worker.server().take(arrived, subscriber));
            return true;
        }

        @Override
        public void forgetStranger(Connection connection) {
            strangers.remove(connection);
        }
    }
}
