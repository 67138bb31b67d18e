package halyard.web;

import halyard.adapter.Host;
import halyard.adapter.TextAdapter;
import halyard.adapter.WarmUpScript;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;
import halyard.web.net.Peers;
import java.util.List;

/** Offers HTTP and WebSocket at a gateway's {@code http} address. */
public final class WebAdapter implements TextAdapter {
    @Override
    public Service service() {
        return Service.HTTP;
    }

    @Override
    public Duty serveOn(ChannelLoop loop, Host host, Address address) {
        return WebServer.listen(host, loop, address, Peers.Limits.DEFAULT);
    }

    @Override
    public List<WarmUpScript> warmUpScripts(String key, int session) {
        return List.of(WebScript.OfSocket.trader(key, session), new WebScript.OfHttp(key));
    }

    @Override
    public List<WarmUpScript> audienceScripts(String key, List<String> symbols) {
        return List.of(WebScript.OfSocket.subscriber(key, symbols), WebScript.OfSocket.viewer(key, symbols));
    }

    @Override
    public void start(Host host, Address address) {
        NettyLoop loop = host.newLoop(Service.HTTP);
        loop.wakePromptly();
        loop.start(started -> serveOn(loop, host, address));
    }
}
