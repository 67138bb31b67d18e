package halyard.simulator;

import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeWorld;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.journal.Witness;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Every batch that any replica of one shard has ever held, as a tree, and the one path through it that is final. It
 * looks at each replica after each turn, so a wrong step fails at once, whether or not a client or a later fault
 * would have shown it.
 */
final class Ledger {
    private final Long2ObjectHashMap<Node> nodes = new Long2ObjectHashMap<>();
    /** The start records of epochs later than the last final batch's. */
    private final List<Node> laterStarts = new ArrayList<>();

    private final Map<Long, Long> digestsByPosition = new HashMap<>();
    /** The last batch that was synced in each life that a witness has vouched for. */
    private final Map<Long, Node> syncedByLife = new HashMap<>();

    /** By site, the latest that has served. An earlier one's disk is no copy any more. */
    private final int[] tenancies = new int[Site.COUNT];

    private final Tally tally;
    private boolean closed;
    private long furthestPosition;
    private Node lastFinal = new Node(null, 0, 0);

    Ledger(Tally tally) {
        this.tally = tally;
        lastFinal.isFinal = true;
        nodes.put(key(0, 0), lastFinal);
    }

    /** The look to take at a replica after each of its turns. */
    Runnable watch(Site site, int tenancy, ShardReplica replica, FakeWorld world) {
        return closed ? () -> {} : new Watcher(site, tenancy, replica, world);
    }

    long furthestPosition() {
        return furthestPosition;
    }

    /** Stops watching, because final batches are about to be lost on purpose. */
    void close() {
        closed = true;
    }

    private void add(DirectBuffer buffer, int batch, long offset, long nowNs) {
        long end = offset + Batch.length(buffer, batch);
        long key = key(end, Batch.checksum(buffer, batch));
        if (!nodes.containsKey(key)) {
            // The first batch has its shard's mark in place of a checksum.
            int previous = offset == 0 ? 0 : Batch.previousChecksum(buffer, batch);
            Node parent = Objects.requireNonNull(nodes.get(key(offset, previous)));
            var node = new Node(parent, end, Batch.epoch(buffer, batch));
            nodes.put(key, node);
            // Until its epoch is confirmed, a primary may hold batches back, and they are seen late.
            if (node.epoch == lastFinal.epoch) {
                node.stamp = StampAudit.of(buffer, batch, nowNs);
                if (parent.stamp != null && parent.epoch == node.epoch) {
                    node.stamp.requireToFollow(parent.stamp);
                }
            }
            if (node.epoch != parent.epoch) {
                laterStarts.add(node);
                requireLaterEpochsToKeepAllThatIsFinal();
            }
        }
    }

    private void onFinal(Site site, Node newest) {
        if (newest.isFinal) {
            return;
        }
        Node node = newest;
        for (; !node.isFinal; node = node.parent()) {
            require(
                    Integer.bitCount(node.syncedSites) >= 2,
                    site + " calls " + node + " final before two sites synced it");
            node.isFinal = true;
        }
        require(node == lastFinal, site + " calls " + newest + " final in place of " + lastFinal);
        lastFinal = newest;
        requireLaterEpochsToKeepAllThatIsFinal();
    }

    /** A later epoch's journal wins a takeover, so it would take only the loss of one site to undo what it lacks. */
    private void requireLaterEpochsToKeepAllThatIsFinal() {
        laterStarts.removeIf(start -> start.epoch <= lastFinal.epoch);
        for (Node start : laterStarts) {
            require(
                    start.back(lastFinal.end) == lastFinal,
                    "epoch " + start.epoch + " began without the final " + lastFinal);
        }
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new SimulationFailure(otherwise);
        }
    }

    private static long key(long end, int checksum) {
        return end << 32 | Integer.toUnsignedLong(checksum);
    }

    private static final class Node {
        final long end;
        final int epoch;
        int syncedSites;
        boolean isFinal;

        @Nullable
        StampAudit stamp;

        private final @Nullable Node parent;

        Node(@Nullable Node parent, long end, int epoch) {
            this.parent = parent;
            this.end = end;
            this.epoch = epoch;
        }

        Node parent() {
            return Objects.requireNonNull(parent);
        }

        /** The last batch on the way here that ends by an offset. */
        Node back(long offset) {
            Node node = this;
            while (node.end > offset) {
                node = node.parent();
            }
            return node;
        }

        @Override
        public String toString() {
            return "batch of epoch " + epoch + " up to byte " + end;
        }
    }

    private final class Watcher implements Runnable {
        private final FakeWorld world;
        private final Site site;
        private final int tenancy;
        private final ShardReplica replica;
        private final Journal journal;
        private final JournalReader reader;
        /** What was final when it started, until it has caught up. */
        private @Nullable Node owed = lastFinal;

        private Node tip;
        private long synced = -1;
        private long calledFinal = -1;
        private long position;

        Watcher(Site site, int tenancy, ShardReplica replica, FakeWorld world) {
            this.tenancy = tenancy;
            this.world = world;
            this.site = site;
            this.replica = replica;
            journal = replica.journal();
            reader = journal.newReader();
            tip = findTip();
            Node witnessed = syncedByLife.get(journal.witness().life());
            require(
                    witnessed == null || witnessed.end <= journal.start() || tip.back(witnessed.end) == witnessed,
                    site + "'s witness passes a disk without the synced " + witnessed);
        }

        @Override
        public void run() {
            if (closed) {
                return;
            }
            Node newTip = findTip();
            long newFinal = Math.max(journal.knownFinal(), replica.matchedOffset());
            if (newTip != tip || journal.synced() != synced || newFinal != calledFinal) {
                tally.add(Milestone.JOURNAL_CUT, newTip.back(tip.end) == tip ? 0 : 1);
                tip = newTip;
                synced = journal.synced();
                calledFinal = newFinal;
                require(Math.max(synced, calledFinal) <= tip.end, site + " syncs or calls final what it holds back");
                if (tenancy >= tenancies[site.ordinal()]) {
                    markSynced();
                }
                if (journal.witness().life() != Witness.NO_LIFE) {
                    syncedByLife.put(journal.witness().life(), tip.back(synced));
                }
                onFinal(site, tip.back(calledFinal));
            }
            if (replica.position() != position) {
                position = replica.position();
                furthestPosition = Math.max(furthestPosition, position);
                compareState();
            }
            if (owed != null && replica.phase() != Phase.RECOVERING && replica.phase() != Phase.DIVERGED) {
                require(tip.back(Math.min(synced, owed.end)) == owed, site + " serves again without the final " + owed);
                owed = null;
                tenancies[site.ordinal()] = Math.max(tenancies[site.ordinal()], tenancy);
            }
        }

        private Node findTip() {
            // What a proposer holds back is part of no journal until a peer has taken it.
            long key = key(journal.tip().offset(), journal.tip().checksum());
            for (long offset = journal.knownFinal(); !nodes.containsKey(key); ) {
                int batch = reader.find(offset);
                add(reader.buffer(), batch, offset, world.nowNs());
                offset += Batch.length(reader.buffer(), batch);
            }
            return Objects.requireNonNull(nodes.get(key));
        }

        private void markSynced() {
            int bit = 1 << site.ordinal();
            for (Node node = tip.back(synced); node.end > 0 && (node.syncedSites & bit) == 0; node = node.parent()) {
                node.syncedSites |= bit;
            }
        }

        private void compareState() {
            long digest = replica.stateDigest();
            if (digestsByPosition.computeIfAbsent(position, first -> digest) != digest) {
                throw new SimulationFailure(
                        site + " has another state at position " + position + " than was there before");
            }
        }
    }
}
