package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.client.GatewayAddress;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.LogLine;
import halyard.simulator.text.Port;
import halyard.simulator.text.TextClients;
import halyard.simulator.text.TextVenue;
import halyard.simulator.text.TrueHistory;
import halyard.venue.Service;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of FIX, WebSocket and HTTP clients against the production adapters, under the faults of a
 * {@link Simulation} and some of the ports' own. All that they hear is then held against the history, and against its replay.
 */
final class TextSimulation {
    private static final long RECOVERY_LIMIT_NS = 20 * SECOND;
    /** For the bytes of closed connections, and the cancels that gateways hold for them. */
    private static final long STRAGGLER_LIMIT_NS = 2 * SECOND;

    private final FakeWorld world;
    private final RandomGenerator random;
    private final SimulatedVenue venue;
    private final TextClients clients;
    private final FakeLoop narrator;
    private final @Nullable RandomMarket market;
    private boolean isHealed;

    private TextSimulation(long seed, Consumer<LogLine> log) {
        world = new FakeWorld(seed);
        random = world.random();
        int shards = random.nextInt(3) == 0 ? 2 : 1;
        venue = new SimulatedVenue(
                world, shards, random.nextBoolean() ? shards : 1, 1, Simulation.settingsFor(world), log);
        venue.gateways.forEach(SimulatedGateway::serveText);
        // Chosen without a draw, so that the other seeds run as they always have.
        market = seed % 3 == 0 ? new RandomMarket(venue, false) : null;
        narrator = world.newLoop("fault", 0);
        var textVenue =
                new TextVenue(world, shards, SimulatedVenue.KEY, this::portsOf, venue::historyEnd, venue.tally, log);
        clients = new TextClients(
                textVenue,
                venue.gateways.stream()
                        .map(gateway -> new GatewayAddress(gateway.node.site(), gateway.node.address()))
                        .toList());
    }

    /** Throws if anything went wrong. */
    static Tally run(long seed, Consumer<LogLine> log) {
        return new TextSimulation(seed, log).run();
    }

    private Tally run() {
        Simulation.shapeNetwork(world);
        if (random.nextInt(8) > 0) {
            venue.awaitAllServing();
        }
        tradeUnderFaults();
        runUntil(clients::areSettled);
        venue.awaitAllServing();
        world.runFor(STRAGGLER_LIMIT_NS);
        venue.settle();
        TrueHistory history = readHistory();
        runUntil(() -> clients.haveCaughtUp(history));
        clients.audit(history);

        clients.replayElsewhere();
        runUntil(() -> clients.areSettled() && clients.haveCaughtUp(history));
        clients.audit(history);
        return venue.tally;
    }

    private void tradeUnderFaults() {
        var faults = new RandomFaults(venue);
        clients.start(market != null);
        if (market != null) {
            market.start();
        }
        faults.start();
        if (random.nextInt(4) > 0) {
            strikePorts(random.nextLong(100, 1500) * MS, random.nextBoolean());
        }
        world.runFor(random.nextLong(2 * SECOND, 7 * SECOND));
        faults.stop();
        if (market != null) {
            market.stop();
        }
        isHealed = true;
        venue.healEverything();
        narrator.log("all is healed");
        world.runFor(random.nextLong(2 * SECOND));
        clients.stop();
    }

    private void strikePorts(long meanGapNs, boolean skewsClocks) {
        world.after(random.nextLong(2 * meanGapNs), () -> {
            if (!isHealed) {
                strike(venue.gateway(venue.anySite()).loop(), skewsClocks);
                strikePorts(meanGapNs, skewsClocks);
            }
        });
    }

    /** All of a gateway's threads, since its protocols share them. */
    private void strike(FakeLoop thread, boolean skewsClocks) {
        String where = " at " + thread.name();
        long lastsNs = random.nextLong(1500 * MS);
        switch (random.nextInt(skewsClocks ? 4 : 3)) {
            case 0 -> {
                narrator.log("links reset" + where);
                world.network().resetLinksOf(thread);
            }
            case 1 -> {
                narrator.log("links to replicas reset" + where);
                world.network().resetDialledLinksOf(thread);
            }
            case 2 -> {
                narrator.log("congestion for " + lastsNs / MS + " ms" + where);
                thread.setSendWindow(1 << random.nextInt(8, 12));
                world.after(lastsNs, () -> thread.setSendWindow(Integer.MAX_VALUE));
            }
            default -> {
                long micros = random.nextLong(-5_000_000, 5_000_000);
                narrator.log("CLOCK_JUMP by " + micros / 1000 + " ms at " + thread.name());
                thread.jumpWallClock(micros);
            }
        }
    }

    private void runUntil(BooleanSupplier isDone) {
        long limitNs = world.nowNs() + RECOVERY_LIMIT_NS;
        while (!isDone.getAsBoolean() && world.nowNs() < limitNs) {
            world.runFor(50 * MS);
            venue.operatorsRound.run();
        }
    }

    private List<Port> portsOf(Service service) {
        return venue.gateways.stream().map(gateway -> gateway.port(service)).toList();
    }

    private TrueHistory readHistory() {
        var history = new TrueHistory();
        for (SimulatedReplica replica : venue.replicasIn(venue.anySite())) {
            HistoryReader.read(venue, replica.shard, event -> history.add(replica.shard, event));
        }
        return history;
    }
}
