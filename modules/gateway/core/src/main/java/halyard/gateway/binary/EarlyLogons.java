package halyard.gateway.binary;

import halyard.runtime.Detached;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Function;

/** Keeps, for a moment, the clients that come before a starting gateway has heard which instruments there are. */
final class EarlyLogons {
    private record Held(Detached<Function<Link, LinkHandler>> link, Arrival arrival, long sinceNs) {
        long dueNs() {
            return sinceNs + arrival.patienceNs();
        }
    }

    private final BinaryServer server;
    private final PriorityQueue<Held> waiting = new PriorityQueue<>(Comparator.comparingLong(Held::dueNs));

    EarlyLogons(BinaryServer server) {
        this.server = server;
    }

    /** If it returns true, it has taken the link, and a new connection is given the frame again later. */
    boolean holds(Link link, Arrival arrival) {
        boolean holds = arrival.patienceNs() > 0 && !server.core.hasListingsToTell();
        if (holds) {
            waiting.add(new Held(link.detach(), arrival, server.core.awakeNs()));
        }
        return holds;
    }

    void work() {
        long nowNs = server.core.awakeNs();
        while (!waiting.isEmpty() && (nowNs >= waiting.element().dueNs() || server.core.hasListingsToTell())) {
            Held held = waiting.remove();
            held.link.attach(server.loop, link -> server.take(link, held.arrival.afterWaiting(nowNs - held.sinceNs)));
        }
    }
}
