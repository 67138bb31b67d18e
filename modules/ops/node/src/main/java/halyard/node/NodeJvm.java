package halyard.node;

import halyard.engine.MemoryBudget;
import halyard.orders.Site;
import halyard.runtime.Cores;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/** The JVM flags of each kind of node. Memory limits are caps. An engine's cap on direct memory is its budget. */
public final class NodeJvm {
    private static final long MAX_FIRST_HEAP_MB = 2048;
    private static final long LEAST_ENGINE_BUDGET_MB = 1024;
    private static final long OTHER_NODES_MB = 4096;

    /**
     * With these, what is optimized depends only on how often it has run, and not on how far behind the compilers are. Otherwise a
     * warm-up on a busy machine ends with hot code uncompiled. See journal/first-load.md.
     */
    private static final List<String> FOR_A_WARM_UP = List.of(
            "-XX:Tier3DelayOn=100000",
            "-XX:Tier4LoadFeedback=100000",
            "-XX:TieredCompileTaskTimeout=60000",
            "-XX:-UseDynamicNumberOfCompilerThreads",
            // A fifth of the usual calls, so a rehearsal can be as much shorter. See journal/cold-code.md.
            "-XX:Tier4InvocationThreshold=1000",
            "-XX:Tier4MinInvocationThreshold=120",
            "-XX:Tier4CompileThreshold=3000",
            "-XX:Tier3InvokeNotifyFreqLog=8",
            "-XX:Tier3BackedgeNotifyFreqLog=11",
            // These run once a turn or a packet, and are large. Each caller would have them compiled again.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=dontinline,halyard.*::work",
            "-XX:CompileCommand=dontinline,halyard.*::onFrame",
            "-XX:CompileCommand=dontinline,halyard.*::flush",
            "-XX:CompileCommand=dontinline,io.netty.channel.AbstractChannelHandlerContext::*",
            "-XX:CompileCommand=dontinline,io.netty.buffer.PoolArena::*");

    private NodeJvm() {}

    /**
     * For a deployed node. The engines on its host share half of the memory, though one may have of that half what its shards need to start. It touches its heap at the start: doing so
     * later stalled shards for 300 ms.
     */
    public static List<String> flags(NodeKind kind, Machine machine, int enginesOnHost, int shards) {
        long halfMb = machine.memoryMb() / 2;
        return flags(
                kind,
                machine,
                true,
                kind == NodeKind.FEED ? 2 : 1, // Most have few subscribers most of the time.
                share(machine.memoryMb() / 8, 256, 8192),
                share(MemoryBudget.leastMb(shards), halfMb / enginesOnHost, halfMb));
    }

    private static List<String> flags(
            NodeKind kind,
            Machine machine,
            boolean warmsUp,
            int firstHeapDivisor,
            long gatewayHeapMb,
            long engineBudgetMb) {
        List<String> flags = new ArrayList<>(List.of(
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+ExitOnOutOfMemoryError",
                // The shared counters are a mapped file, so a busy disk can stall a safepoint.
                "-XX:+PerfDisableSharedMem",
                "-XX:+UnlockDiagnosticVMOptions",
                // A safepoint stops every thread until the slowest has reached it, which may be clearing new memory for
                // 50 ms.
                "-XX:GuaranteedSafepointInterval=0",
                // A branch that is first taken in a spike or a takeover must not throw compiled code away.
                "-XX:PerMethodTrapLimit=0",
                "-XX:PerBytecodeTrapLimit=0",
                // With those limits, compiled code would throw its first exception with no stack trace.
                "-XX:-OmitStackTraceInFastThrow",
                "-XX:CICompilerCount=" + (machine.isSmall() ? 2 : warmsUp ? 6 : 4)));
        if (warmsUp) {
            flags.addAll(FOR_A_WARM_UP);
        }
        long memoryMb = machine.memoryMb();
        flags.addAll(
                switch (kind) {
                    case ENGINE ->
                        collected(
                                machine,
                                firstHeapDivisor,
                                share(memoryMb / 16, MemoryBudget.LEAST_DEFAULT_HEAP_MB, 8192),
                                Math.max(LEAST_ENGINE_BUDGET_MB, engineBudgetMb));
                    case GATEWAY, FEED ->
                        collected(machine, firstHeapDivisor, gatewayHeapMb, share(memoryMb / 16, 512, 8192));
                    case LINK -> List.of("-XX:+UseSerialGC", "-Xmn8m", "-Xmx256m", "-XX:MaxDirectMemorySize=1g");
                });
        return flags;
    }

    /** For a node that shares the machine with the eleven others. */
    public static List<String> flagsInLocalCluster(NodeKind kind, Machine machine) {
        // A first spike must fit in the heap that was touched at the start, where there are cores to send one.
        boolean warmsUp = machine.tuning(1).warmUpSeconds() > 0;
        int firstHeapDivisor = switch (kind) {
            case GATEWAY -> warmsUp ? 2 : 8;
            case FEED -> warmsUp ? 4 : 16;
            case ENGINE, LINK -> 8;
        };
        List<String> flags = flags(
                kind,
                machine,
                kind != NodeKind.LINK && warmsUp,
                (machine.isTiny() ? 4 : 1) * firstHeapDivisor,
                share(machine.memoryMb() / 32, 256, 2048),
                (machine.memoryMb() - OTHER_NODES_MB) / Site.COUNT);
        if (machine.isTiny()) {
            // Twelve optimizing compilers would take these cores from the work that they are meant to speed up.
            flags.add("-XX:TieredStopAtLevel=1");
        }
        // The launcher's archives of classes shorten the start, and are no loss where they don't fit.
        String archive = kind == NodeKind.LINK ? "/classes.jsa" : "/zgc-classes.jsa";
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> flag.startsWith("-XX:SharedArchiveFile="))
                .forEach(flag -> flags.add(flag.replaceFirst("/(zgc-)?classes\\.jsa$", archive)));
        for (String nativeLibraries : List.of("java.library.path", "jna.boot.library.path")) {
            flags.add("-D" + nativeLibraries + "=" + System.getProperty(nativeLibraries, ""));
        }
        flags.add(Cores.flagForChildren());
        flags.add("-Xlog:cds=off,cds+dynamic=off");
        return flags;
    }

    /** A pause of the collector would look like a lost primary, and ZGC has none to speak of. */
    private static List<String> collected(Machine machine, int firstHeapDivisor, long heapMb, long directMb) {
        return List.of(
                "-XX:+UseZGC",
                "-XX:-ZProactive",
                // Memory that was given back would have to be touched again in the next spike.
                "-XX:-ZUncommit",
                "-XX:ConcGCThreads=" + (machine.isSmall() ? 1 : 2),
                // Less inlining of large methods, which shortens the warm-up.
                "-XX:InlineSmallCode=1000",
                // Or the warm-up's compiler directives would print a line for each method that they cover. The JVM's
                // other
                // output must stay, since that alone says when it has run out of memory.
                "-XX:CompileCommand=quiet",
                "-XX:+AlwaysPreTouch",
                "-Xms" + Math.min(heapMb / firstHeapDivisor, MAX_FIRST_HEAP_MB) + "m",
                "-Xmx" + heapMb + "m",
                "-XX:MaxDirectMemorySize=" + directMb + "m");
    }

    private static long share(long value, long min, long max) {
        return Math.max(min, Math.min(max, value));
    }
}
