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
    private final PriorityQueue<Held> hurried = new PriorityQueue<>(waiting.comparator());

    EarlyLogons(BinaryServer server) {
        this.server = server;
    }

    /** A session that trades is hurried, since its grace period may be running out. */
    boolean isTooEarly(boolean isHurried) {
        return !(isHurried ? server.core.hasHeardPromptShards() : server.core.hasListingsToTell());
    }

    /** If it returns true, it has taken the link, and a new connection is given the frame again later. */
    boolean holds(Link link, Arrival arrival, boolean isHurried) {
        boolean holds = arrival.patienceNs() > 0 && isTooEarly(isHurried);
        if (holds) {
            (isHurried ? hurried : waiting).add(new Held(link.detach(), arrival, server.core.awakeNs()));
        }
        return holds;
    }

    void work() {
        release(hurried, true);
        release(waiting, false);
    }

    private void release(PriorityQueue<Held> line, boolean isHurried) {
        long nowNs = server.core.awakeNs();
        while (!line.isEmpty() && (nowNs >= line.element().dueNs() || !isTooEarly(isHurried))) {
            Held held = line.remove();
            held.link.attach(server.loop, link -> server.take(link, held.arrival.afterWaiting(nowNs - held.sinceNs)));
        }
    }
}
