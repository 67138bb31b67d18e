package halyard.gateway.base;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * A core's housekeeping. Any turn may leave work for any chore, so all run within a tick of each turn, but hardly more often.
 * A chore also runs when the wait that it asked for is over. So a busy core's turns do none, and an idle core sleeps.
 */
public final class Chores {
    public static final long TICK_NS = 1_000_000;

    private final List<LongSupplier> chores;
    private final long[] dueNs;
    private long firstDueNs;
    private long nextTickNs;

    /** Each returns how long it can wait. They run in this order. */
    public Chores(List<LongSupplier> chores) {
        this.chores = List.copyOf(chores);
        dueNs = new long[chores.size()];
    }

    /** All run in this turn, or in the next if that is too late. */
    public void hurry() {
        nextTickNs = 0;
    }

    /** Call it in each turn. Returns when the next must be. An idle core gives a longer tick than {@link #TICK_NS}. */
    public long work(long nowNs, long tickNs) {
        // A little early is better than one more turn.
        boolean isTick = nowNs >= nextTickNs - TICK_NS / 4;
        if (isTick) {
            nextTickNs = nowNs + tickNs;
        }
        if (isTick || nowNs >= firstDueNs) {
            firstDueNs = Long.MAX_VALUE;
            for (int i = 0; i < dueNs.length; i++) {
                if (isTick || nowNs >= dueNs[i]) {
                    dueNs[i] = nowNs + Math.min(chores.get(i).getAsLong(), Long.MAX_VALUE - nowNs);
                }
                firstDueNs = Math.min(firstDueNs, dueNs[i]);
            }
        }
        return isTick && nextTickNs != 0 ? firstDueNs : Math.min(firstDueNs, nextTickNs);
    }
}
