package halyard.web;

import halyard.adapter.CoreThread;
import halyard.adapter.Host;
import halyard.adapter.TextCore;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.venue.Service;
import halyard.web.http.Api;
import halyard.web.http.HttpConnection;
import halyard.web.market.MarketData;
import halyard.web.net.Peer;
import halyard.web.net.Peers;
import halyard.web.net.Receiver;
import halyard.web.net.WebThreads;
import halyard.web.socket.SocketServer;
import halyard.web.socket.WebPort;
import halyard.web.viewers.Viewers;
import io.netty.channel.socket.SocketChannel;

/** Serves docs/http.md, on one thread. */
public final class WebServer implements Receiver {
    private final TextCore text;
    private final Peers peers;
    private final Api api;
    private final MarketData market;
    private final Viewers viewers;
    private final SocketServer sockets;

    private WebServer(Host host, CoreThread own, WebThreads threads, Peers.Limits limits) {
        ChannelLoop loop = own.loop;
        text = new TextCore(host, own, threads.own().meters());
        peers = new Peers(loop, limits, host.limits(), text.core::recoverFrom);
        host.logins()
                .listen(() ->
                        loop.execute(() -> peers.review(login -> host.logins().renew(login) != null)));
        market = new MarketData(text, host.feed().hub(), loop);
        viewers = new Viewers(host, text.core);
        var port = new WebPort(host, threads, text, viewers, market);
        sockets = new SocketServer(port);
        api = new Api(port, sockets);
    }

    /** Call it on the loop's thread, and run what it returns in each turn. */
    public static Duty listen(Host host, ChannelLoop loop, Address address, Peers.Limits limits) {
        return host.<Receiver>serve(
                Service.HTTP.toString(),
                true,
                loop,
                (own, thread, feeds) -> new WebServer(host, own, new WebThreads(thread, feeds), limits),
                server -> loop.listenForText(address, server::takeNew));
    }

    @Override
    public void takeRequests(SocketChannel channel, long dueNs) {
        Peer peer = peers.accept(channel);
        peer.wasDueAt(dueNs);
        HttpConnection.resume(peer, api);
    }

    @Override
    public void takeWebSocket(SocketChannel channel) {
        sockets.resume(peers.accept(channel));
    }

    @Override
    public void takeNew(SocketChannel channel) {
        Peer peer = peers.accept(channel);
        HttpConnection.serve(peer, api);
        peer.waitsForStart(text, true);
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
        text.core.recoverFrom(failure);
        peers.closeAll();
    }

    private long takeTurn(long nowNs) {
        long dueNs = Math.min(text.work(nowNs), Math.min(market.work(nowNs), viewers.work(nowNs)));
        return Math.min(dueNs, peers.work(nowNs));
    }
}
