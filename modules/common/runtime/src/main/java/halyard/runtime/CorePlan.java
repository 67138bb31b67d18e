package halyard.runtime;

import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An operator's choice of loops that get a core each. The process's other threads keep off those. */
public final class CorePlan {
    private static final int THIS_THREAD = 0;

    private static volatile @Nullable CorePlan inForce;

    private final Map<String, Integer> coresByLoop;
    private final BitSet shared;

    CorePlan(Map<String, Integer> coresByLoop, BitSet allowed) {
        this.coresByLoop = Map.copyOf(coresByLoop);
        shared = (BitSet) allowed.clone();
        coresByLoop.forEach((loop, core) -> {
            if (core < 0 || !allowed.get(core)) {
                throw new IllegalArgumentException(
                        "can't pin " + loop + " to core " + core + "; this node has the cores " + allowed);
            }
            if (!shared.get(core)) {
                throw new IllegalArgumentException("two threads are pinned to core " + core);
            }
            shared.clear(core);
        });
        if (shared.isEmpty()) {
            throw new IllegalArgumentException("the pinned threads leave no core to the node's others");
        }
    }

    /** Call it before the loops start. Throws {@link IllegalArgumentException} if it doesn't fit this machine. */
    public static void impose(Map<String, Integer> coresByLoop) {
        try {
            var plan = new CorePlan(coresByLoop, Cores.ofProcess());
            Cores.confineTo(plan.shared);
            inForce = plan;
        } catch (IOException e) {
            throw new IllegalArgumentException("threads can be pinned only on Linux", e);
        }
    }

    static boolean isInForce() {
        return inForce != null;
    }

    /** A new thread has its parent's cores, and that may be a pinned loop. */
    static void joinShared() {
        CorePlan plan = inForce;
        if (plan != null) {
            Scheduler.confine(THIS_THREAD, plan.shared);
        }
    }

    /** Returns whether the calling thread now has a core of its own. */
    static boolean takeOwnCore(String loop) {
        CorePlan plan = inForce;
        return plan != null && plan.pin(loop);
    }

    BitSet shared() {
        return (BitSet) shared.clone();
    }

    boolean pin(String loop) {
        Integer core = coresByLoop.get(loop);
        if (core == null) {
            return false;
        }
        var own = new BitSet();
        own.set(core);
        return Scheduler.confine(THIS_THREAD, own);
    }
}
