package halyard.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** The JVM's memory outside the heap. */
public final class DirectMemory {
    /** The limit that the process was started with, or 0 if it was given none. */
    public static final long STATED_LIMIT =
            Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("MaxDirectMemorySize")
                    .getValue());

    private DirectMemory() {}
}
