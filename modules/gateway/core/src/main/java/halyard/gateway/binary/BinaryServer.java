package halyard.gateway.binary;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.gateway.base.FairPlaces;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.pool.WorkerPool;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Serves the binary protocol of docs/protocol.md, on one thread. Its turn comes after the core's. */
public final class BinaryServer implements Duty {
    static final int MAX_FRAME_LENGTH = 64 << 10;

    private static final long LOGON_LIMIT_NS = 5_000_000_000L;
    private static final long REACH_PERIOD_NS = 100_000_000;

    final GatewayCore core;
    final GatewaySettings settings;
    final FairPlaces places;
    final int shardCount;
    final RequestReader requests = new RequestReader();
    final ReportWriter reports;
    final StatusWriter statuses;
    final FeedWriter feed;
    final SessionWriter sessions;
    final EarlyLogons earlyLogons;
    final NewListings newListings = new NewListings();
    /** Where connections go that only want the feed, so that no ack waits for it. */
    final @Nullable WorkerPool<BinaryServer> feeds;

    final Loop loop;
    final PoolThread<BinaryServer> thread;

    /** Connections that have not logged on, oldest first. */
    private final Set<Connection> strangers = new LinkedHashSet<>();

    private long nextReachNs;
    private long fileFingerprint;

    public BinaryServer(PoolThread<BinaryServer> thread, GatewayCore core, @Nullable WorkerPool<BinaryServer> feeds) {
        Venue venue = core.context.venue();
        this.thread = thread;
        this.core = core;
        loop = thread.loop();
        settings = core.context.settings();
        places = core.context.limits().shared.connections;
        fileFingerprint = venue.fingerprint();
        this.feeds = feeds;
        shardCount = venue.shardCount();
        reports = new ReportWriter(shardCount);
        statuses = new StatusWriter(shardCount);
        feed = new FeedWriter(shardCount);
        sessions = new SessionWriter(venue, core.context.site(), core.instruments(), loop);
        earlyLogons = new EarlyLogons(this);
    }

    public void listen(Address address) {
        loop.listenForClients(address, MAX_FRAME_LENGTH, link -> take(link, Arrival.accepted()));
    }

    private void serveStrangers() {
        earlyLogons.work();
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
        return newListings.work() ? nowNs : Long.MAX_VALUE;
    }

    void forgetStranger(Connection connection) {
        strangers.remove(connection);
    }

    LinkHandler take(Link link, Arrival arrival) {
        // The oldest gives way, so that idle connections can't lock clients out.
        if (strangers.size() >= settings.strangers()) {
            oldestStranger().close(CloseCode.UNAVAILABLE, "too many connections have not logged on");
        }
        var connection = new Connection(this, link, arrival);
        strangers.add(connection);
        return connection;
    }

    private int shardsInReach() {
        int count = 0;
        for (int shard = 0; shard < shardCount; shard++) {
            count += core.canReach(shard) ? 1 : 0;
        }
        return count;
    }

    private Connection oldestStranger() {
        return strangers.iterator().next();
    }
}
