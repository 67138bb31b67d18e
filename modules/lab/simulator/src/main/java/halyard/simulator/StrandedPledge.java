package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A pledge's holder and keeper are cut off, and run on, while others take their places. If the shard goes on, the giver then
 * gets an empty disk and an old venue file, and reaches only those two. No operator calls a running gateway stopped.
 */
final class StrandedPledge {
    private enum Keeper {
        STAYS,
        STALLS,
        MOVES,
        RESTARTS
    }

    private enum Giver {
        RUNS_ON,
        RESTARTS,
        REBOOTS
    }

    private enum Holder {
        STAYS,
        GETS_A_NEW_TENANT,
        GETS_A_NAMESAKE,
        IS_LEFT_OUT
    }

    private static final long PLEDGE_LIMIT_NS = 4 * SECOND;

    private final SimulatedVenue venue;
    private final RandomFaults faults;
    private final Consumer<Site> trade;
    private final RandomGenerator random;
    private final Site away;
    private final Site giver;
    private final Site holder;
    private final List<SimulatedReplica> givers;
    private final List<SimulatedReplica> holders;
    private final Venue firstFile;

    /** {@code trade} sends a few actions from a site, to every shard. */
    StrandedPledge(SimulatedVenue venue, RandomFaults faults, Consumer<Site> trade) {
        this.venue = venue;
        this.faults = faults;
        this.trade = trade;
        random = venue.world.random();
        away = venue.anySite();
        giver = Site.at((away.ordinal() + random.nextInt(1, Site.COUNT)) % Site.COUNT);
        holder = Site.at(Site.COUNT - giver.ordinal() - away.ordinal());
        givers = venue.replicasIn(giver);
        holders = venue.replicasIn(holder);
        firstFile = venue.venue;
    }

    void play() {
        if (!faults.haveSpared(away) || !faults.haveSpared(giver)) {
            return;
        }
        venue.world.network().isolate(away.ordinal());
        venue.await(
                giver + "'s soft pledges",
                PLEDGE_LIMIT_NS,
                () -> givers.stream().allMatch(replica -> replica.hasSoftPledgeHeldBy(holders.get(replica.shard))));
        holders.forEach(replica -> replica.loop().pause());
        strandKeepers(anyOf(Keeper.values()));
        restartGivers(anyOf(Giver.values()));
        venue.world.network().heal();
        venue.world.runFor(random.nextLong(2 * SECOND, 3 * SECOND));
        Holder fate = anyOf(Holder.values());
        boolean isLeftOut = goOnWithout(fate);
        if (isLeftOut || fate == Holder.GETS_A_NAMESAKE) {
            holders.forEach(SimulatedReplica::expectAlarm);
        }
        trade.accept(away);
        venue.world.runFor(random.nextLong(3 * SECOND, 6 * SECOND));

        if (givers.stream().allMatch(faults.disks::isAllowedAt)) {
            offerThePledgeToAnEmptyDisk(isLeftOut);
            venue.tally.add(Milestone.STRANDED_PLEDGE, 1);
        }
        if (fate == Holder.GETS_A_NAMESAKE) {
            holders.forEach(SimulatedReplica::losePower);
        } else if (isLeftOut) {
            holders.forEach(replica -> replica.tamper(FakeDisk::wipe));
        }
        venue.healEverything();
    }

    private void strandKeepers(Keeper fate) {
        for (SimulatedGateway gateway : venue.gatewaysIn(giver)) {
            switch (fate) {
                case STAYS -> gateway.cutFromEngines();
                case STALLS -> gateway.loop().pause();
                case MOVES -> gateway.move();
                case RESTARTS -> {
                    gateway.loop().kill();
                    gateway.startIfDown();
                }
            }
        }
    }

    private void restartGivers(Giver fate) {
        switch (fate) {
            case RUNS_ON -> {}
            case RESTARTS -> givers.forEach(SimulatedReplica::kill);
            case REBOOTS -> givers.forEach(SimulatedReplica::losePower);
        }
        givers.forEach(SimulatedReplica::startIfDown);
    }

    /** Returns whether an override has left the holder out. */
    private boolean goOnWithout(Holder fate) {
        switch (fate) {
            case STAYS -> {}
            case GETS_A_NEW_TENANT -> {
                venue.seats.replace(holder);
                venue.replicas.forEach(replica -> replica.engine.giveFile(venue.venue));
                venue.gateways.forEach(gateway -> gateway.setFile(venue.venue));
            }
            case GETS_A_NAMESAKE -> venue.seats.startNamesake(holder);
            case IS_LEFT_OUT -> {
                return resumeIn(giver) && resumeIn(away);
            }
        }
        return false;
    }

    private boolean resumeIn(Site site) {
        return venue.replicasIn(site).stream()
                .allMatch(replica -> Operator.resume(venue, replica, holder).isEmpty());
    }

    private void offerThePledgeToAnEmptyDisk(boolean isLeftOut) {
        givers.forEach(SimulatedReplica::losePower);
        List<FakeDisk> latest =
                givers.stream().map(replica -> replica.disk.copy()).toList();
        venue.world.network().isolate(away.ordinal());
        venue.replicasIn(holder).stream()
                .filter(replica -> !holders.contains(replica))
                .forEach(SimulatedReplica::losePower);
        venue.world.runFor(2 * SECOND); // What the giver last said is lost with its links.
        for (SimulatedGateway gateway : venue.gatewaysIn(giver)) {
            gateway.loop().resume();
            gateway.joinEngines();
            gateway.joinNamesakes();
        }
        for (SimulatedReplica replica : holders) {
            venue.world.network().resetLinksOf(replica.loop()); // Or it would read of its own end there.
            replica.loop().resume();
        }
        givers.forEach(replica -> replica.tamper(FakeDisk::wipe));
        givers.forEach(replica -> replica.engine.giveFile(firstFile));
        givers.forEach(SimulatedReplica::startIfDown);
        trade.accept(holder);
        venue.world.runFor(random.nextLong(3000, 4000) * MS);

        givers.forEach(replica -> replica.engine.giveFile(venue.venue));
        if (isLeftOut) { // Or two disks would be empty.
            givers.forEach(replica -> replica.tamper(disk -> disk.restore(latest.get(replica.shard))));
        }
    }

    private <T> T anyOf(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
