package halyard.engine;

import halyard.runtime.Worker;

/** Watches the free space, so that new orders stop while there is still room for cancels. */
final class DiskSpace {
    private static final long INTERVAL_NS = 250_000_000;

    private final Worker worker;
    private final Runnable measure;
    private final Runnable onMeasured;
    private long freeBytes;
    private boolean low;
    private long dueNs;

    DiskSpace(ReplicaParts parts, Worker worker) {
        this.worker = worker;
        measure = () -> freeBytes = parts.disk().freeBytes();
        onMeasured = () -> {
            if (low != (freeBytes < parts.settings().reservedDiskBytes())) {
                low = !low;
                parts.loop()
                        .log(low ? "the disk is nearly full, so new orders are rejected" : "the disk has room again");
            }
            dueNs = parts.loop().nanoTime() + INTERVAL_NS;
        };
    }

    boolean isLow() {
        return low;
    }

    void work(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            worker.run(measure, onMeasured);
        }
    }
}
