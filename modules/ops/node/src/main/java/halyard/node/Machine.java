package halyard.node;

import com.sun.management.OperatingSystemMXBean;
import halyard.orders.Site;
import halyard.runtime.Cores;
import halyard.venue.Tuning;
import java.lang.management.ManagementFactory;

/** What this process may use, and the sizes of a whole three-site cluster that fit it. */
public record Machine(int cores, long memoryMb) {
    /** With fewer, the four sequencers and four gateways that would poll take cores that others need. */
    private static final int CORES_TO_SPIN = 24;

    private static final int SPIN_MICROS = 50;
    /** A starting replica clears part of it, which takes seconds from the sites that serve. */
    private static final int TINY_ID_MEMORY_MB = 128;

    public static Machine here() {
        long bytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new Machine(Cores.given(), bytes >> 20);
    }

    /** Twelve processes on so few cores wait for the scheduler for longer than the usual takeover timeout. */
    public boolean isSmall() {
        return cores < 8;
    }

    /** The nodes' own starts, compilers and heartbeats take most of so few cores. */
    public boolean isTiny() {
        return cores < 4;
    }

    public int defaultShards() {
        return isSmall() ? 2 : 4;
    }

    public Tuning tuning(int shards) {
        Tuning usual = Tuning.DEFAULT;
        long idShareMb = memoryMb / 4 / (Site.COUNT * (long) shards);
        return new Tuning(
                isSmall() ? 400 : usual.takeoverTimeoutMs(),
                cores < CORES_TO_SPIN ? usual.spinMicros() : SPIN_MICROS,
                (int) Math.max(16, Math.min(isTiny() ? TINY_ID_MEMORY_MB : usual.idMemoryMb(), idShareMb)),
                isSmall() ? 8 : usual.journalSegmentMb(),
                cores < 16 ? 0 : usual.warmUpSeconds());
    }
}
