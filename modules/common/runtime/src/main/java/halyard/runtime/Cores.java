package halyard.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says which cores threads may use. It pins none, so processes that know nothing of each other can share a machine. */
public final class Cores {
    /** With fewer, the core is worth more than the trouble that it gives. */
    private static final int MIN_CORES = 12;

    public static final int THIS_THREAD = 0;
    private static final String DISK_CORE = "halyard.diskCore";
    private static final String DISK_WORK = "BLOCK:";

    private static final int AT_START = Runtime.getRuntime().availableProcessors();

    private static volatile int diskCore = Integer.getInteger(DISK_CORE, -1);
    private static int ownThird;
    private static boolean isApart;
    private static @Nullable BitSet aside;

    /** Null unless the process shares its machine with the rest of the venue and the clients. */
    private static @Nullable BitSet sharedMachine;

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
            BitSet cores = ofProcess();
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
    public static synchronized void stepAside() {
        Scheduler.confine(THIS_THREAD, sharedMachine == null ? aside() : coresOf(Zone.LAST_THIRD));
    }

    /** The same for every thread, present and future. */
    public static void putProcessAside() {
        try {
            confineTo(aside());
        } catch (IOException notLinux) {
            // The tail of the latency is then merely longer.
        }
    }

    /**
     * Says that the rest of the venue, and its clients, run on this machine too.
     *
     * @param third that of this process's site, from 0
     */
    public static synchronized void shareMachine(int third) {
        sharedMachine = CorePlan.isInForce() ? null : ofProcess();
        ownThird = third;
    }

    /**
     * On a {@linkplain #shareMachine shared machine}, moves a thread, and those that it starts.
     *
     * @param thread Linux's ID of it, or {@link #THIS_THREAD}
     */
    public static synchronized void move(int thread, Zone zone) {
        if (sharedMachine != null) {
            Scheduler.confine(thread, coresOf(zone));
        }
    }

    /** On a {@linkplain #shareMachine shared machine}, keeps every thread to its site's third, or lets it out again. */
    public static synchronized void keepApart(boolean apart) {
        if (sharedMachine == null || apart == isApart) {
            return;
        }
        // A thread's cores tell its zone, whether it chose or inherited them. One on the disk's core is in none.
        Map<BitSet, Zone> zones = new HashMap<>();
        for (Zone zone : Zone.values()) {
            zones.putIfAbsent(coresOf(zone), zone);
        }
        isApart = apart;
        try {
            for (int thread : threads()) {
                Zone zone = zones.get(Scheduler.coresOf(thread));
                if (zone != null) {
                    move(thread, zone);
                }
            }
        } catch (IOException notLinux) {
            // The tail of the latency is then merely longer.
        }
    }

    private static BitSet coresOf(Zone zone) {
        return zone.among(Objects.requireNonNull(sharedMachine), ownThird, isApart);
    }

    private static synchronized BitSet aside() {
        if (aside == null) {
            aside = Zone.LAST_THIRD.among(ofProcess(), 0, false);
        }
        return aside;
    }

    /** Empty where it can't be known, which Linux refuses. */
    static BitSet ofProcess() {
        return Scheduler.coresOf((int) ProcessHandle.current().pid());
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
        threads().forEach(thread -> Scheduler.confine(thread, cores));
    }

    private static List<Integer> threads() throws IOException {
        try (var threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.map(thread -> Integer.valueOf(thread.getFileName().toString()))
                    .toList();
        }
    }
}
