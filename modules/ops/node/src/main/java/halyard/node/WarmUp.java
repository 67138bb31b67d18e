package halyard.node;

import halyard.client.AttemptObserver;
import halyard.orders.Action;
import halyard.runtime.Failures;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Trades on a {@link ScratchVenue} inside a starting node until the JIT compiler has little left to do. Code that is
 * not yet compiled carries a fraction of the peak, and a spike gives no warning.
 */
final class WarmUp {
    private static final int QUIET_COMPILER_MS = 150;

    private static final int MAX_LOADING_SECONDS = 10;

    private WarmUp() {}

    static void startBeside(Venue venue, NodeKind kind, Security security) {
        var thread = new Thread(() -> run(venue, kind, security, Set.of()), "warm-up");
        thread.setDaemon(true);
        thread.start();
    }

    /** A warm-up that fails costs only speed, so it never stops the node. */
    static void run(Venue venue, NodeKind kind, Security security, Set<Service> services) {
        long startNs = System.nanoTime();
        long endNs = startNs + TimeUnit.SECONDS.toNanos(venue.tuning().warmUpSeconds());
        if (endNs == startNs) {
            if (kind == NodeKind.GATEWAY && !services.isEmpty()) {
                loadClasses(services);
            }
            return;
        }
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        try (var scratch = ScratchVenue.start(security.forRehearsal(), services)) {
            spareTheCompiler(kind, scratch.folder());
            var flow = new WarmUpFlow();
            long compiledMs;
            do {
                compiledMs = compiler.getTotalCompilationTime();
                Runnable round = () -> WarmUpRound.play(scratch, flow, AttemptObserver.NONE);
                if (kind == NodeKind.FEED) {
                    WarmUpAudience.watch(scratch, round);
                } else {
                    round.run();
                }
            } while (System.nanoTime() < endNs && compiler.getTotalCompilationTime() - compiledMs > QUIET_COMPILER_MS);
            System.out.println("warmed up in " + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) + " ms");
        } catch (IOException | JMException | RuntimeException e) {
            System.out.println("goes on without a full warm-up: " + Failures.describe(e));
        }
        System.gc(); // Gives back the scratch venue's direct memory.
    }

    /** Has each text port reject one order. It is brief, and matters most where cores are too few for more. */
    static boolean loadClasses(Set<Service> services) {
        var done = new CompletableFuture<Boolean>().orTimeout(MAX_LOADING_SECONDS, TimeUnit.SECONDS);
        try (var scratch = ScratchVenue.startWithoutShard(services);
                var loop = new NettyLoop("warm-up", 0, done::completeExceptionally)) {
            var order = new Action();
            new WarmUpFlow().next(order);
            loop.start(started -> {
                List<WarmUpClient> clients = scratch.dialTextPorts(loop, 1);
                List<WarmUpClient> unsent = new ArrayList<>(clients);
                return nowNs -> {
                    unsent.removeIf(client ->
                            client.submit(order, scratch.venue().instruments().get(0), false));
                    clients.forEach(WarmUpClient::flush);
                    if (clients.stream().allMatch(WarmUpClient::hasHadItsTurn)) {
                        done.complete(unsent.isEmpty());
                    }
                    return nowNs + TimeUnit.MILLISECONDS.toNanos(1);
                };
            });
            return done.join();
        } catch (IOException | RuntimeException e) {
            System.out.println("goes on without a warm-up: " + Failures.describe(e));
            return false;
        }
    }

    /** Keeps the optimizing compiler for the code that this node will run. The other parts are only the stage. */
    private static void spareTheCompiler(NodeKind kind, Path folder) throws IOException, JMException {
        String others = kind == NodeKind.ENGINE ? "gateway clientprotocol" : "engine history book journal replication";
        String patterns = Arrays.stream((others + " client node").split(" "))
                .map(name -> "\"halyard/" + name + "/*.*\"")
                .collect(Collectors.joining(", "));
        Path directives =
                Files.writeString(folder.resolve("directives"), "{match: [" + patterns + "], c2: {Exclude: true}}");
        ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "compilerDirectivesAdd",
                        new Object[] {new String[] {directives.toString()}},
                        new String[] {String[].class.getName()});
    }
}
