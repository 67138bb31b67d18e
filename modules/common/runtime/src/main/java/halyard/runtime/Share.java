package halyard.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.PriorityQueue;
import java.util.Set;

/**
 * What one owner's sockets may have of a loop: so much time in each turn, and so much memory for input that is not yet
 * handled. Bytes say little of either, since a short request may have a long answer.
 */
final class Share {
    private static final long TURN_NS = 10_000_000;
    private static final long MAX_KEPT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
    /** The limits on connections bound the sum of what is less. */
    private static final int NOTABLE_BYTES = 2048;

    /** Those that have more than a turn reads. See {@link ReadTurns}. */
    final ArrayDeque<ReadGate> readers = new ArrayDeque<>();

    /** Whoever has lately cost the least goes first, so a quiet or new socket doesn't wait for the loud ones. */
    private final PriorityQueue<ReadGate> waiting = new PriorityQueue<>(Comparator.comparingLong(ReadGate::rank));
    /** Oldest first. */
    private final Set<ReadGate> keepers = new LinkedHashSet<>();

    private final ChannelLoop loop;
    private long servedRank;
    private long spentInPoll = -1;
    private long spentNs;
    private long keptBytes;

    Share(ChannelLoop loop) {
        this.loop = loop;
    }

    long leftNs() {
        return TURN_NS - (spentInPoll == loop.polls() ? spentNs : 0);
    }

    void charge(long spanNs) {
        spentNs = TURN_NS - leftNs() + spanNs;
        spentInPoll = loop.polls();
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    long servedRank() {
        return servedRank;
    }

    void add(ReadGate gate) {
        waiting.add(gate);
    }

    void remove(ReadGate gate) {
        waiting.remove(gate);
    }

    /** Does work that waits, while there is time. */
    void serve() {
        while (hasWaiting() && leftNs() > 0 && loop.isRunning()) {
            ReadGate gate = waiting.remove();
            servedRank = Math.max(servedRank, gate.rank());
            gate.takeStep();
        }
    }

    void recount(ReadGate gate, long before, long now) {
        keptBytes += now - before;
        if (now > NOTABLE_BYTES) {
            keepers.add(gate);
        } else if (before > NOTABLE_BYTES) {
            keepers.remove(gate);
        }
    }

    /** The oldest give way, so that stale input can't lock new clients out. */
    void limitMemory() {
        while (keptBytes > MAX_KEPT_BYTES && !keepers.isEmpty()) {
            keepers.iterator().next().abort();
        }
    }
}
