package halyard.runtime;

import com.sun.jna.Platform;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.BitSet;

/** The requests to Linux's scheduler that the JDK lacks. One that fails costs only speed. */
final class Scheduler {
    private static final int ATTRIBUTES_LENGTH = 48;
    private static final int POLICY_AT = 4;
    private static final int FLAGS_AT = 8;
    private static final int SLICE_AT = 24;
    private static final int ORDINARY_POLICY = 0;
    private static final long NOT_INHERITED = 1;
    private static final long SHORTEST_SLICE_NS = 100_000;
    private static final long THIS_THREAD = 0;
    private static final int BY_THREAD = 0;
    private static final int MAX_CORES = 8192;
    private static final int LEAST_NICE = -20;

    private Scheduler() {}

    /**
     * Lets this thread run as soon as it wakes. Otherwise it may wait some milliseconds for the end of another's time
     * slice. Linux has this from 6.12, and ignores it before.
     */
    static void wakePromptly() {
        var attributes = ByteBuffer.allocate(ATTRIBUTES_LENGTH).order(ByteOrder.nativeOrder());
        // The C library has no name for these two calls.
        long set = Platform.isIntel() ? 314 : 274;
        long get = set + 1;
        if (call("syscall", get, THIS_THREAD, attributes.array(), (long) ATTRIBUTES_LENGTH, 0L)
                && attributes.getInt(POLICY_AT) == ORDINARY_POLICY) {
            attributes.putLong(FLAGS_AT, NOT_INHERITED).putLong(SLICE_AT, SHORTEST_SLICE_NS);
            call("syscall", set, THIS_THREAD, attributes.array(), 0L);
        }
    }

    /** Has this thread go ahead of any ordinary one on its core, if the process may raise priorities. */
    static void outrankOthers() {
        call("setpriority", BY_THREAD, THIS_THREAD, LEAST_NICE);
    }

    /** Empty if the thread has ended. */
    static BitSet coresOf(int thread) {
        long[] mask = new long[MAX_CORES / Long.SIZE];
        call("sched_getaffinity", thread, (long) mask.length * Long.BYTES, mask);
        return BitSet.valueOf(mask);
    }

    static boolean confine(int thread, BitSet cores) {
        long[] mask = cores.toLongArray();
        return call("sched_setaffinity", thread, (long) mask.length * Long.BYTES, mask);
    }

    private static boolean call(String name, Object... arguments) {
        return Linux.call(name, arguments) == 0;
    }
}
