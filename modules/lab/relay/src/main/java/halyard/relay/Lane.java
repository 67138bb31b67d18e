package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One thread of a relay, with its share of the routes. */
final class Lane implements Duty {
    static final long NEVER = Long.MAX_VALUE;
    /** On so long a crossing, a late wake-up is too little to be worth a polling core. */
    private static final long FAR_NS = 20_000_000;

    private final NettyLoop loop;
    private final RelaySettings settings;
    /** By the site that sends. */
    private final List<Wire> wires;

    private final Pacer pacer = new Pacer(Runtime.getRuntime().availableProcessors());
    private final SplittableRandom random = new SplittableRandom();

    /** The connections that hold something or wait for something. The others cost nothing. */
    private final List<Connection> busy = new ArrayList<>();

    private final List<Passage> passages = new ArrayList<>();
    private LinkConditions conditions;

    Lane(NettyLoop loop, RelaySettings settings, List<Wire> wires, LinkConditions conditions) {
        this.wires = wires;
        this.loop = loop;
        this.settings = settings;
        this.conditions = conditions;
    }

    void start(List<Route> routes) {
        loop.start(started -> {
            for (Route route : routes) {
                var passage = new Passage(route, this);
                passages.add(passage);
                loop.sockets().listen(route.entrance(), socket -> new Connection(this, passage).accept(socket));
            }
            return this;
        });
    }

    @Override
    public long work(long nowNs) {
        long nextNs = NEVER;
        for (int i = busy.size() - 1; i >= 0; i--) {
            Connection connection = busy.get(i);
            nextNs = Math.min(nextNs, connection.advance(loop.nanoTime()));
            if (connection.leaveIfIdle()) {
                busy.set(i, busy.get(busy.size() - 1));
                busy.remove(busy.size() - 1);
            }
        }
        return oneWayNs() >= FAR_NS ? nextNs : pacer.nextTurnNs(loop.nanoTime(), nextNs);
    }

    void impose(LinkConditions next) {
        conditions = next;
        for (Passage passage : passages) {
            for (Site site : List.of(settings.first(), settings.second())) {
                if (passage.impose(next, site)) {
                    busy.forEach(connection -> connection.onHealed(passage, site));
                }
            }
        }
    }

    void onBusy(Connection connection) {
        busy.add(connection);
    }

    long oneWayNs() {
        return (conditions.roundTrip().toNanos() + 1) / 2;
    }

    /** Returns when the last of the bytes has left the site. */
    long send(Site from, int bytes, long nowNs) {
        return wires.get(from.ordinal()).carry(bytes, conditions.bytesASecond(), nowNs);
    }

    long bytesAMillisecond() {
        return conditions.bytesASecond() / 1000;
    }

    /** The time of one crossing, with its jitter. */
    long drawCrossingNs() {
        return oneWayNs() + random.nextLong(conditions.jitter().toNanos() / 2 + 1);
    }

    Pacer pacer() {
        return pacer;
    }

    NettyLoop loop() {
        return loop;
    }

    RelaySettings settings() {
        return settings;
    }
}
