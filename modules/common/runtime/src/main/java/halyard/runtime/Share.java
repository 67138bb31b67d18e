package halyard.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What one owner's sockets may have of a loop: so much time in each turn, and so much memory for input that is not yet
 * handled. Bytes say little of either, since a short request may have a long answer.
 */
final class Share {
    private static final long TURN_NS = 10_000_000;
    private static final long MAX_KEPT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
    static final long MAX_KEPT_ON_ALL_LOOPS = Runtime.getRuntime().maxMemory() / 4;

    /** Whatever other loops keep. This one can't make them give way. */
    private static final long SURE_BYTES = 1 << 20;

    /** By owner. They are the process's, as its memory is. */
    private static final Map<Integer, AtomicLong> TOTALS = new ConcurrentHashMap<>();

    /** The limits on connections bound the sum of what is less. */
    private static final int NOTABLE_BYTES = 2048;

    /** Those that have more than a turn reads. See {@link ReadTurns}. */
    final ArrayDeque<ReadGate> readers = new ArrayDeque<>();

    /** Whoever has lately cost the least goes first, so a quiet or new socket doesn't wait for the loud ones. */
    private final PriorityQueue<ReadGate> waiting = new PriorityQueue<>(Comparator.comparingLong(ReadGate::rank));
    /** Oldest first. */
    private final Set<ReadGate> keepers = new LinkedHashSet<>();

    private final ChannelLoop loop;
    private final AtomicLong keptOnAllLoops;
    private long servedRank;
    private long spentInPoll = -1;
    private long spentNs;
    private long keptBytes;

    Share(ChannelLoop loop, int owner) {
        this.loop = loop;
        keptOnAllLoops = totalOf(owner);
    }

    static AtomicLong totalOf(int owner) {
        return TOTALS.computeIfAbsent(owner, absent -> new AtomicLong());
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
        long notableChange = (now > NOTABLE_BYTES ? now : 0) - (before > NOTABLE_BYTES ? before : 0);
        if (notableChange != 0) {
            keptOnAllLoops.addAndGet(notableChange);
        }
    }

    /** The oldest give way, so that stale input can't lock new clients out. */
    void limitMemory() {
        while (keepsTooMuch() && !keepers.isEmpty()) {
            keepers.iterator().next().abort();
        }
    }

    private boolean keepsTooMuch() {
        return keptBytes > MAX_KEPT_BYTES || (keptBytes > SURE_BYTES && keptOnAllLoops.get() > MAX_KEPT_ON_ALL_LOOPS);
    }
}
