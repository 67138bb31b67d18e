package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.replication.Replication;
import halyard.runtime.Disk;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Watches the free space, and gives things up in turn so that the last of it is never written: new orders and merges
 * when the reserve is reached, cancels at a quarter of it, and gateways' notes and all work at an eighth.
 */
public final class DiskSpace {
    /** The most that a cancel adds to the journal, the history and its index. */
    static final int BYTES_FOR_A_CANCEL = 256;

    private static final int BYTES_IN_A_CHECKPOINT = 96;
    private static final long INTERVAL_NS = 250_000_000;

    private final Loop loop;
    private final Replication replication;
    private final Census census;
    private final long reserved;
    private final AtomicLong ordersOnDisk;
    private final Worker worker;
    private final Runnable measure;
    private final Runnable onMeasured = this::onMeasured;
    private long freeBytes;
    private long spareBytes;
    private long ownOrders;
    private boolean low;
    private boolean full;
    private long dueNs;

    /** Blocks. {@code ordersOnDisk} sums the open orders of all the replicas that share the disk. */
    public DiskSpace(
            Loop loop, Disk disk, Replication replication, Census census, long reserved, AtomicLong ordersOnDisk) {
        this.loop = loop;
        this.replication = replication;
        this.census = census;
        this.reserved = reserved;
        this.ordersOnDisk = ordersOnDisk;
        worker = loop.worker("space");
        measure = () -> freeBytes = disk.freeBytes();
        measure.run();
        onMeasured();
    }

    /** What is left when cancels stop, until all work does. */
    static long bytesBeyondCancels(long reserved) {
        return reserved / 4 - reserved / 8;
    }

    public boolean isLow() {
        return low;
    }

    /** Whether the replica must write nothing more. */
    public boolean isFull() {
        return full;
    }

    /** What one replica may use for what it can do without. That shrinks as the disk fills, so it never makes it low. */
    public long spareBytes() {
        return spareBytes;
    }

    public void work(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            worker.run(measure, onMeasured);
        }
    }

    private void onMeasured() {

        long orders = census.openOrders();
        long forClosingOrders =
                ordersOnDisk.addAndGet(orders - ownOrders) * (BYTES_FOR_A_CANCEL + BYTES_IN_A_CHECKPOINT);
        ownOrders = orders;
        spareBytes = Math.max(0, freeBytes - 2 * reserved - forClosingOrders) / 4;
        if (low != isUnder(reserved + forClosingOrders, low)) {
            low = !low;
            replication.setDiskLow(low);

            loop.log(low ? "the disk is nearly full" : "the disk has room again");
        }
        if (full != isUnder(reserved / 8, full)) {
            full = !full;
            replication.setResting(full);
            loop.log(full ? "the disk is full, so it stops serving until there is room" : "takes part again");
        }
        replication.capacities().setDisk(freeBytes - reserved - forClosingOrders, freeBytes - reserved / 4);
        dueNs = loop.nanoTime() + INTERVAL_NS;
    }

    /** Checkpoints come and go, and must not make a disk on the edge flap. */
    private boolean isUnder(long limit, boolean wasUnder) {
        return freeBytes < (wasUnder ? limit + limit / 4 : limit);
    }
}
