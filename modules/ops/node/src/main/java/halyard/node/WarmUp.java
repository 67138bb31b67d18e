package halyard.node;

import halyard.client.AttemptObserver;
import halyard.orders.Action;
import halyard.runtime.Cores;
import halyard.runtime.Failures;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.runtime.Zone;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.management.JMException;

/**
 * Trades on a {@link ScratchVenue} inside a starting node until the JIT compiler has little left to do. Code that is
 * not yet compiled carries a fraction of the peak, and a spike gives no warning.
 */
public final class WarmUp {
    private static final String WARMED_UP = "warmed up";
    private static final String GAVE_UP = "goes on without a full warm-up";

    /** The first IDs are looked up on disk only in the fourth. */
    private static final int FEWEST_ROUNDS = 5;

    /** No ack waits for a feed node. */
    private static final int FEED_ROUNDS = 2;

    private static final int TEXT_ROUNDS = 3;

    /** Of the compilers' work for one round. What they have left by then is rare code. */
    private static final long QUIET_MS = 500;

    private static final long MAX_LOADING_NS = TimeUnit.SECONDS.toNanos(10);

    private WarmUp() {}

    /** A warm-up that fails costs only speed, so it never stops the node. */
    static CompletableFuture<Void> start(Venue venue, NodeKind kind, Security security, Set<Service> services) {
        return CompletableFuture.runAsync(() -> run(venue.tuning().warmUpSeconds(), kind, security, services), work -> {
            var thread = new Thread(work, "warm-up");
            thread.setDaemon(true);
            thread.start();
        });
    }

    private static void run(int seconds, NodeKind kind, Security security, Set<Service> services) {
        if (seconds == 0) {
            if (kind == NodeKind.GATEWAY && !services.isEmpty()) {
                loadClasses(services);
            }
            return;
        }
        long startNs = System.nanoTime();
        // On one machine, a site that comes back leaves the other cores to the sites that serve.
        Cores.move(Cores.THIS_THREAD, Zone.OWN_THIRD);
        String outcome;
        try (var scratch = ScratchVenue.start(security.forRehearsal(), services)) {
            boolean isQuiet = playUntilQuiet(scratch, kind, startNs + TimeUnit.SECONDS.toNanos(seconds));
            outcome = WARMED_UP + " in " + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs) + " ms"
                    + (isQuiet ? "" : ", which is all that warm_up_seconds allows");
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
    public static void playOneRound() throws IOException {
        try (var scratch = ScratchVenue.start(Security.NONE, EnumSet.allOf(Service.class))) {
            WarmUpRound.play(scratch, new WarmUpFlow(), AttemptObserver.NONE, MAX_LOADING_NS);
        }
    }

    /** The compilers finish what each round gave them before the next is played. Returns false if the time ran out. */
    private static boolean playUntilQuiet(ScratchVenue scratch, NodeKind kind, long endNs)
            throws IOException, JMException {
        Compilers.spare(stageOf(kind), scratch.folder());
        var compilers = new Compilers();
        var flow = new WarmUpFlow();
        Runnable round = () -> WarmUpRound.play(scratch, flow, AttemptObserver.NONE, endNs - System.nanoTime());
        compilers.moveTo(Zone.OWN_THIRD);
        try {
            for (int played = 1; System.nanoTime() < endNs; played++) {
                long workedMs = compilers.workedMs();
                if (kind == NodeKind.FEED) {
                    WarmUpAudience.watch(scratch, round);
                } else {
                    round.run();
                }
                compilers.awaitIdle(endNs);
                if (kind == NodeKind.FEED && played == FEED_ROUNDS) {
                    return true;
                }
                if (played >= FEWEST_ROUNDS && compilers.workedMs() - workedMs <= QUIET_MS) {
                    // They come last, so that a slow machine's limit cuts them, and not the binary path's.
                    for (int left = kind == NodeKind.GATEWAY ? TEXT_ROUNDS : 0; left > 0; left--) {
                        WarmUpTextRound.play(scratch, flow, endNs - System.nanoTime());
                        compilers.awaitIdle(endNs);
                    }
                    return true;
                }
            }
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof TimeoutException)) {
                throw e;
            }
        } finally {
            compilers.moveTo(Zone.LAST_THIRD);
        }
        return false;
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
