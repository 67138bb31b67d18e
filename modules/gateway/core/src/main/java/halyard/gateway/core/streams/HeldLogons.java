package halyard.gateway.core.streams;

import halyard.gateway.core.Context;
import java.util.ArrayDeque;

/**
 * Holds the answers to logons that start from now, until each shard has given a fresh position. One that came after the
 * answer could cover what was done after it. Such a session is open meanwhile, and its requests don't wait.
 */
public final class HeldLogons {
    /**
     * Enough for West. A shard that takes longer starts from the moment of the answer, and this is then also the margin
     * for what its replicas know of the gateway's clock and of their primary's.
     */
    private static final long WAIT_LIMIT_NS = 200_000_000;

    private record Held(SessionStart start, long sinceNs) {}

    private final Context context;
    private final ArrayDeque<Held> byAge = new ArrayDeque<>();
    private final ArrayDeque<SessionStart> placed = new ArrayDeque<>();

    public HeldLogons(Context context) {
        this.context = context;
    }

    void add(SessionStart start) {
        byAge.add(new Held(start, context.clock().nowNs()));
    }

    /** All of a held session's shards have their starts. */
    void onPlaced(SessionStart start) {
        placed.add(start);
        context.loop().wake();
    }

    public void work() {
        while (!placed.isEmpty()) {
            placed.remove().endHold();
        }
        while (!byAge.isEmpty() && context.clock().since(byAge.element().sinceNs) > WAIT_LIMIT_NS) {
            byAge.remove().start.endHold();
        }
    }
}
