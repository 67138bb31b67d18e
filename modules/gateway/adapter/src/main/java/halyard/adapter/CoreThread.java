package halyard.adapter;

import halyard.gateway.base.Meters;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A thread with a core, and the servers of all the protocols whose sessions it has. */
public final class CoreThread implements Duty {
    public final ChannelLoop loop;
    public final GatewayCore core;

    private final List<PoolThread<?>> servers = new CopyOnWriteArrayList<>();

    CoreThread(ChannelLoop loop, GatewayCore core) {
        this.loop = loop;
        this.core = core;
    }

    /** From any thread. */
    void add(PoolThread<?> server) {
        servers.add(server);
        loop.wake();
    }

    /** The actions that it has ever answered. From any thread. */
    long answers() {
        return servers.stream()
                .map(PoolThread::meters)
                .mapToLong(Meters::answers)
                .sum();
    }

    @Override
    public long work(long nowNs) {
        long dueNs = core.work(nowNs);
        for (int i = 0; i < servers.size(); i++) {
            dueNs = Math.min(dueNs, servers.get(i).work(nowNs));
        }
        core.send();
        return dueNs;
    }
}
