package halyard.node;

import halyard.client.AttemptObserver;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.runtime.Cores;
import halyard.runtime.Failures;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.runtime.Zone;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import javax.management.JMException;

/**
 * Trades on a {@link ScratchVenue} inside a starting node so that the JIT compiler does its work first. Code that is
 * not yet compiled carries a fraction of the peak, and a spike gives no warning.
 */
public final class WarmUp {
    private static final String WARMED_UP = "warmed up";
    private static final String GAVE_UP = "goes on without a full warm-up";

    private static final long MAX_LOADING_NS = TimeUnit.SECONDS.toNanos(10);

    /** For a replay that goes on and on. See {@link FirstShardWatch}. */
    private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(10);

    /** The scratch venue keeps about 120 MB, which the limits of a gateway with a smaller heap leave no room for. */
    private static final long HEAP_BYTES_TO_SERVE_MEANWHILE = 512 << 20;

    /** @param called completes if the venue needs a gateway before that end */
    record Progress(CompletableFuture<Void> ended, CompletableFuture<Boolean> called) {
        void awaitGatewaysTurn() {
            boolean hasRoom = Runtime.getRuntime().maxMemory() >= HEAP_BYTES_TO_SERVE_MEANWHILE;
            (hasRoom ? CompletableFuture.anyOf(ended, called) : ended).join();
        }
    }

    private WarmUp() {}

    /** A warm-up that fails costs only speed, so it never stops the node. */
    static Progress start(Venue venue, Site site, NodeKind kind, Security security, Set<Service> services) {
        int seconds = venue.tuning().warmUpSeconds();
        var called = new CompletableFuture<Boolean>();
        if (seconds == 0) {
            if (kind == NodeKind.GATEWAY && !services.isEmpty()) {
                loadClasses(services);
            }
            return new Progress(CompletableFuture.completedFuture(null), called);
        }
        OwnClasses.load(kind);
        Runnable watchAndRun = () -> {
            var mayBegin = new CompletableFuture<Boolean>().completeOnTimeout(false, MAX_WAIT_NS, TimeUnit.NANOSECONDS);
            try (var loop =
                    new NettyLoop("warm-up", 0, failure -> System.out.println("can't watch the venue: " + failure))) {
                loop.secureWith(security);
                loop.mute();
                loop.start(started -> new FirstShardWatch(
                        started, venue, site, () -> mayBegin.complete(true), () -> called.complete(true)));
                mayBegin.join();
                run(seconds, kind, security, services);
            }
        };
        return new Progress(CompletableFuture.runAsync(watchAndRun, WarmUp::startThread), called);
    }

    private static void startThread(Runnable work) {
        var thread = new Thread(work, "warm-up");
        thread.setDaemon(true);
        thread.start();
    }

    private static void run(int seconds, NodeKind kind, Security security, Set<Service> services) {
        long startNs = System.nanoTime();
        // On one machine, a site that comes back leaves the other cores to the sites that serve.
        Cores.move(Cores.THIS_THREAD, Zone.OWN_THIRD);
        String outcome;
        try (var scratch = ScratchVenue.start(security.forRehearsal(), services)) {
            boolean isWhole = rehearse(scratch, kind, startNs + TimeUnit.SECONDS.toNanos(seconds));
            outcome = WARMED_UP + " in " + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) + " ms"
                    + (isWhole ? "" : ", which is all that warm_up_seconds allows");
        } catch (IOException | JMException | RuntimeException e) {
            outcome = GAVE_UP + ": " + Failures.describe(e);
        }
        System.gc(); // Gives back the scratch venue's direct memory.
        System.out.println(outcome);
    }

    /** Whether this output of a node shows that its warm-up is over, for better or worse. */
    public static boolean hasEndedIn(String log) {
        return log.contains(WARMED_UP) || log.contains(GAVE_UP);
    }

    /** Loads most of the classes that any node runs. */
    public static void playForClasses() throws IOException {
        try (var scratch = ScratchVenue.start(Security.NONE, EnumSet.allOf(Service.class))) {
            Arrays.stream(NodeKind.values()).forEach(OwnClasses::load);
            roundsOf(NodeKind.GATEWAY, scratch, new WarmUpFlow()).forEach(round -> round.accept(MAX_LOADING_NS));
        }
    }

    /** The compilers finish what each round gave them before the next is played. Returns false if the time ran out. */
    private static boolean rehearse(ScratchVenue scratch, NodeKind kind, long endNs) throws IOException, JMException {
        Compilers.spare(stageOf(kind), scratch.folder());
        var compilers = new Compilers();
        var flow = new WarmUpFlow();
        compilers.moveTo(Zone.OWN_THIRD);
        try {
            for (LongConsumer round : roundsOf(kind, scratch, flow)) {
                round.accept(endNs - System.nanoTime());
                compilers.awaitIdle(endNs);
            }
            return System.nanoTime() < endNs;
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof TimeoutException)) {
                throw e;
            }
        } finally {
            compilers.moveTo(Zone.LAST_THIRD);
        }
        return false;
    }

    /** Each takes its time limit. A slow machine's limit cuts the last, so those matter least. */
    private static List<LongConsumer> roundsOf(NodeKind kind, ScratchVenue scratch, WarmUpFlow flow) {
        LongConsumer calm = limitNs -> WarmUpRound.play(scratch, flow, AttemptObserver.NONE, limitNs);
        LongConsumer storm = limitNs -> WarmUpStorm.play(scratch, AttemptObserver.NONE, limitNs);
        LongConsumer text = limitNs -> WarmUpTextRound.play(scratch, flow, limitNs);
        LongConsumer first = calm.andThen(unused -> scratch.loseWest());
        return switch (kind) {
            case ENGINE -> List.of(first, calm, storm);
            case GATEWAY, LINK -> List.of(first, calm, storm, text);
            // No ack waits for a feed node.
            case FEED -> List.of(limitNs -> WarmUpAudience.watch(scratch, () -> calm.accept(limitNs)));
        };
    }

    /** The code that only the scratch venue runs in this kind of node. */
    private static List<String> stageOf(NodeKind kind) {
        String engine = "engine history book journal replication";
        String others = switch (kind) {
            case ENGINE -> "gateway clientprotocol adapter";
            case FEED -> engine + " gateway/orders web/orders";
            case GATEWAY, LINK -> engine;
        };
        return List.of((others + " client node").split(" "));
    }

    /** Has each text port reject one order. It is brief, and matters most where cores are too few for more. */
    static boolean loadClasses(Set<Service> services) {
        var done = new CompletableFuture<Boolean>().orTimeout(MAX_LOADING_NS, TimeUnit.NANOSECONDS);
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
}
