package halyard.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Shares a loop's reading among the owners of its sockets. Of one owner's sockets that have more than a turn reads, only
 * one is read in each turn. So more sockets get their owner no more of the loop, and make its turns no longer.
 * A crowd of quiet sockets makes the turns long, though, and the allowance of the busy ones grows with it.
 * What has been read is handled within the owner's {@link Share}.
 */
final class ReadTurns {
    /** The owner of a client's socket until it has shown a key. */
    static final int STRANGERS = -1;

    /** Reading and answering so many takes a few milliseconds, which a busy socket's usual allowance is made for. */
    static final int QUIET_READS_AN_ALLOWANCE = 256;

    private final ChannelLoop loop;
    private final Int2ObjectHashMap<Share> sharesByOwner = new Int2ObjectHashMap<>();
    private final List<Share> behind = new ArrayList<>();
    private final List<ArrayDeque<ReadGate>> inUse = new ArrayList<>();

    private int quietReads;
    private int allowances = 1;

    ReadTurns(ChannelLoop loop) {
        this.loop = loop;
    }

    Share shareOf(int owner) {
        return sharesByOwner.computeIfAbsent(owner, (int absent) -> new Share(loop, owner));
    }

    /** The gate has work that its owner had no time for. */
    void defer(Share share, ReadGate gate) {
        if (!share.hasWaiting() && !behind.contains(share)) {
            behind.add(share);
        }
        share.add(gate);
    }

    /** Gives each owner's deferred work what is left of its time in this turn. */
    void serveDeferred() {
        for (int i = behind.size() - 1; i >= 0; i--) {
            Share share = behind.get(i);
            share.serve();
            if (!share.hasWaiting()) {
                behind.remove(i);
            }
        }
    }

    void onQuietRead() {
        quietReads++;
    }

    /** How many busy sockets of one owner a turn reads, and how many times the usual amount of each. */
    int allowances() {
        return allowances;
    }

    /** Returns whether it is among the first, and so may be read again in the next turn. */
    boolean join(ArrayDeque<ReadGate> queue, ReadGate gate) {
        if (queue.isEmpty()) {
            inUse.add(queue);
        }
        queue.add(gate);
        return queue.size() <= allowances;
    }

    /** Returns whether any socket still waits, or may have more than was read. */
    boolean endTurn() {
        boolean anyHadMore = !inUse.isEmpty();
        allowances = 1 + quietReads / QUIET_READS_AN_ALLOWANCE;
        quietReads = 0;
        for (int i = inUse.size() - 1; i >= 0; i--) {
            ArrayDeque<ReadGate> queue = inUse.get(i);
            for (int left = Math.min(allowances, queue.size()); left > 0; left--) {
                queue.remove().onTurn();
            }
            if (queue.isEmpty()) {
                inUse.remove(i);
            }
        }
        return anyHadMore || !behind.isEmpty();
    }
}
