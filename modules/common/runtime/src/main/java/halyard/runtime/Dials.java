package halyard.runtime;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * The unanswered dials to one address. They overlap: TCP repeats a lost opening only after a second, and a dial that is
 * merely waiting its turn must keep its place. Now and then one lives longer, for a way so long or full that no handshake
 * ends in the usual time.
 */
public final class Dials {
    private static final int LONG_LIFE = 4;

    private record Dial(Link link, long endNs) {}

    private final Supplier<Link> connect;
    private final long gapNs;
    private final long lifeNs;
    private final ArrayDeque<Dial> oldestFirst = new ArrayDeque<>();
    private long nextNs;
    private long nextLongNs;

    public Dials(Supplier<Link> connect, long gapNs, long lifeNs) {
        this.connect = connect;
        this.gapNs = gapNs;
        this.lifeNs = lifeNs;
    }

    /** Call it in each turn while a link is wanted. */
    public void work(long nowNs) {
        for (int left = oldestFirst.size(); left > 0; left--) {
            Dial dial = oldestFirst.remove();
            if (nowNs > dial.endNs) {
                dial.link.close();
            } else {
                oldestFirst.add(dial);
            }
        }
        if (nowNs >= nextNs) {
            nextNs = nowNs + gapNs;
            boolean isLong = oldestFirst.isEmpty() || nowNs >= nextLongNs;
            nextLongNs = isLong ? nowNs + lifeNs : nextLongNs;
            oldestFirst.add(new Dial(connect.get(), nowNs + (isLong ? LONG_LIFE : 1) * lifeNs));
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
