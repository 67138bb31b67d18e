package halyard.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Has the collector stay within the memory that it has touched, until the live data or the garbage needs more. By itself ZGC fills the
 * largest heap first, and on a virtual machine each new page stalls every thread that allocates. See journal/heap-growth.md.
 */
final class HeapTarget {
    private static final long MOST_ROOM_FOR_GARBAGE = 1L << 30;
    private static final long ROOM_STEP = MOST_ROOM_FOR_GARBAGE / 4;

    /** To collect more often would take more of the cores than new pages do. */
    private static final long LEAST_REST_MS = 2000;

    private long room;
    private long lastEndMs = -LEAST_REST_MS;

    static void follow() {
        var target = new HeapTarget();
        target.aimFor(0);
        for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector instanceof NotificationEmitter emitter
                    && collector.getName().matches("ZGC( Major)? Cycles")) {
                emitter.addNotificationListener((cycle, unused) -> target.onCycle(cycle), null, null);
            }
        }
    }

    /** The last quarter of what it has touched is for the collector's own moves, and what is made while it runs. */
    long bytes(long kept, MemoryUsage heap) {
        return Math.min(heap.getMax(), Math.max(heap.getCommitted() / 4 * 3, 2 * kept + room));
    }

    void onCycleForRoom(long startMs, long endMs) {
        if (startMs - lastEndMs < LEAST_REST_MS) {
            room = Math.min(MOST_ROOM_FOR_GARBAGE, room + ROOM_STEP);
        }
        lastEndMs = endMs;
    }

    private void onCycle(Notification notification) {
        var cycle = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
        if (cycle.getGcCause().matches("Allocation .*|High Usage")) {
            onCycleForRoom(cycle.getGcInfo().getStartTime(), cycle.getGcInfo().getEndTime());
        }
        aimFor(cycle.getGcInfo().getMemoryUsageAfterGc().values().stream()
                .mapToLong(MemoryUsage::getUsed)
                .sum());
    }

    private void aimFor(long kept) {
        long target = bytes(kept, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage());
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(target));
    }
}
