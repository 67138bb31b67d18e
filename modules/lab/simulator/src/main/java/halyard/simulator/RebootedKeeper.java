package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.orders.Site;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A pledge's holder is lost together with its keeper's memory, which random faults seldom bring about. See {@link LostKeeperHalts}. */
final class RebootedKeeper {
    private static final long PLEDGE_LIMIT_NS = 4 * SECOND;
    private static final long ACK_LIMIT_NS = 20 * SECOND;

    private final SimulatedVenue venue;
    private final RandomFaults faults;
    private final LastingFaults.AckCheck acks;
    private final Consumer<Site> trade;
    private final RandomGenerator random;
    private final Site away;
    private final Site giver;
    private final Site holder;

    /** {@code trade} sends a few actions from a site, to every shard. */
    RebootedKeeper(SimulatedVenue venue, RandomFaults faults, LastingFaults.AckCheck acks, Consumer<Site> trade) {
        this.venue = venue;
        this.faults = faults;
        this.acks = acks;
        this.trade = trade;
        random = venue.world.random();
        away = venue.anySite();
        giver = Site.at((away.ordinal() + random.nextInt(1, Site.COUNT)) % Site.COUNT);
        holder = Site.at(Site.COUNT - giver.ordinal() - away.ordinal());
    }

    void play() {
        List<SimulatedReplica> holders = venue.replicasIn(holder);
        if (!faults.haveSpared(giver) || !holders.stream().allMatch(faults.disks::isAllowedAt)) {
            return;
        }
        holders.forEach(faults.disks::perhapsCopy);
        venue.world.network().isolate(away.ordinal());
        venue.await(
                giver + "'s soft pledges",
                PLEDGE_LIMIT_NS,
                () -> venue.replicasIn(giver).stream()
                        .allMatch(replica -> replica.hasSoftPledgeHeldBy(holders.get(replica.shard))));
        trade.accept(holder);
        venue.world.runFor(random.nextLong(1L << random.nextInt(20, 30)));
        switch (random.nextInt(3)) {
            case 0 -> loseWithItsDisks(holders, faults.disks::wipe);
            case 1 -> loseWithItsDisks(holders, faults.disks::restoreOldDisk);
            default -> cutOffHolder();
        }
        acks.require("acks after " + giver + "'s keepers have rebooted", giver, ACK_LIMIT_NS);
        venue.healEverything();
    }

    private void loseWithItsDisks(List<SimulatedReplica> holders, Consumer<SimulatedReplica> change) {
        venue.losePower(giver);
        holders.forEach(change);
        venue.healEverything();
    }

    private void cutOffHolder() {
        venue.gatewaysIn(giver).forEach(SimulatedGateway::losePower);
        venue.world.network().isolate(holder.ordinal());
        venue.world.network().unblock(giver.ordinal(), away.ordinal());
        venue.world.network().unblock(away.ordinal(), giver.ordinal());
        venue.gatewaysIn(giver).forEach(SimulatedGateway::startIfDown);
    }
}
