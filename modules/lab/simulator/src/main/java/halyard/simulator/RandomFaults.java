package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeNetwork;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.LogLine;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Strikes the venue at random. Each run draws its own mix, so that rare combinations get runs to themselves. */
final class RandomFaults {
    private enum Fault {
        KILL,
        POWER_LOSS,
        POWER_LOSS_IN_A_WRITE,
        SITE_LOSS,
        BLACKOUT,
        PAUSE,
        CLOCK_JUMP,
        SLOW_DISK,
        SLOW_SYNC,
        CONGESTION,
        SLOW_MATCHER,
        STALLED_MATCHER,
        STALLED_SEQUENCER,
        ISOLATE,
        CUT,
        ONE_WAY_CUT,
        MOVING_CUT,
        HEAL,
        RESET_LINK,
        EMPTY_DISK,
        OLD_DISK,
        OTHER_MACHINE,
        FLIPPED_BIT,
        ROT,
        FAILED_DISK,
        FULL_DISK,
        HANDOVER,
        CLEAN_STOP,
        GATEWAY_LOSS,
        GATEWAY_PAUSE,
        ARCHIVE_AWAY,
        ARCHIVE_HUNG,
        ARCHIVE_LOST,
        CRASH_MID_MOVE,
        REPLACE_SITE,
        STALE_FILE,
        SLOW_LINK,
        GATEWAY_CUT,
        GATEWAY_MOVE
    }

    /** What replicas log at the steps where a fault does the most harm. */
    private static final List<String> STEPS = List.of(
            "asks for epoch",
            "promises epoch",
            "fetches the better",
            "leads epoch",
            "hands epoch",
            "starts at position",
            "has caught up",
            "goes on by its witness",
            "gives",
            "holds",
            "lets go of",
            "is free of its pledge",
            "goes on by its pledge",
            "copies a checkpoint",
            "jumps to position",
            "history: fetched");

    private static final List<Fault> ENDS_OF_LIVES = List.of(
            Fault.KILL,
            Fault.POWER_LOSS,
            Fault.CLEAN_STOP,
            Fault.EMPTY_DISK,
            Fault.OLD_DISK,
            Fault.OTHER_MACHINE,
            Fault.FAILED_DISK,
            Fault.GATEWAY_LOSS,
            Fault.GATEWAY_CUT,
            Fault.GATEWAY_MOVE);

    private static final int MAX_AIMED = 12;
    private static final long HALT_NS = 2000 * MS;

    final DiskTampering disks;

    private final SimulatedVenue venue;
    private final FakeWorld world;
    private final FakeLoop narrator;
    private final RandomGenerator random;
    private final List<Fault> deck = new ArrayList<>();
    private final long meanGapNs;
    private final long meanOutageNs;
    private final List<String> aimedSteps = new ArrayList<>();

    private int aimed;
    private boolean stopped;

    RandomFaults(SimulatedVenue venue) {
        this.venue = venue;
        world = venue.world;
        narrator = world.newLoop("fault", 0);
        random = world.random();
        boolean archives = venue.settings.history().recentBytes() < Long.MAX_VALUE;
        for (Fault fault : EnumSet.range(Fault.KILL, archives ? Fault.CRASH_MID_MOVE : Fault.GATEWAY_PAUSE)) {
            deck.addAll(Collections.nCopies(random.nextBoolean() ? 0 : random.nextInt(1, 5), fault));
        }
        deck.add(Fault.HEAL);
        if (Math.floorMod(world.seed(), 19) / 5 == 2) {
            deck.addAll(Collections.nCopies(random.nextInt(2, 10), Fault.REPLACE_SITE));
            deck.addAll(Collections.nCopies(random.nextInt(2, 10), Fault.STALE_FILE));
        }
        if (Math.floorMod(world.seed(), 23) / 6 == 1) {
            deck.addAll(Collections.nCopies(random.nextInt(2, 10), Fault.SLOW_LINK));
        }
        if (random.nextInt(3) > 0) {
            STEPS.stream().filter(step -> random.nextBoolean()).forEach(aimedSteps::add);
        }
        disks = new DiskTampering(venue, narrator);
        venue.onLog(this::aim);
        venue.onLog(this::slowBackfill);
        meanGapNs = random.nextLong(40, 600) * MS;
        meanOutageNs = random.nextLong(20, random.nextBoolean() ? 300 : 1200) * MS;
    }

    void start() {
        world.after(random.nextLong(2 * meanGapNs), () -> {
            if (!stopped) {
                strike(deck.get(random.nextInt(deck.size())), pickReplica());
                start();
            }
        });
    }

    /**
     * Keeps one site away for long enough that the others pledge, and then another, beside the faults that end a life or a
     * keeper. Other faults may heal the network meanwhile, so that the site is back for a moment.
     */
    void addLongOutages() {
        for (Fault fault : ENDS_OF_LIVES) {
            deck.addAll(Collections.nCopies(random.nextInt(5), fault));
        }
        keepAway(venue.anySite(), world.nowNs() + random.nextLong(1500, 5000) * MS);
    }

    private void keepAway(Site site, long untilNs) {
        if (stopped) {
            return;
        }
        if (world.nowNs() < untilNs) {
            world.network().isolate(site.ordinal());
            world.after(random.nextLong(200 * MS), () -> keepAway(site, untilNs));
        } else {
            Site next = venue.anySite();
            narrator.log(site + " is back");
            world.network().heal();
            world.after(random.nextLong(1L << random.nextInt(10, 30)), () -> {
                narrator.log(next + " goes away");
                keepAway(next, world.nowNs() + random.nextLong(500, 5000) * MS);
            });
        }
    }

    void stop() {
        stopped = true;
        venue.operatorsRound = new LostKeeperHalts(venue, disks, narrator)::endAny;
    }

    /** Ends the faults with one that the design doesn't survive, if the shard is in a state to notice it. A pledge may heal it. */
    void stopWithTwoEmptyDisks() {
        stop();
        SimulatedReplica survivor = pickReplica();
        List<SimulatedReplica> others = new ArrayList<>(venue.replicasOf(survivor.shard));
        others.remove(survivor);
        // An empty journal beside two empty disks looks like a first start.
        if (!survivor.isUp()
                || !survivor.crew().stream()
                        .allMatch(each -> each.replica().journal().holdsActions())
                || !others.stream().allMatch(disks::isAllowedAt)) {
            return;
        }
        List<SimulatedReplica> mustHalt = survivor.crew().stream()
                .filter(mate ->
                        others.stream().noneMatch(other -> mate.mayVouchFor(venue.replica(other.site, mate.shard))))
                .flatMap(mate -> others.stream().map(other -> venue.replica(other.site, mate.shard)))
                .toList();
        narrator.log("two empty disks beside " + survivor);
        SimulatedReplica restored = others.get(random.nextInt(others.size()));
        restored.losePower();
        FakeDisk kept = restored.disk.copy();
        others.forEach(disks::wipe);
        venue.healEverything();
        if (world.runUntil(() -> mustHalt.stream().anyMatch(SimulatedReplica::isServing), HALT_NS)) {
            throw new SimulationFailure("the shard went on with two empty disks: " + venue.replicas);
        }
        venue.tally.add(Milestone.TWO_EMPTY_DISKS, 1);
        restored.tamper(disk -> disk.restore(kept));
    }

    /** Whether the faults have left a site's history whole, so that it needs no peer to mend it. */
    boolean haveSpared(Site site) {
        return !deck.contains(Fault.ARCHIVE_LOST)
                && venue.replicasIn(site.nearest()).stream().allMatch(disks::isAllowedAt);
    }

    /** A real backfill takes hours, so most here are made to last through the next faults. */
    private void slowBackfill(LogLine line) {
        if (!stopped && line.text().endsWith("older events for later") && random.nextInt(4) > 0) {
            venue.replicas.stream()
                    .filter(replica -> replica.wrote(line))
                    .forEach(replica ->
                            world.after(2 * MS, () -> replica.loop().setWorkerLatency("backfill", 50 * MS, 1000 * MS)));
        }
    }

    /** Strikes in the same instant as a step, or a sync or a trip later, at its replica or at one of the peers. */
    private void aim(LogLine line) {
        if (aimed == MAX_AIMED || aimedSteps.stream().noneMatch(line.text()::startsWith) || random.nextBoolean()) {
            return;
        }
        aimed++;
        SimulatedReplica actor = Stream.concat(venue.replicas.stream(), venue.seats.formerTenants.stream())
                .filter(replica -> replica.wrote(line))
                .findFirst()
                .orElseThrow();
        SimulatedReplica target = random.nextBoolean() ? actor : venue.replica(venue.anySite(), actor.shard);
        world.after(random.nextLong(1L << random.nextInt(16, 28)), () -> {
            if (!stopped) {
                venue.tally.add(Milestone.AIMED_FAULT, 1);
                strike(deck.get(random.nextInt(deck.size())), target);
            }
        });
    }

    /** Primaries are where faults matter most. */
    private SimulatedReplica pickReplica() {
        SimulatedReplica any = venue.replicas.get(random.nextInt(venue.replicas.size()));
        return random.nextInt(3) == 0 ? venue.primaryOf(any.shard).orElse(any) : any;
    }

    private void strike(Fault fault, SimulatedReplica replica) {
        int zone = replica.site.ordinal();
        int other = (zone + random.nextInt(1, Site.COUNT)) % Site.COUNT;
        FakeNetwork network = world.network();
        FakeLoop loop = replica.loop();
        SimulatedGateway gateway = venue.gateway(replica.site);
        narrator.log(fault + " at " + replica + ", other site " + Site.at(other));
        if (deck.contains(Fault.OLD_DISK)) {
            disks.perhapsCopy(replica);
        }
        switch (fault) {
            case KILL -> stopAndRestart(replica, replica::kill);
            case POWER_LOSS -> stopAndRestart(replica, replica::losePower);
            case POWER_LOSS_IN_A_WRITE ->
                replica.disk.armPowerCut(random.nextInt(8), () -> stopAndRestart(replica, replica::losePower));
            case SITE_LOSS -> losePower(replica.site);
            case BLACKOUT -> List.of(Site.values()).forEach(this::losePower);
            case PAUSE -> lasting(loop::pause, loop::resume);
            case CLOCK_JUMP -> loop.jumpWallClock(random.nextLong(-3_600_000_000L, 3_600_000_000L));
            case SLOW_DISK ->
                lasting(
                        () -> loop.setWorkerLatency(MS, random.nextLong(2, 800) * MS),
                        () -> loop.setWorkerLatency(50_000, 500_000));
            case SLOW_SYNC ->
                lasting(
                        () -> loop.setWorkerLatency("sync", MS, random.nextLong(2, 400) * MS),
                        () -> loop.setWorkerLatency(50_000, 500_000));
            case CONGESTION ->
                lasting(
                        () -> loop.setSendWindow(1 << random.nextInt(8, 12)),
                        () -> loop.setSendWindow(Integer.MAX_VALUE));
            case SLOW_MATCHER -> lasting(() -> loop.setSlowness(random.nextInt(10, 3000)), () -> loop.setSlowness(1));
            case STALLED_MATCHER -> loop.stallSpawned(random.nextLong(1, 1L << random.nextInt(20, 31)));
            case STALLED_SEQUENCER -> loop.stall(random.nextLong(1, 1L << random.nextInt(26, 31)));
            case ISOLATE -> lasting(() -> network.isolate(zone), network::heal);
            case CUT -> network.cut(zone, other);
            case ONE_WAY_CUT -> lasting(() -> network.block(other, zone), () -> network.unblock(other, zone));
            case MOVING_CUT -> {
                network.heal();
                network.isolate(zone);
            }
            case SLOW_LINK -> network.narrow(loop, other, 1L << random.nextInt(12, 17));
            case HEAL -> network.heal();
            case RESET_LINK -> network.resetLinksOf(random.nextBoolean() ? loop : gateway.loop());
            case EMPTY_DISK -> tamper(replica, disks::wipe);
            case OLD_DISK -> tamper(replica, disks::restoreOldDisk);
            case OTHER_MACHINE -> tamper(replica, disks::move);
            case FLIPPED_BIT -> tamper(replica, disks::flipBitWhileDown);
            case ROT -> {
                if (disks.isAllowedAt(replica)) {
                    disks.flipBitIn(replica, "history/");
                }
            }
            case FAILED_DISK -> lasting(() -> replica.failDisk(random.nextBoolean()), replica::startIfDown);
            case FULL_DISK ->
                lasting(
                        () -> replica.disk.setFreeBytes(littleFreeSpace()),
                        () -> replica.disk.setFreeBytes(Long.MAX_VALUE / 2));
            case HANDOVER ->
                venue.primaryOf(replica.shard)
                        .filter(primary -> !primary.loop().isPaused())
                        .ifPresent(primary -> {
                            primary.replica().handOver();
                            primary.loop().wake();
                        });
            case CLEAN_STOP -> replica.engine.stop(() -> afterCleanStop(replica));
            case GATEWAY_LOSS ->
                lasting(random.nextBoolean() ? gateway.loop()::kill : silentEndOf(gateway), gateway::startIfDown);
            case GATEWAY_PAUSE -> lasting(gateway.loop()::pause, gateway.loop()::resume);
            case GATEWAY_CUT -> lasting(gateway::cutFromEngines, gateway::joinEngines);
            case GATEWAY_MOVE -> {
                if (!gateway.hasMoved()) {
                    lasting(gateway::move, gateway::joinNamesakes);
                }
            }
            case ARCHIVE_AWAY -> lasting(() -> replica.setArchiveAway(true), () -> replica.setArchiveAway(false));
            case ARCHIVE_HUNG ->
                lasting(
                        () -> loop.setWorkerLatency("archive", 500 * MS, 3000 * MS),
                        () -> loop.setWorkerLatency(50_000, 500_000));
            case ARCHIVE_LOST -> disks.emptyArchive(replica);
            case CRASH_MID_MOVE -> crashMidMove(replica);
            case REPLACE_SITE -> replace(replica.site);
            case STALE_FILE -> restartOnStaleFile(venue.replica(replica.site, replica.shard), gateway);
        }
    }

    /** In most runs its keepers' memory goes too. */
    private Runnable silentEndOf(SimulatedGateway gateway) {
        return Math.floorMod(world.seed(), 29) < 22 ? gateway::losePower : gateway.loop()::killSilently;
    }

    /** What an operator stops an engine for. */
    private void afterCleanStop(SimulatedReplica replica) {
        if (stopped || !venue.replicas.contains(replica)) {
            replica.startIfDown();
            return;
        }
        List<Fault> chores = List.of(Fault.KILL, Fault.POWER_LOSS, Fault.SITE_LOSS, Fault.EMPTY_DISK);
        strike(chores.get(random.nextInt(chores.size())), replica);
        lasting(() -> {}, replica::startIfDown);
    }

    /** The former tenant runs on. The other nodes get the new file late, and some only when the faults end. */
    private void replace(Site site) {
        if (venue.replicasIn(site).stream().allMatch(disks::isAllowedAt)) {
            if (world.seed() % 2 == 0) {
                venue.seats.makeFar(venue.anySite());
            }
            venue.seats.replace(site);
            venue.tally.add(Milestone.NEW_TENANT, 1);
            venue.replicas.forEach(replica -> perhapsLater(
                    () -> venue.replica(replica.site, replica.shard).engine.giveFile(venue.venue)));
            venue.gateways.forEach(gateway -> perhapsLater(() -> gateway.giveFile(venue.venue)));
        }
    }

    private void perhapsLater(Runnable step) {
        if (random.nextInt(8) > 0) {
            lasting(() -> {}, step);
        }
    }

    private void restartOnStaleFile(SimulatedReplica replica, SimulatedGateway gateway) {
        if (random.nextInt(4) == 0) {
            gateway.loop().kill();
            gateway.giveFile(venue.seats.earliestFileOf(replica.site));
            gateway.startIfDown();
        } else {
            replica.kill();
            replica.engine.giveFile(venue.seats.earliestFileOf(replica.site));
            replica.startIfDown();
        }
    }

    /** Waits for a copy to be under way. */
    private void crashMidMove(SimulatedReplica replica) {
        if (stopped) {
            return;
        }
        if (replica.isUp()
                && replica.disk.paths().stream()
                        .anyMatch(path -> path.matches(replica.pathOf("history/archive/.*part")))) {
            venue.tally.add(Milestone.CRASH_MID_MOVE, 1);
            strike(random.nextBoolean() ? Fault.KILL : Fault.POWER_LOSS_IN_A_WRITE, replica);
        } else {
            world.after(8 * MS, () -> crashMidMove(replica));
        }
    }

    private void losePower(Site site) {
        lasting(() -> venue.losePower(site), () -> {
            venue.replicasIn(site).forEach(SimulatedReplica::startIfDown);
            venue.gatewaysIn(site).forEach(SimulatedGateway::startIfDown);
        });
    }

    private void tamper(SimulatedReplica replica, Consumer<SimulatedReplica> change) {
        if (disks.isAllowedAt(replica)) {
            stopAndRestart(replica, () -> change.accept(replica));
        }
    }

    private void stopAndRestart(SimulatedReplica replica, Runnable stop) {
        lasting(stop, replica::startIfDown);
    }

    private void lasting(Runnable begin, Runnable end) {
        begin.run();
        world.after(random.nextLong(2 * meanOutageNs), () -> {
            if (!stopped) {
                end.run();
            }
        });
    }

    /** So little that it stops new orders, or cancels too, or all of the replica's work. */
    private long littleFreeSpace() {
        long reserved = ReplicaSettings.tiny().reservedDiskBytes();
        return List.of(reserved, reserved / 4, reserved / 8).get(random.nextInt(3)) - 1;
    }
}
