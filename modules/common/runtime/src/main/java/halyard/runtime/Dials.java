package halyard.runtime;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * The unanswered dials to one address. They overlap: TCP repeats a lost opening only after a second, and a dial that is
 * merely waiting its turn must keep its place.
 */
public final class Dials {
    private record Dial(Link link, long beganNs) {}

    private final Supplier<Link> connect;
    private final long gapNs;
    private final long lifeNs;
    private final ArrayDeque<Dial> oldestFirst = new ArrayDeque<>();
    private long nextNs;

    public Dials(Supplier<Link> connect, long gapNs, long lifeNs) {
        this.connect = connect;
        this.gapNs = gapNs;
        this.lifeNs = lifeNs;
    }

    /** Call it in each turn while a link is wanted. */
    public void work(long nowNs) {
        if (!oldestFirst.isEmpty() && nowNs - oldestFirst.element().beganNs > lifeNs) {
            oldestFirst.remove().link.close();
        }
        if (nowNs >= nextNs) {
            nextNs = nowNs + gapNs;
            oldestFirst.add(new Dial(connect.get(), nowNs));
        }
    }

    /** Lets go of a dial that has opened or failed. Returns whether it was one of these. */
    public boolean remove(Link link) {
        return oldestFirst.removeIf(dial -> dial.link.equals(link));
    }

    public void closeAll() {
        while (!oldestFirst.isEmpty()) {
            oldestFirst.remove().link.close();
        }
    }

    public void dialNextAt(long atNs) {
        nextNs = atNs;
    }
}
