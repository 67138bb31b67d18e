package halyard.testbed;

import halyard.runtime.ThreadCpu;
import java.util.Map;
import java.util.TreeMap;

/** The CPU seconds that some threads used, and their loops' turns. */
record ThreadCost(double total, double user, double polling, double turns) {
    static final ThreadCost NONE = new ThreadCost(0, 0, 0, 0);

    /** For what the JVM doesn't split. */
    static ThreadCost unsplit(double total) {
        return new ThreadCost(total, Double.NaN, 0, 0);
    }

    static ThreadCost between(ThreadCpu first, ThreadCpu last) {
        return new ThreadCost((last.totalNs() - first.totalNs()) / 1e9, (last.userNs() - first.userNs()) / 1e9, 0, 0);
    }

    /** By thread. The collector and the compilers are no Java threads, so they are what is left of the process's time. */
    static Map<String, ThreadCost> ofNode(NodeMetrics growth) {
        Map<String, ThreadCost> costs = new TreeMap<>();
        growth.sumsBy("halyard_thread_cpu_seconds_total", "thread").forEach((thread, total) -> {
            NodeMetrics own = growth.where("thread", thread);
            costs.put(
                    thread,
                    new ThreadCost(
                            total,
                            own.sum("halyard_thread_user_seconds_total"),
                            own.sum("halyard_thread_polling_seconds_total"),
                            own.sum("halyard_thread_turns_total")));
        });
        costs.put(
                "jvm",
                unsplit(growth.sum("process_cpu_seconds_total") - growth.sum("halyard_thread_cpu_seconds_total")));
        return costs;
    }

    ThreadCost plus(ThreadCost other) {
        return new ThreadCost(total + other.total, user + other.user, polling + other.polling, turns + other.turns);
    }

    double busy() {
        return total - polling;
    }
}
