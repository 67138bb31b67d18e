package halyard.gateway.core.streams;

import halyard.gateway.core.Context;
import java.util.ArrayDeque;

/**
 * Holds the answers to logons and subscriptions that start from now, until each shard has given a fresh position. One that
 * came after the answer could cover what was done after it. The session is open meanwhile, and its requests don't wait.
 */
public final class HeldStarts {
    /**
     * Enough for West. A shard that takes longer starts from the moment of the answer, and this is then also the margin
     * for what its replicas know of the gateway's clock and of their primary's.
     */
    private static final long WAIT_LIMIT_NS = 200_000_000;

    private record Held(Runnable endHold, long sinceNs) {}

    private final Context context;
    private final ArrayDeque<Held> byAge = new ArrayDeque<>();
    private final ArrayDeque<Runnable> placed = new ArrayDeque<>();

    public HeldStarts(Context context) {
        this.context = context;
    }

    /** {@code endHold} runs when the time is up, even if the hold has ended. */
    void add(Runnable endHold) {
        byAge.add(new Held(endHold, context.clock().nowNs()));
    }

    /** All the shards that a hold was for have their starts. */
    void onPlaced(Runnable endHold) {
        placed.add(endHold);
        context.loop().wake();
    }

    public void work() {
        while (!placed.isEmpty()) {
            placed.remove().run();
        }
        while (!byAge.isEmpty() && context.clock().since(byAge.element().sinceNs) > WAIT_LIMIT_NS) {
            byAge.remove().endHold.run();
        }
    }
}
