package halyard.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Shares a loop's reading among the owners of its sockets. Of one owner's sockets that have more than a turn reads, only
 * one is read in each turn. So more sockets get their owner no more of the loop, and make its turns no longer.
 */
final class ReadTurns {
    private final Int2ObjectHashMap<ArrayDeque<ReadGate>> queuesByOwner = new Int2ObjectHashMap<>();
    private final List<ArrayDeque<ReadGate>> inUse = new ArrayList<>();

    ArrayDeque<ReadGate> queueOf(int owner) {
        return queuesByOwner.computeIfAbsent(owner, (int absent) -> new ArrayDeque<>());
    }

    /** Returns whether it is first, and so may be read again in the next turn. */
    boolean join(ArrayDeque<ReadGate> queue, ReadGate gate) {
        if (queue.isEmpty()) {
            inUse.add(queue);
        }
        queue.add(gate);
        return queue.size() == 1;
    }

    /** Returns whether any socket still waits. */
    boolean endTurn() {
        for (int i = inUse.size() - 1; i >= 0; i--) {
            ArrayDeque<ReadGate> queue = inUse.get(i);
            queue.remove().onTurn();
            if (queue.isEmpty()) {
                inUse.remove(i);
            }
        }
        return !inUse.isEmpty();
    }
}
