package halyard.gateway.uplink;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Divides a gateway's credit at each primary among its cores. A core is sure of an equal share, and may also have whatever
 * the others weren't using at their last ticks. So none ever waits for another. Safe from any thread.
 */
final class CreditShares {
    private static final int KINDS = 2;

    /** One core's, for that core's thread. */
    final class Share {
        private final AtomicIntegerArray inUse = new AtomicIntegerArray(KINDS * shardCount);

        /** Tells the other cores what this one has under way, and returns how much of the window it may have. */
        int renew(int shard, boolean urgent, int used, int window) {
            int cell = KINDS * shard + (urgent ? 1 : 0);
            if (inUse.getPlain(cell) != used) {
                inUse.setOpaque(cell, used);
            }
            long left = (long) window + used;
            for (int i = 0; i < shares.size(); i++) {
                left -= shares.get(i).inUse.getOpaque(cell);
            }
            return (int) Math.max(left, Math.max(1, window / orderCores));
        }

        /** The core has no primary in that shard. */
        void giveBack(int shard) {
            inUse.setOpaque(KINDS * shard, 0);
            inUse.setOpaque(KINDS * shard + 1, 0);
        }
    }

    private final int shardCount;
    private final int orderCores;
    private final List<Share> shares = new CopyOnWriteArrayList<>();

    CreditShares(int shardCount, int orderCores) {
        this.shardCount = shardCount;
        this.orderCores = orderCores;
    }

    Share newShare() {
        var share = new Share();
        shares.add(share);
        return share;
    }
}
