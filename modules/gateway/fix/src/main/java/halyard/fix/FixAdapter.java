package halyard.fix;

import halyard.adapter.Host;
import halyard.adapter.TextAdapter;
import halyard.adapter.WarmUpScript;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;
import java.util.List;

/** Serves FIX 4.4, as docs/fix.md describes it. */
public final class FixAdapter implements TextAdapter {
    @Override
    public Service service() {
        return Service.FIX;
    }

    @Override
    public void start(Host host, Address address) {
        serve(host, host.newLoop(Service.FIX), address);
    }

    @Override
    public Duty serveOn(ChannelLoop loop, Host host, Address address) {
        return listen(host, loop, address);
    }

    @Override
    public List<WarmUpScript> warmUpScripts(String key, int session) {
        return List.of(new FixScript(key, session));
    }

    /** Closing the loop ends the service. */
    static void serve(Host host, NettyLoop loop, Address address) {
        loop.setBeat(host.venue().current().tuning().beatNs(host.site()));
        loop.wakePromptly();
        loop.start(started -> listen(host, loop, address));
    }

    /** Call it on the loop's thread, and run what it returns in each turn. */
    public static Duty listen(Host host, ChannelLoop loop, Address address) {
        return host.<FixServer>serve(
                Service.FIX.toString(),
                false,
                loop,
                (own, thread, feeds) -> new FixServer(host, own, thread, address),
                FixServer::listen);
    }
}
