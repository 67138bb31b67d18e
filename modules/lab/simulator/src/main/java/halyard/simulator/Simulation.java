package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.client.Cursors;
import halyard.client.Retries;
import halyard.client.Subscription;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.LogLine;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;

/**
 * One seeded run: trading under random faults, then proof that service returns and survives a lost site, and then a
 * check of every promise. The same seed always gives the same run.
 */
final class Simulation {
    private static final long TAKEOVER_LIMIT_NS = 2 * SECOND;
    /** Slow disk writes, dead links and a backlog of orders may outlast the faults. */
    private static final long AFTERMATH_LIMIT_NS = 10 * SECOND;

    /** A link to the new process, and then a takeover. */
    private static final long RESTART_LIMIT_NS = 3 * SECOND;

    private static final long RETURN_LIMIT_NS = 30 * SECOND;

    private final FakeWorld world;
    private final RandomGenerator random;
    private final SimulatedVenue venue;
    private final QueryAudit queries;
    private final RandomTrading trading;

    private Simulation(long seed, Consumer<LogLine> log) {
        world = new FakeWorld(seed);
        random = world.random();
        boolean isLarge = random.nextInt(4) == 0;
        int shards = sharesEngines() ? 3 : isLarge ? 2 : 1;
        venue = new SimulatedVenue(
                world, shards, sharesEngines() ? shards : 1, hasManyGateways() ? 3 : 1, settingsFor(world), log);
        venue.hasMarket = hasMarket();
        queries = new QueryAudit(venue);
        trading = new RandomTrading(venue, queries, hasMarket());
    }

    /** Throws if anything went wrong. */
    static Tally run(long seed, Consumer<LogLine> log) {
        return new Simulation(seed, log).run();
    }

    /** One run in five keeps so little history that most of it is soon in the archive. */
    static ReplicaSettings settingsFor(FakeWorld world) {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return world.seed() % 5 == 0 ? tiny.keepingRecent(1 << world.random().nextInt(11, 15)) : tiny;
    }

    /** With three in a site, some have no reader of the whole feed, and get only excerpts. */
    private boolean hasManyGateways() {
        return world.seed() % 3 == 0;
    }

    /** A site's shards then share a thread and a disk, and two of them their trunks. Otherwise each has a process and a machine of its own. */
    private boolean sharesEngines() {
        return Math.floorMod(world.seed(), 11) < 4;
    }

    /** Then there are calls, corridors, risk limits and orders with terms. */
    private boolean hasMarket() {
        int lot = Math.floorMod(world.seed(), 17);
        return lot >= 6 && lot <= 12;
    }

    /** Then sites are away for long enough that the others pledge. */
    private boolean hasLongOutages() {
        return Math.floorMod(world.seed(), 23) < 6;
    }

    private boolean strandsAPledge() {
        return Math.floorMod(world.seed(), 23) >= 19;
    }

    private boolean rebootsAKeeper() {
        return Math.floorMod(world.seed(), 23) == 18;
    }

    private Tally run() {
        shapeNetwork(world);
        for (Site site : Site.values()) {
            venue.newClient(site, Retries.ALL).subscribe(Subscription.WHOLE_VENUE);
        }
        if (hasManyGateways()) {
            for (Site site : Site.values()) {
                venue.newClient(site, Retries.ALL)
                        .subscribe(new Subscription(List.of(1 + site.ordinal()), true, Cursors.NONE));
            }
        }
        venue.newClient(venue.anySite(), Retries.IN_DOUBT);
        if (random.nextInt(8) > 0) {
            venue.awaitAllServing();
        }
        RandomFaults faults = tradeUnderFaults();
        perhapsEndureALastingFault();
        if (hasLongOutages()) {
            new HealingOutage(venue, faults, this::requireAcks, this::orderOnEachShard).play();
            venue.settle();
        }
        if (strandsAPledge()) {
            new StrandedPledge(venue, faults, this::orderOnEachShard).play();
            venue.settle();
        }
        if (rebootsAKeeper()) {
            new RebootedKeeper(venue, faults, this::requireAcks, this::orderOnEachShard).play();
            venue.settle();
        }
        if (random.nextInt(6) == 0) {
            overrideAHalt();
        } else {
            loseOneSite();
        }
        Site survivor = Site.at(Math.floorMod(world.seed(), Site.COUNT));
        if (world.seed() % 13 == 0 && faults.haveSpared(survivor)) {
            goOnWithAStandIn(survivor);
        }
        trading.resubmitSome(20);
        venue.settle();
        if (hasMarket()) {
            world.runFor(
                    SECOND); // The last orders may have begun a call, and the record must not end inside its uncross.
        }
        queries.verify();
        venue.calls.verify();
        venue.replayReports(random.nextInt(venue.clients.size()));
        venue.check();
        return venue.tally;
    }

    static void shapeNetwork(FakeWorld world) {
        RandomGenerator random = world.random();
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

    private RandomFaults tradeUnderFaults() {
        var faults = new RandomFaults(venue);
        // Every other seed, so that the rest keep all of their trading for the faults.
        RandomControls controls = world.seed() % 2 == 0 ? null : new RandomControls(venue, trading);
        trading.start();
        if (controls != null) {
            controls.start();
        }
        RandomMarket market = hasMarket() ? new RandomMarket(venue, controls == null) : null;
        if (market != null) {
            market.start();
        }
        faults.start();
        if (hasLongOutages()) {
            faults.addLongOutages();
            world.runFor(random.nextLong(6 * SECOND));
        }
        world.runFor(random.nextLong(SECOND, 6 * SECOND));
        if (world.seed() % 8 == 0) {
            faults.stopWithTwoEmptyDisks();
        } else {
            faults.stop();
        }
        venue.healEverything();
        if (controls != null) {
            controls.stop();
        }
        if (market != null) {
            market.stop();
        }
        if (random.nextInt(3) == 0) {
            goOnWithTwoSoundSites();
        }
        world.runFor(random.nextLong(SECOND));
        if (random.nextInt(16) == 0 && !venue.seats.hasGeographyChanged()) {
            venue.await("each shard to return home", RETURN_LIMIT_NS, venue::isEachShardAtHome);
            world.runFor(100 * MS);
        }
        trading.stop();
        world.runFor(RandomTrading.MAX_DELAY_NS);
        venue.settle();
        if (controls != null) {
            controls.finish();
        } else if (market != null) {
            var audit = new ControlAudit(venue);
            venue.await("every sweep's end", AFTERMATH_LIMIT_NS, audit::isQuiet);
            audit.verify(session -> false);
        }
        return faults;
    }

    /** Whatever state the faults have left them in, two replicas that are not recovering must serve alone. */
    private void goOnWithTwoSoundSites() {
        Site lost = venue.anySite();
        if (venue.replicas.stream().allMatch(replica -> replica.site == lost || isSound(replica))) {
            world.network().isolate(lost.ordinal());
            requireAcksWithout(lost, AFTERMATH_LIMIT_NS);
            world.network().heal();
        }
    }

    private static boolean isSound(SimulatedReplica replica) {
        return replica.isServing() || replica.isIn(Phase.SEEKING);
    }

    private void perhapsEndureALastingFault() {
        var faults = new LastingFaults(venue, this::requireAcks);
        switch ((int) (world.seed() % 7)) {
            case 0 -> faults.slowDisks();
            case 1 -> faults.longFreeze();
            case 2 -> faults.narrowLink();
            default -> {
                return;
            }
        }
        venue.settle();
    }

    private void loseOneSite() {
        Site lost = venue.anySite();
        switch (random.nextInt(3)) {
            case 0 -> venue.losePower(lost);
            case 1 -> world.network().isolate(lost.ordinal());
            default ->
                Arrays.stream(Site.values())
                        .filter(other -> other != lost)
                        .forEach(other -> world.network().block(other.ordinal(), lost.ordinal()));
        }
        requireAcksWithout(lost, TAKEOVER_LIMIT_NS);
        if (random.nextBoolean()) {
            crashProcessesWithout(lost);
        }
        venue.healEverything();
    }

    /** Under load, in one of the two sites that are left or in both. */
    private void crashProcessesWithout(Site lost) {
        List<SimulatedReplica> crashing = venue.replicas.stream()
                .filter(replica -> replica.site != lost && random.nextInt(3) > 0)
                .toList();
        for (SimulatedReplica replica : crashing) {
            venue.clients.get(replica.site.ordinal()).submit(trading.newOrder(replica.shard + 1), false);
            world.runFor(random.nextLong(1L << random.nextInt(16, 28)));
            replica.kill();
            world.runFor(random.nextLong(1L << random.nextInt(16, 29)));
            replica.startIfDown();
        }
        requireAcksWithout(lost, RESTART_LIMIT_NS);
    }

    /** With both other disks sound, the override may lose nothing, and the replica that it left out must stay out. */
    private void overrideAHalt() {
        Site lost = venue.anySite();
        if (hasLongOutages()) { // So that it may hold pledges when it is left out.
            world.network().isolate((lost.ordinal() + random.nextInt(1, Site.COUNT)) % Site.COUNT);
            world.runFor(random.nextLong(SECOND, 2 * SECOND));
            world.network().heal();
        }
        world.network().isolate(lost.ordinal());
        List<SimulatedReplica> left =
                venue.replicas.stream().filter(replica -> replica.site != lost).toList();
        List<Integer> mayHeal = left.stream()
                .filter(replica ->
                        left.stream().anyMatch(giver -> giver.shard == replica.shard && replica.mayVouchFor(giver)))
                .map(replica -> replica.shard)
                .toList();
        int spared = random.nextInt(Site.COUNT);
        for (SimulatedReplica replica : left) {
            if (replica.site.ordinal() != spared) {
                replica.losePower();
                replica.startIfDown();
            }
        }
        world.runFor(random.nextLong(SECOND, 2 * SECOND));
        resumeWithout(lost, mayHeal);
        requireAcksWithout(lost, TAKEOVER_LIMIT_NS);
        venue.tally.add(Milestone.OVERRIDE, 1);
        List<SimulatedReplica> leftOut = venue.replicasIn(lost).stream()
                .filter(replica -> !mayHeal.contains(replica.shard)
                        || Operator.withdrawOverride(venue, venue.replica(lost.nearest(), replica.shard)) > 0)
                .toList();
        leftOut.forEach(SimulatedReplica::expectAlarm);
        world.network().heal();
        for (SimulatedReplica replica : leftOut) {
            venue.await("the refusal of " + replica, 5 * SECOND, () -> replica.isIn(Phase.DIVERGED));
        }
        venue.replicasIn(lost).forEach(replica -> replica.tamper(FakeDisk::wipe));
        venue.healEverything();
    }

    /** The other two sites are lost. Acks may not wait for the older events, which here come too slowly for that. */
    private void goOnWithAStandIn(Site survivor) {
        venue.settle();
        Site standIn = survivor.nearest();
        Site lost = Site.at(Site.COUNT - survivor.ordinal() - standIn.ordinal());
        venue.replicas.stream()
                .filter(replica -> replica.site != survivor)
                .forEach(replica -> replica.tamper(FakeDisk::wipe));
        for (SimulatedReplica replica : venue.replicasIn(standIn)) {
            replica.startIfDown();
            replica.loop().setWorkerLatency("backfill", 500 * MS, SECOND);
        }
        world.runFor(random.nextLong(500 * MS, 3 * SECOND));
        resumeWithout(lost, List.of());
        requireAcksWithout(lost, AFTERMATH_LIMIT_NS);
        venue.tally.add(Milestone.STAND_IN, 1);
        trading.resubmitSome(20);
        venue.healEverything();
    }

    /** A shard that a pledge may have healed may refuse for that reason. */
    private void resumeWithout(Site lost, List<Integer> mayHeal) {
        world.runUntil( // As the command does.
                () -> venue.replicas.stream()
                        .allMatch(replica -> replica.site == lost
                                || replica.replica()
                                        .pledges()
                                        .unreachedKeepers(replica.loop().nanoTime())
                                        .isEmpty()),
                RESTART_LIMIT_NS);
        for (SimulatedReplica replica : venue.replicas) {
            String objection = replica.site == lost ? "" : Operator.resume(venue, replica, lost);
            if (!objection.isEmpty() && !(mayHeal.contains(replica.shard) && objection.endsWith("has a primary"))) {
                throw new SimulationFailure(replica + " won't resume: " + objection);
            }
        }
    }

    private void requireAcksWithout(Site lost, long limitNs) {
        requireAcks("acks without " + lost, lost.nearest(), limitNs);
    }

    private void requireAcks(String what, Site from, long limitNs) {
        SimulatedClient client = venue.clients.get(from.ordinal());
        LongArrayList tags = orderOnEachShard(from);
        venue.await(what, limitNs, () -> tags.stream().allMatch(tag -> client.answerTo(tag) != null));
    }

    private LongArrayList orderOnEachShard(Site from) {
        var tags = new LongArrayList();
        for (int instrument = 1; instrument <= venue.venue.shardCount(); instrument++) {
            tags.addLong(venue.clients.get(from.ordinal()).submit(trading.newOrder(instrument), false));
        }
        return tags;
    }
}
