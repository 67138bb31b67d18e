package halyard.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says which cores threads may use. It pins none, so processes that know nothing of each other can share a machine. */
public final class Cores {
    /** With fewer, the core is worth more than the trouble that it gives. */
    private static final int MIN_CORES = 12;

    public static final int THIS_THREAD = 0;
    private static final String DISK_CORE = "halyard.diskCore";
    private static final String ALLOWED = "Cpus_allowed_list:";
    private static final String DISK_WORK = "BLOCK:";

    private static final int AT_START = Runtime.getRuntime().availableProcessors();

    private static volatile int diskCore = Integer.getInteger(DISK_CORE, -1);
    private static volatile int ownThird;
    private static @Nullable BitSet aside;

    /** Null unless the process shares its machine with the rest of the venue and the clients. */
    private static volatile @Nullable BitSet sharedMachine;

    private Cores() {}

    /** How many this process was given, the avoided one included. */
    public static int given() {
        return AT_START;
    }

    /**
     * Keeps every thread, present and future, off the core that takes the disk's interrupts. A disk with one queue sends them
     * all to one core, where the journals' syncs leave a thread a third of its speed, and Linux may not move it away for 100 ms.
     */
    public static void avoidDiskInterrupts() {
        try {
            BitSet cores = allowed(Files.readAllLines(Path.of("/proc/self/status")));
            int busy = takingDiskInterrupts(Files.readAllLines(Path.of("/proc/softirqs")));
            if (busy >= 0 && cores.get(busy) && cores.cardinality() >= MIN_CORES) {
                cores.clear(busy);
                diskCore = busy;
                confineTo(cores);
            }
        } catch (IOException notLinux) {
            // The tail of the latency is then merely longer.
        }
    }

    /** A child inherits the cores that are left, and could not tell that the avoided one was given too. */
    public static String flagForChildren() {
        return "-D" + DISK_CORE + "=" + diskCore;
    }

    /**
     * Moves the calling thread to the core that the others avoid, if there is one. A synced write sleeps two or three times,
     * and there it is woken without a call to another core, and behind no busy thread.
     */
    static void joinDiskInterrupts() {
        if (diskCore >= 0) {
            var core = new BitSet();
            core.set(diskCore);
            Scheduler.confine(THIS_THREAD, core);
            Scheduler.outrankOthers(); // To other programs that core looks idle, and this thread can't leave it.
        }
    }

    /**
     * Keeps the calling thread, for which no ack waits, to the last third of the cores. On a busy machine Linux gives up
     * looking for an idle core, and wakes an ack's thread behind another. Gathered, such work leaves more cores idle.
     */
    public static void stepAside() {
        Scheduler.confine(THIS_THREAD, aside());
    }

    /**
     * Says that the rest of the venue runs on this machine too, and keeps every thread off the other sites' cores.
     *
     * @param third this process's site's, from 0 to {@link Zone#LAST}
     */
    public static void shareMachine(int third) {
        try {
            BitSet cores = allowed(Files.readAllLines(Path.of("/proc/self/status")));
            ownThird = third;
            sharedMachine = cores;
            aside(); // While the process can still see all the cores.
            confineTo(Zone.OWN_AND_LAST_THIRDS.among(cores, third));
        } catch (IOException notLinux) {
            // The tail of the latency is then merely longer.
        }
    }

    /**
     * On a {@linkplain #shareMachine shared machine}, moves a thread, and those that it starts.
     *
     * @param thread Linux's ID of it, or {@link #THIS_THREAD}
     */
    public static void move(int thread, Zone zone) {
        BitSet cores = sharedMachine;
        if (cores != null && !CorePlan.isInForce()) {
            Scheduler.confine(thread, zone.among(cores, ownThird));
        }
    }

    /** Empty where it can't be known, which Linux refuses. */
    private static synchronized BitSet aside() {
        if (aside == null) {
            try {
                aside = Zone.LAST_THIRD.among(allowed(Files.readAllLines(Path.of("/proc/self/status"))), Zone.LAST);
            } catch (IOException notLinux) {
                aside = new BitSet();
            }
        }
        return aside;
    }

    static BitSet allowed(List<String> status) {
        var cores = new BitSet();
        for (String range : valuesOf(ALLOWED, status)) {
            String[] ends = range.split("-", -1);
            cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
        }
        return cores;
    }

    /** The core that has done most of the disk's completions since the machine started, or -1. */
    static int takingDiskInterrupts(List<String> softInterrupts) {
        long[] counts = valuesOf(DISK_WORK, softInterrupts).stream()
                .mapToLong(Long::parseLong)
                .toArray();
        long total = Arrays.stream(counts).sum();
        for (int core = 0; core < counts.length; core++) {
            if (counts[core] > total / 2) {
                return core;
            }
        }
        return -1;
    }

    private static List<String> valuesOf(String label, List<String> lines) {
        return lines.stream()
                .map(String::strip)
                .filter(line -> line.startsWith(label))
                .flatMap(line ->
                        Arrays.stream(line.substring(label.length()).strip().split("[,\\s]+")))
                .toList();
    }

    static void confineTo(BitSet cores) throws IOException {
        try (var threads = Files.list(Path.of("/proc/self/task"))) {
            threads.forEach(thread ->
                    Scheduler.confine(Integer.parseInt(thread.getFileName().toString()), cores));
        }
    }
}
