package halyard.web;

import halyard.adapter.Adapter;
import halyard.adapter.Host;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;
import halyard.web.net.Peers;
import java.io.IOException;

/** Offers HTTP and WebSocket at a gateway's {@code http} address. */
public final class WebAdapter implements Adapter {
    @Override
    public Service service() {
        return Service.HTTP;
    }

    @Override
    public void rehearse() throws IOException {
        Rehearsal.play();
    }

    @Override
    public void start(Host host, Address address) {
        NettyLoop loop = host.newLoop(Service.HTTP);
        loop.wakePromptly();
        loop.start(started -> WebServer.listen(host, loop, address, Peers.Limits.DEFAULT));
    }
}
