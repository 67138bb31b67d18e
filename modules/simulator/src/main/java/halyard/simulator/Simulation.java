package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.check.Verdict;
import halyard.client.Retries;
import halyard.client.Subscription;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;

/**
 * One seeded run: trading under random faults, then proof that service returns and survives a lost site, and then a
 * check of every promise. The same seed always gives the same run.
 */
public final class Simulation {
    private static final long RECOVERY_LIMIT_NS = 20 * SECOND;
    private static final long TAKEOVER_LIMIT_NS = 2 * SECOND;

    private final FakeWorld world;
    private final RandomGenerator random;
    private final SimulatedVenue venue;
    private final RandomTrading trading;

    private Simulation(long seed, Consumer<String> log) {
        world = new FakeWorld(seed);
        world.onLog(line -> {
            log.accept(line.toString());
            if (line.toString().contains("ALARM")) {
                throw new SimulationFailure(line.toString());
            }
        });
        random = world.random();
        venue = new SimulatedVenue(world, random.nextInt(4) == 0 ? 2 : 1);
        trading = new RandomTrading(venue);
    }

    /** Throws if anything went wrong. Returns how many actions were verified. */
    public static long run(long seed, Consumer<String> log) {
        return new Simulation(seed, log).run();
    }

    private long run() {
        shapeNetwork();
        for (Site site : Site.values()) {
            venue.newClient(site, Retries.ALL).subscribe(Subscription.WHOLE_VENUE);
        }
        venue.newClient(anySite(), Retries.IN_DOUBT);
        if (random.nextInt(8) > 0) {
            venue.awaitAllServing(RECOVERY_LIMIT_NS);
        }
        tradeUnderFaults();
        loseOneSite();
        trading.resubmitSome(20);
        settle();
        world.runFor(300 * MS); // Heartbeats then tell each client that its streams are whole.
        return venue.check().count(Verdict.VERIFIED);
    }

    private void shapeNetwork() {
        if (random.nextInt(3) == 0) {
            world.network().setWindow(1 << random.nextInt(13, 18));
        }
        if (random.nextInt(3) == 0) {
            // With West near, all three orders of arrival are common.
            world.network().setDelay(0, 2, random.nextLong(1, 30) * MS, random.nextLong(1, 10 * MS));
            world.network().setDelay(1, 2, random.nextLong(1, 30) * MS, random.nextLong(1, 10 * MS));
            world.network().setDelay(0, 1, random.nextLong(1, 10) * MS, random.nextLong(1, 10 * MS));
        }
    }

    private void tradeUnderFaults() {
        var faults = new RandomFaults(venue);
        trading.start();
        faults.start();
        world.runFor(random.nextLong(SECOND, 6 * SECOND));
        world.after(random.nextLong(SECOND), trading::stop);
        faults.stop();
        venue.healEverything();
        world.runFor(SECOND + 100 * MS);
        settle();
    }

    private void loseOneSite() {
        if (venue.replicas.stream().anyMatch(SimulatedReplica::mayFail)) {
            return; // A failure that is still armed would make it two sites.
        }
        Site lost = anySite();
        if (random.nextBoolean()) {
            venue.losePower(lost);
        } else {
            world.network().isolate(lost.ordinal());
        }
        SimulatedClient client = venue.clients.get(lost.nearest().ordinal());
        var tags = new LongArrayList();
        for (int instrument = 1; instrument <= venue.venue.shardCount(); instrument++) {
            tags.addLong(client.submit(trading.newOrder(instrument), false));
        }
        venue.await(
                "acks without " + lost,
                TAKEOVER_LIMIT_NS,
                () -> tags.stream().allMatch(tag -> client.answerTo(tag) != null));
        venue.healEverything();
    }

    private void settle() {
        venue.await("every action's answer", RECOVERY_LIMIT_NS, () -> {
            venue.replicas.forEach(SimulatedReplica::startIfDown);
            return venue.clients.stream().allMatch(client -> client.core().outstanding() == 0);
        });
        venue.awaitAllServing(RECOVERY_LIMIT_NS);
        venue.requireIdenticalReplicas();
    }

    private Site anySite() {
        return Site.at(random.nextInt(Site.COUNT));
    }
}
