package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One site is away from a venue that is otherwise well, and the other two restart in turn. No operator may be needed. */
final class HealingOutage {
    private enum Restart {
        REBOOT,
        EMPTY_DISK,
        OLD_DISK,
        OTHER_MACHINE,
        CLEAN_STOP,
        FAILED_WRITE
    }

    private static final long PLEDGE_LIMIT_NS = 4 * SECOND;
    private static final long CATCH_UP_LIMIT_NS = 20 * SECOND;
    private static final long ACK_LIMIT_NS = 2 * SECOND;
    /** The site that returns may first need a checkpoint. */
    private static final long RETURN_LIMIT_NS = 8 * SECOND;

    private final SimulatedVenue venue;
    private final RandomFaults faults;
    private final LastingFaults.AckCheck acks;
    private final Consumer<Site> trade;
    private final RandomGenerator random;
    private final Site away;

    /** {@code trade} sends a few actions from a site, to every shard. */
    HealingOutage(SimulatedVenue venue, RandomFaults faults, LastingFaults.AckCheck acks, Consumer<Site> trade) {
        this.venue = venue;
        this.faults = faults;
        this.acks = acks;
        this.trade = trade;
        random = venue.world.random();
        away = venue.anySite();
    }

    void play() {
        boolean isOnlyCutOff = random.nextBoolean();
        if (isOnlyCutOff) {
            venue.world.network().isolate(away.ordinal());
        } else {
            venue.losePower(away);
        }
        acks.require("acks without " + away, away.nearest(), ACK_LIMIT_NS);
        for (int left = random.nextInt(4); left > 0; left--) {
            restart(anySurvivor());
        }
        if (isOnlyCutOff) {
            loseAsTheOtherReturns(anySurvivor());
        }
        venue.healEverything();
    }

    private void restart(Site site) {
        Site holder = partnerOf(site);
        List<SimulatedReplica> machines = venue.replicasIn(site).stream()
                .filter(replica -> replica.crew().get(0) == replica)
                .toList();
        machines.forEach(faults.disks::perhapsCopy);
        if (random.nextInt(4) == 0) {
            restartGatewaysIn(site);
        }
        awaitPledgesOf(site);
        trade.accept(random.nextBoolean() ? site : holder);
        venue.world.runFor(random.nextLong(1L << random.nextInt(16, 28)));

        boolean mayLoseDisk = faults.haveSpared(holder) && machines.stream().allMatch(faults.disks::isAllowedAt);
        Restart restart = Restart.values()[random.nextInt(Restart.values().length)];
        switch (mayLoseDisk || restart.compareTo(Restart.CLEAN_STOP) >= 0 ? restart : Restart.REBOOT) {
            case REBOOT -> machines.forEach(SimulatedReplica::losePower);
            case EMPTY_DISK -> machines.forEach(faults.disks::wipe);
            case OLD_DISK -> machines.forEach(faults.disks::restoreOldDisk);
            case OTHER_MACHINE -> machines.forEach(faults.disks::move);
            case CLEAN_STOP -> {
                machines.forEach(machine -> machine.engine.stop(() -> {}));
                awaitEndOf(machines);
                machines.forEach(SimulatedReplica::losePower);
            }
            case FAILED_WRITE -> {
                machines.forEach(machine -> machine.failDisk(random.nextBoolean()));
                trade.accept(holder);
                // The failure may strike a file that the process can do without.
                venue.world.runUntil(() -> machines.stream().noneMatch(SimulatedReplica::isUp), SECOND);
                machines.forEach(machine -> machine.disk.disarmFailures());
                machines.forEach(SimulatedReplica::losePower);
            }
        }
        venue.world.runFor(random.nextLong(1L << random.nextInt(20, 32)));
        machines.forEach(SimulatedReplica::startIfDown);
        venue.await(
                site + "'s recovery without " + away + ", after " + restart,
                CATCH_UP_LIMIT_NS,
                () -> venue.replicasIn(site).stream().noneMatch(replica -> replica.isIn(Phase.RECOVERING)));
        acks.require("acks after " + site + "'s " + restart, holder, ACK_LIMIT_NS);
        venue.tally.add(Milestone.HEALED_OUTAGE, 1);
    }

    private void loseAsTheOtherReturns(Site lost) {
        Site left = partnerOf(lost);
        awaitPledgesOf(left);
        venue.losePower(lost);
        if (random.nextInt(4) == 0) {
            restartGatewaysIn(left);
        }
        venue.world.runFor(random.nextLong(1L << random.nextInt(16, 32)));
        long[] lacked = venue.replicasIn(left).stream()
                .mapToLong(replica -> replica.replica().journal().knownFinal())
                .toArray();
        venue.world.network().heal();
        venue.await(
                away + "'s catching up from " + left,
                RETURN_LIMIT_NS,
                () -> venue.replicasIn(away).stream()
                        .allMatch(replica -> replica.replica().journal().synced() >= lacked[replica.shard]));
        acks.require("acks from " + away + " in place of " + lost, left, ACK_LIMIT_NS);
    }

    private void restartGatewaysIn(Site site) {
        venue.gatewaysIn(site).forEach(gateway -> gateway.loop().kill());
        venue.world.runFor(200 * MS);
        venue.gatewaysIn(site).forEach(SimulatedGateway::startIfDown);
    }

    private void awaitPledgesOf(Site giver) {
        venue.await(
                giver + "'s soft pledges",
                PLEDGE_LIMIT_NS,
                () -> venue.replicasIn(giver).stream()
                        .allMatch(replica ->
                                replica.hasSoftPledgeHeldBy(venue.replica(partnerOf(giver), replica.shard))));
    }

    private void awaitEndOf(List<SimulatedReplica> machines) {
        venue.await(
                "the end of " + machines,
                PLEDGE_LIMIT_NS,
                () -> machines.stream().noneMatch(SimulatedReplica::isUp));
    }

    private Site anySurvivor() {
        return Site.at((away.ordinal() + random.nextInt(1, Site.COUNT)) % Site.COUNT);
    }

    private Site partnerOf(Site survivor) {
        return Site.at(Site.COUNT - survivor.ordinal() - away.ordinal());
    }
}
