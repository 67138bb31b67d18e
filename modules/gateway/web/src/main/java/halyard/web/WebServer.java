package halyard.web;

import halyard.adapter.Host;
import halyard.adapter.OnDemandCore;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.venue.Service;
import halyard.web.http.Api;
import halyard.web.http.HttpConnection;
import halyard.web.market.MarketData;
import halyard.web.net.Peer;
import halyard.web.net.Peers;
import halyard.web.orders.Chains;
import halyard.web.socket.SocketServer;

/**
 * Serves docs/http.md. Requests and WebSockets each have a core of their own, because a core lets a session log on only
 * once, and a firm must be able to send orders over HTTP while it reads their reports over a WebSocket.
 */
public final class WebServer implements Duty {
    private final OnDemandCore requestCore;
    private final OnDemandCore socketCore;
    private final Peers peers;
    private final Chains chains;

    /** Call it on the loop's thread. */
    public WebServer(Host host, ChannelLoop loop, Address address, Peers.Limits limits) {
        requestCore = new OnDemandCore(host, Service.HTTP, loop);
        socketCore = new OnDemandCore(host, Service.HTTP, loop);
        peers = new Peers(loop, limits, this::recoverFrom);
        host.logins().listen(() -> loop.execute(() -> peers.review(login -> requestCore.renew(login) != null)));
        var market = new MarketData(requestCore, host.venue().current().shardCount(), loop);
        chains = new Chains(loop);
        var sockets = new SocketServer(host, socketCore, market, chains);
        var api = new Api(host, loop, requestCore, market, sockets, chains);
        loop.listenForText(address, channel -> {
            Peer peer = peers.accept(channel);
            HttpConnection.serve(peer, api);
            if (!host.logins().areKnown()) {
                peer.setHandling(false);
                // In a later turn, since the channel has yet to be registered.
                requestCore.awaitKeys(() -> requestCore.later(() -> peer.setHandling(true)));
            }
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
        requestCore.recoverFrom(failure);
        socketCore.recoverFrom(failure);
    }

    private long takeTurn(long nowNs) {
        long dueNs = Math.min(requestCore.work(nowNs), socketCore.work(nowNs));
        return Math.min(Math.min(dueNs, chains.work(nowNs)), peers.work(nowNs));
    }
}
