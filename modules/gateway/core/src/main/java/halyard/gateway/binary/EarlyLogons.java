package halyard.gateway.binary;

import halyard.gateway.session.GatewayCore;
import halyard.runtime.Detached;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Keeps, for a moment, the clients that come before a starting gateway has heard which instruments there are. */
final class EarlyLogons {
    private record Held(Detached<Function<Link, LinkHandler>> link, Arrival arrival, long sinceNs) {
        long dueNs() {
            return sinceNs + arrival.patienceNs();
        }
    }

    private final GatewayCore core;
    private final Loop loop;
    private final BiFunction<Link, Arrival, LinkHandler> acceptor;
    private final PriorityQueue<Held> waiting = new PriorityQueue<>(Comparator.comparingLong(Held::dueNs));
    private final PriorityQueue<Held> hurried = new PriorityQueue<>(waiting.comparator());

    EarlyLogons(GatewayCore core, Loop loop, BiFunction<Link, Arrival, LinkHandler> acceptor) {
        this.core = core;
        this.loop = loop;
        this.acceptor = acceptor;
    }

    /** A session that trades is hurried, since its grace period may be running out. */
    boolean isTooEarly(boolean isHurried) {
        return !(isHurried ? core.directory.hasHeardPromptShards() : core.directory.hasListingsToTell());
    }

    /** If it returns true, it has taken the link, and a new connection is given the frame again later. */
    boolean holds(Link link, Arrival arrival, boolean isHurried) {
        boolean holds = arrival.patienceNs() > 0 && isTooEarly(isHurried);
        if (holds) {
            (isHurried ? hurried : waiting).add(new Held(link.detach(), arrival, core.awakeNs()));
        }
        return holds;
    }

    void work() {
        release(hurried, true);
        release(waiting, false);
    }

    private void release(PriorityQueue<Held> line, boolean isHurried) {
        long nowNs = core.awakeNs();
        while (!line.isEmpty() && (nowNs >= line.element().dueNs() || !isTooEarly(isHurried))) {
            Held held = line.remove();
            held.link.attach(loop, link -> acceptor.apply(link, held.arrival.afterWaiting(nowNs - held.sinceNs)));
        }
    }
}
