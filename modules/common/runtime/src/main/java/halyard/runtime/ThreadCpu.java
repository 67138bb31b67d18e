package halyard.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.TreeMap;

/** The CPU time of the live Java threads that have one name. */
public record ThreadCpu(long totalNs, long userNs) {
    static long ofThisThreadNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** It asks for no stacks, so it stops no thread. */
    public static Map<String, ThreadCpu> byName() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<String, ThreadCpu> all = new TreeMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            if (thread != null) {
                long id = thread.getThreadId();
                all.merge(
                        thread.getThreadName(),
                        new ThreadCpu(
                                Math.max(0, threads.getThreadCpuTime(id)), Math.max(0, threads.getThreadUserTime(id))),
                        (one, other) -> new ThreadCpu(one.totalNs + other.totalNs, one.userNs + other.userNs));
            }
        }
        return all;
    }
}
