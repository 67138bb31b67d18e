package halyard.gateway.uplink;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Divides a gateway's credit at each primary among its cores. A core is sure of one share, or of one for each firm that waits
 * in it, so that a firm's part doesn't depend on where its sessions were placed. It may also have whatever the others
 * weren't using at their last ticks. So none ever waits for another. Safe from any thread.
 */
final class CreditShares {
    private static final int KINDS = 2;

    /** One core's, for that core's thread. */
    final class Share {
        private final AtomicIntegerArray inUse = new AtomicIntegerArray(KINDS * shardCount);

        /** Beyond the first. */
        private final AtomicIntegerArray moreFirms = new AtomicIntegerArray(KINDS * shardCount);

        /** Tells the other cores what this one has under way and waiting, and returns how much of the window it may have. */
        int renew(int shard, boolean urgent, int used, int waitingFirms, int window) {
            int cell = KINDS * shard + (urgent ? 1 : 0);
            int ownParts = Math.max(1, waitingFirms);
            publish(cell, used, ownParts - 1);
            long left = (long) window + used;
            int parts = orderCores;
            for (int i = 0; i < shares.size(); i++) {
                left -= shares.get(i).inUse.getOpaque(cell);
                parts += shares.get(i).moreFirms.getOpaque(cell);
            }
            return (int) Math.max(left, Math.max(1, (long) window * ownParts / parts));
        }

        /** The core has no primary in that shard. */
        void giveBack(int shard) {
            publish(KINDS * shard, 0, 0);
            publish(KINDS * shard + 1, 0, 0);
        }

        private void publish(int cell, int used, int more) {
            if (inUse.getPlain(cell) != used) {
                inUse.setOpaque(cell, used);
            }
            if (moreFirms.getPlain(cell) != more) {
                moreFirms.setOpaque(cell, more);
            }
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
