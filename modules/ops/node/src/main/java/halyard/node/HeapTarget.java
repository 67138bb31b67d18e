package halyard.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Has the collector stay within the memory that it has touched, until the live data needs more. By itself ZGC fills the
 * largest heap first, and on a virtual machine each new page stalls every thread that allocates. See journal/heap-growth.md.
 */
final class HeapTarget {
    private HeapTarget() {}

    static void follow() {
        aimFor(0);
        for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector instanceof NotificationEmitter emitter
                    && collector.getName().matches("ZGC( Major)? Cycles")) {
                emitter.addNotificationListener((cycle, unused) -> aimFor(keptBy(cycle)), null, null);
            }
        }
    }

    /** The last quarter of what it has touched is for the collector's own moves, and what is made while it runs. */
    static long bytes(long kept, MemoryUsage heap) {
        return Math.min(heap.getMax(), Math.max(heap.getCommitted() / 4 * 3, 2 * kept));
    }

    private static long keptBy(Notification cycle) {
        return GarbageCollectionNotificationInfo.from((CompositeData) cycle.getUserData())
                .getGcInfo()
                .getMemoryUsageAfterGc()
                .values()
                .stream()
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }

    private static void aimFor(long kept) {
        long target = bytes(kept, ManagementFactory.getMemoryMXBean().getHeapMemoryUsage());
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(target));
    }
}
