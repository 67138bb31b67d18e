package halyard.gateway.reports;

import java.util.ArrayDeque;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/** A queue for each party. The parties take turns. */
final class Rotation<T> {
    private final Int2ObjectHashMap<ArrayDeque<T>> queues = new Int2ObjectHashMap<>();
    private final IntArrayQueue parties = new IntArrayQueue();

    boolean isEmpty() {
        return parties.isEmpty();
    }

    void add(int party, T item) {
        if (queueOf(party).isEmpty()) {
            parties.addInt(party);
        }
        queueOf(party).add(item);
    }

    /** Takes from the next party that may go. */
    @Nullable
    T poll(IntPredicate mayGo) {
        for (int left = parties.size(); left > 0; left--) {
            int party = parties.removeInt();
            T item = mayGo.test(party) ? queueOf(party).remove() : null;
            if (!queueOf(party).isEmpty()) {
                parties.addInt(party);
            }
            if (item != null) {
                return item;
            }
        }
        return null;
    }

    private ArrayDeque<T> queueOf(int party) {
        return queues.computeIfAbsent(party, (int absent) -> new ArrayDeque<>());
    }
}
