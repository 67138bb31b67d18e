package halyard.load;

import halyard.client.Ack;
import halyard.client.ClientCore;
import halyard.client.Failure;
import halyard.client.OrderState;
import halyard.client.Reply;
import halyard.orders.Action;
import halyard.orders.Sharding;
import halyard.runtime.Loop;
import java.util.Arrays;
import org.agrona.collections.Long2LongCounterMap;

/**
 * A session's rows in doubt. No reject shows that one was never sequenced, but the session's reports do: they have no
 * gap, so it is enough to read them up to a position that the shard reached after the row's last chance.
 */
final class Doubts {
    private final Loop loop;
    private final ClientCore core;
    private final Horizon[] horizons;
    /** By the hash of their IDs, the rows whose ack the reports have not shown. */
    private final Long2LongCounterMap unreported = new Long2LongCounterMap(0);

    Doubts(Loop loop, ClientCore core, int shardCount) {
        this.loop = loop;
        this.core = core;
        horizons = new Horizon[shardCount];
        Arrays.setAll(horizons, Horizon::new);
    }

    void add(Action row) {
        unreported.incrementAndGet(hashOf(row));
    }

    void onAck(Ack ack) {
        if (!unreported.isEmpty()) {
            unreported.remove(ack.clientId.hash(0, ack.account, ack.instrument));
        }
    }

    /** Forgets the row if it is certain not to have been sequenced by then. If not, a later call may know more. */
    boolean disprove(Action row, long lastChanceNs) {
        long hash = hashOf(row);
        boolean disproved = unreported.containsKey(hash)
                && horizons[Sharding.shardOf(row.instrument, horizons.length)].hasPassed(lastChanceNs, row);
        if (disproved) {
            unreported.decrementAndGet(hash);
        }
        return disproved;
    }

    private static long hashOf(Action row) {
        return row.clientId.hash(0, row.account, row.instrument);
    }

    /** The time up to which one shard's reports are all in. A query's answer gives a position for the time of asking. */
    private final class Horizon implements Reply<OrderState> {
        private static final long UNANSWERED = Long.MAX_VALUE;

        private final int shard;
        private long reportedNs = Long.MIN_VALUE;
        private boolean asked;
        private long askedNs;
        private long position;

        Horizon(int shard) {
            this.shard = shard;
        }

        boolean hasPassed(long timeNs, Action row) {
            if (asked && core.reportPosition(shard) >= position) {
                reportedNs = askedNs;
                asked = false;
            }
            if (!asked && reportedNs < timeNs && timeNs <= loop.nanoTime() && !core.isClosed()) {
                asked = true;
                askedNs = loop.nanoTime();
                position = UNANSWERED;
                core.orderStatus(row.account, row.instrument, row.clientId, this);
            }
            return reportedNs >= timeNs;
        }

        @Override
        public void onAnswer(OrderState state) {
            position = state.position();
        }

        @Override
        public void onFailure(Failure failure) {
            asked = false;
        }
    }
}
