package halyard.gateway.binary;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.gateway.GatewaySettings;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.session.LogonOrder;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import java.util.LinkedHashSet;
import java.util.Set;

/** Serves the binary protocol of docs/protocol.md. */
public final class BinaryServer {
    static final int MAX_FRAME_LENGTH = 64 << 10;

    private static final long LOGON_LIMIT_NS = 5_000_000_000L;

    final GatewayCore core;
    final GatewaySettings settings;
    final int shardCount;
    final RequestReader requests = new RequestReader();
    final ReportWriter reports;
    final StatusWriter statuses;
    final FeedWriter feed;
    final SessionWriter sessions;
    final EarlyLogons earlyLogons;
    final LogonOrder logonOrder = new LogonOrder();
    final Superseded superseded = new Superseded();
    final FeedDesk feeds;
    final Loop loop;

    /** Connections that have not logged on, oldest first. */
    private final Set<Connection> strangers = new LinkedHashSet<>();

    public BinaryServer(Venue venue, Site site, Loop loop, GatewaySettings settings, GatewayCore core, FeedDesk feeds) {
        this.core = core;
        this.loop = loop;
        this.settings = settings;
        this.feeds = feeds;
        shardCount = venue.shardCount();
        reports = new ReportWriter(shardCount);
        statuses = new StatusWriter(shardCount);
        feed = new FeedWriter(shardCount);
        sessions = new SessionWriter(venue, site, core.instruments(), loop);
        earlyLogons = new EarlyLogons(core);
    }

    public void listen(Address address) {
        loop.listenForClients(address, MAX_FRAME_LENGTH, this::accept);
    }

    public LinkHandler adopt(Link link, Subscriber subscriber) {
        return new Connection(this, link, subscriber);
    }

    public void serveStrangers() {
        earlyLogons.work();
        while (!strangers.isEmpty() && oldestStranger().silenceNs() > LOGON_LIMIT_NS) {
            oldestStranger().close(CloseCode.SILENT, "no Logon came within 5 seconds");
        }
    }

    /** Returns when it is next due. */
    public long tellSuperseded() {
        return superseded.work(loop.nanoTime());
    }

    void forgetStranger(Connection connection) {
        strangers.remove(connection);
        earlyLogons.forget(connection);
    }

    private LinkHandler accept(Link link) {
        // The oldest gives way, so that idle connections can't lock clients out.
        if (strangers.size() >= settings.strangers()) {
            oldestStranger().close(CloseCode.UNAVAILABLE, "too many connections have not logged on");
        }
        var connection = new Connection(this, link, null);
        strangers.add(connection);
        return connection;
    }

    private Connection oldestStranger() {
        return strangers.iterator().next();
    }
}
