package halyard.web;

import halyard.adapter.Host;
import halyard.adapter.TextCore;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.pool.WorkerPool;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.venue.Service;
import halyard.web.http.Api;
import halyard.web.http.HttpConnection;
import halyard.web.market.MarketData;
import halyard.web.net.Peer;
import halyard.web.net.Peers;
import halyard.web.socket.SocketServer;
import halyard.web.viewers.Viewers;
import io.netty.channel.socket.SocketChannel;

/**
 * Serves docs/http.md, on one thread of a pool. Requests and WebSockets each have a core of their own, because a core lets a session log on only
 * once, and a firm must be able to send orders over HTTP while it reads their reports over a WebSocket.
 */
public final class WebServer implements Duty {
    private final TextCore requestCore;
    private final TextCore socketCore;
    private final Peers peers;
    private final Api api;
    private final MarketData market;
    private final Viewers viewers;
    private final SocketServer sockets;

    private WebServer(Host host, ChannelLoop loop, WebThreads threads, Peers.Limits limits) {
        PoolThread<WebServer> thread = threads.own();
        requestCore = new TextCore(host, thread.meters(), loop);
        socketCore = threads.isFeedThread() ? requestCore : new TextCore(host, thread.meters(), loop);
        peers = new Peers(loop, limits, host.limits(), this::recoverFrom);
        host.logins()
                .listen(() ->
                        loop.execute(() -> peers.review(login -> host.logins().renew(login) != null)));
        market = new MarketData(requestCore, host.feed().hub(), loop);
        viewers = new Viewers(host, requestCore.core);
        sockets = new SocketServer(host, threads, socketCore, viewers, market);
        api = new Api(host, threads, requestCore, viewers, market, sockets);
    }

    /** Call it on the loop's thread, and run what it returns in each turn. */
    public static Duty listen(Host host, ChannelLoop loop, Address address, Peers.Limits limits) {
        WorkerPool<WebServer> feeds = WorkerPool.ofFeeds(host.metersOf("feed"));
        return host.<WebServer>startPool(
                Service.HTTP.toString(),
                loop,
                (own, thread) -> new WebServer(host, own, new WebThreads(thread, feeds), limits),
                server -> {
                    feeds.startWorkers(
                            loop,
                            "web-feed",
                            host.feed().workers(),
                            (own, thread) -> new WebServer(host, own, new WebThreads(thread, null), limits));
                    server.listen(loop, address);
                });
    }

    /** Takes an HTTP connection from another thread, where its request was due to be read at {@code dueNs}. */
    public void takeRequests(SocketChannel channel, long dueNs) {
        Peer peer = peers.accept(channel);
        peer.wasDueAt(dueNs);
        HttpConnection.resume(peer, api);
    }

    /** Takes a WebSocket from another thread, with its place in the order of logons. */
    public void takeWebSocket(SocketChannel channel) {
        sockets.resume(peers.accept(channel));
    }

    private void listen(ChannelLoop loop, Address address) {
        loop.listenForText(address, channel -> {
            Peer peer = peers.accept(channel);
            HttpConnection.serve(peer, api);
            peer.waitsForStart(requestCore, true);
        });
    }

    @Override
    public long work(long nowNs) {
        try {
            return takeTurn(nowNs);
        } catch (RuntimeException failure) {
            closeAllAfter(failure);
            return nowNs;
        }
    }

    /** There is no telling whose work was cut short. */
    private void closeAllAfter(RuntimeException failure) {
        recoverFrom(failure);
        peers.closeAll();
    }

    private void recoverFrom(RuntimeException failure) {
        requestCore.core.recoverFrom(failure);
        socketCore.core.recoverFrom(failure);
    }

    private long takeTurn(long nowNs) {
        long dueNs = Math.min(
                requestCore.work(nowNs), socketCore.equals(requestCore) ? Long.MAX_VALUE : socketCore.work(nowNs));
        dueNs = Math.min(dueNs, Math.min(market.work(nowNs), viewers.work(nowNs)));
        return Math.min(dueNs, peers.work(nowNs));
    }
}
