package halyard.gateway.base;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Those who wait for something that must be polled. They are looked at in rotation, so a crowd costs a turn no more than a few do. */
public final class Waitlist<T> {
    public static final int IN_A_LOOK = 256;

    private final Set<T> waiting = new LinkedHashSet<>();
    private final Predicate<T> isDone;

    public Waitlist(Predicate<T> isDone) {
        this.isDone = isDone;
    }

    /** One that waits already keeps its place. */
    public void add(T one) {
        waiting.add(one);
    }

    public boolean isEmpty() {
        return waiting.isEmpty();
    }

    public void clear() {
        waiting.clear();
    }

    public void look() {
        for (int left = Math.min(IN_A_LOOK, waiting.size()); left > 0; left--) {
            T next = waiting.iterator().next();
            waiting.remove(next);
            if (!isDone.test(next)) {
                waiting.add(next);
            }
        }
    }
}
