package halyard.simulator;

import halyard.check.CheckResult;
import halyard.check.CheckSettings;
import halyard.check.Checker;
import halyard.check.MarketUse;
import halyard.check.RecordWriter;
import halyard.check.Verdict;
import halyard.client.Ack;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
import halyard.client.GatewayAddress;
import halyard.client.Retries;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.LogLine;
import halyard.orders.Action;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The production replicas, gateways and client library of three sites, on a fake clock, network and disks. */
final class SimulatedVenue {
    static final long MS = 1_000_000;
    static final long SECOND = 1000 * MS;
    static final int ACCOUNTS = 6;
    static final int INSTRUMENTS = 4;

    private static final long RECOVERY_LIMIT_NS = 20 * SECOND;
    static final String KEY = "simulated";

    final FakeWorld world;
    final ReplicaSettings settings;
    final Tally tally = new Tally();
    final CallAudit calls = new CallAudit(this);
    final List<SimulatedReplica> replicas = new ArrayList<>();
    final List<SimulatedGateway> gateways = new ArrayList<>();
    final List<SimulatedClient> clients = new ArrayList<>();

    final Seats seats = new Seats(this);

    /** The latest venue file. */
    Venue venue;

    /** Whether the checks must allow for terms, calls, risk limits and desk commands. */
    boolean hasMarket;

    /** Runs now and then during each wait. */
    Runnable operatorsRound = () -> {};

    private final RecordWriter record = RecordWriter.inMemory();
    private final List<Consumer<LogLine>> logListeners = new ArrayList<>();
    private final Map<Integer, Long> ackedThrough = new HashMap<>();
    private final Map<ScopedId, SimulatedClient.Answer> acks = new HashMap<>();
    private final List<Ledger> ledgers;
    private boolean lossAccepted;

    SimulatedVenue(FakeWorld world, int shardCount, Consumer<LogLine> log) {
        this(world, shardCount, 1, log);
    }

    SimulatedVenue(FakeWorld world, int shardCount, int gatewaysInASite, Consumer<LogLine> log) {
        this(world, shardCount, 1, gatewaysInASite, ReplicaSettings.tiny(), log);
    }

    SimulatedVenue(
            FakeWorld world,
            int shardCount,
            int shardsInAnEngine,
            int gatewaysInASite,
            ReplicaSettings settings,
            Consumer<LogLine> log) {
        this.world = world;
        this.settings = settings;
        onLog(log);
        onLog(line -> tally.onLog(line.text()));
        onLog(this::requireNoAlarm);
        world.onLog(line -> logListeners.forEach(listener -> listener.accept(line)));
        ledgers = IntStream.range(0, shardCount)
                .mapToObj(shard -> new Ledger(tally))
                .toList();
        venue = describe(world.random().nextLong(), shardCount, shardsInAnEngine, gatewaysInASite);
        for (EngineNode node : venue.engines()) {
            SimulatedEngine engine = newEngine(node);
            replicas.addAll(engine.replicas);
            engine.startIfDown();
        }
        venue.gateways().forEach(node -> gateways.add(new SimulatedGateway(world, venue, node)));
    }

    SimulatedEngine newEngine(EngineNode node) {
        return new SimulatedEngine(this, node, ledgers);
    }

    void onLog(Consumer<LogLine> listener) {
        logListeners.add(listener);
    }

    SimulatedClient newClient(Site home, Retries retries) {
        clients.add(new SimulatedClient(this, record, settingsFor(home, clients.size() + 1), retries));
        return clients.get(clients.size() - 1);
    }

    /** A client that resumes a session from saved cursors. */
    SimulatedClient newClient(Site home, int session, Cursors cursors) {
        return new SimulatedClient(this, record, settingsFor(home, session).withCursors(cursors), Retries.ALL);
    }

    /** From now on final entries may be lost and cursors refused, as an operator's override allows. */
    void acceptLoss() {
        lossAccepted = true;
        ledgers.forEach(Ledger::close);
    }

    boolean isLossAccepted() {
        return lossAccepted;
    }

    /** A client without a session, for queries and the feed. */
    SimulatedClient newReader(Site home) {
        return new SimulatedClient(this, record, settingsFor(home, 0), Retries.ALL);
    }

    /** Replaces a client with one that reads all of its session's reports again. */
    void replayReports(int index) {
        clients.get(index).core().close();
        var again = new SimulatedClient(
                this, record, settingsFor(anySite(), index + 1).withCursors(firstCursors()), Retries.ALL);
        clients.set(index, again);
        awaitStream("a session's whole stream", again.core()::reportPosition);
        tally.add(Milestone.FAR_RESUME, 1);
    }

    Cursors firstCursors() {
        return new Cursors(
                venue.id(),
                IntStream.range(0, venue.shardCount())
                        .mapToObj(shard -> new Cursors.Shard(shard, 0, 0))
                        .toList());
    }

    void onAcked(Ack ack, SimulatedClient.Answer answer) {
        acks.putIfAbsent(ScopedId.of(ack), answer);
        tally.add(Milestone.REPEAT, ack.repeat ? 1 : 0);
        ackedThrough.merge(Sharding.shardOf(ack.instrument, venue.shardCount()), ack.position, Math::max);
    }

    /** The furthest position that any client has had an ack for, in an instrument's shard. */
    long ackedThrough(int instrument) {
        return ackedThrough.getOrDefault(Sharding.shardOf(instrument, venue.shardCount()), 0L);
    }

    /** The furthest position that any replica has matched. A matcher may be ahead of the ledger's last look. */
    long historyEnd(int shard) {
        return replicasOf(shard).stream()
                .filter(SimulatedReplica::isUp)
                .mapToLong(replica -> replica.replica().position())
                .reduce(ledgers.get(shard).furthestPosition(), Math::max);
    }

    /** The first ack that any client got for an action's ID. */
    SimulatedClient.@Nullable Answer ackOf(Action action) {
        return acks.get(ScopedId.of(action));
    }

    Site anySite() {
        return Site.at(world.random().nextInt(Site.COUNT));
    }

    SimulatedReplica replica(Site site, int shard) {
        return replicas.get(site.ordinal() * venue.shardCount() + shard);
    }

    List<SimulatedReplica> replicasOf(int shard) {
        return replicas.stream().filter(replica -> replica.shard == shard).toList();
    }

    List<SimulatedReplica> replicasIn(Site site) {
        return replicas.stream().filter(replica -> replica.site == site).toList();
    }

    /** Any one of the site's gateways. */
    SimulatedGateway gateway(Site site) {
        List<SimulatedGateway> local = gatewaysIn(site);
        return local.get(local.size() == 1 ? 0 : world.random().nextInt(local.size()));
    }

    List<SimulatedGateway> gatewaysIn(Site site) {
        return gateways.stream().filter(gateway -> gateway.node.site() == site).toList();
    }

    /** The primary of the highest epoch, if any replica thinks that it leads. */
    Optional<SimulatedReplica> primaryOf(int shard) {
        return replicasOf(shard).stream()
                .filter(replica -> replica.isIn(Phase.PRIMARY))
                .max(Comparator.comparingInt(replica -> replica.replica().epoch()));
    }

    boolean isEachShardAtHome() {
        return IntStream.range(0, venue.shardCount())
                .allMatch(shard -> replica(venue.homeOf(shard), shard).isIn(Phase.PRIMARY));
    }

    void losePower(Site site) {
        replicasIn(site).forEach(SimulatedReplica::losePower);
        gatewaysIn(site).forEach(SimulatedGateway::losePower);
    }

    /** Ends every fault, and starts what is down. */
    void healEverything() {
        world.network().heal();
        seats.giveLatestFileToAll();
        for (SimulatedReplica replica : replicas) {
            replica.disk.disarmPowerCut();
            replica.disk.disarmFailures();
            replica.disk.setFreeBytes(Long.MAX_VALUE / 2);
            replica.setArchiveAway(false);
            replica.startIfDown();
            restore(replica.loop());
        }
        for (SimulatedGateway gateway : gateways) {
            gateway.startIfDown();
            gateway.joinNamesakes();
            restore(gateway.loop());
        }
    }

    void await(String what, long maxNs, BooleanSupplier condition) {
        long deadline = world.nowNs() + maxNs;
        while (!condition.getAsBoolean()) {
            if (world.nowNs() >= deadline) {
                throw new SimulationFailure("after " + maxNs / MS + " ms, still waiting for " + what + ": " + replicas);
            }
            world.runFor(5 * MS);
            operatorsRound.run();
        }
    }

    void awaitAllServing() {
        await(
                "every replica to serve",
                RECOVERY_LIMIT_NS,
                () -> replicas.stream().allMatch(SimulatedReplica::isServing)
                        && IntStream.range(0, venue.shardCount())
                                .allMatch(shard -> primaryOf(shard).isPresent()));
    }

    /** Waits until a stream has delivered all that each shard has matched by now. */
    void awaitStream(String what, IntToLongFunction positionByShard) {
        for (SimulatedReplica replica : replicasIn(Site.NORTH)) {
            long end = replica.replica().position();
            await(what, RECOVERY_LIMIT_NS, () -> positionByShard.applyAsLong(replica.shard) >= end);
        }
    }

    /** Waits until every action is answered, and every replica serves the same state. */
    void settle() {
        await(
                "every action's answer",
                RECOVERY_LIMIT_NS,
                () -> clients.stream().allMatch(client -> client.outstanding() == 0));
        awaitAllServing();
        requireIdenticalReplicas();
        gateways.forEach(SimulatedGateway::forgetReboot);
    }

    /** Waits until the replicas of each shard are at one position, and requires the same state there. */
    private void requireIdenticalReplicas() {
        for (int shard = 0; shard < venue.shardCount(); shard++) {
            List<SimulatedReplica> three = replicasOf(shard);
            await(
                    "one position",
                    5 * SECOND,
                    () -> three.stream()
                                    .map(each -> each.replica().position())
                                    .distinct()
                                    .count()
                            == 1);
            if (three.stream()
                            .map(each -> each.replica().stateDigest())
                            .distinct()
                            .count()
                    != 1) {
                throw new SimulationFailure("the replicas differ: " + three);
            }
        }
    }

    /** Ends the run, and checks all that the clients saw against the promises. */
    void check() {
        for (SimulatedClient client : clients) {
            awaitStream("the end of a client's streams", client::streamPosition);
        }
        record.close();
        CheckResult result = Checker.check(
                record,
                hasMarket
                        ? CheckSettings.SIMULATION.withMarketUse(MarketUse.ANY).allowing(RandomMarket.UNRECORDED)
                        : CheckSettings.SIMULATION.withMarketUse(MarketUse.NONE));
        if (!result.passed()) {
            throw new SimulationFailure(result.violations().toString());
        }
        tally.add(Milestone.VERIFIED_ACTION, result.count(Verdict.VERIFIED));
        replicas.forEach(SimulatedReplica::countDiskLookups);
    }

    private void requireNoAlarm(LogLine line) {
        if (line.text().startsWith("ALARM")
                && Stream.concat(replicas.stream(), seats.formerTenants.stream())
                        .noneMatch(replica -> replica.expectsAlarm(line))) {
            throw new SimulationFailure(line.toString());
        }
    }

    private ClientSettings settingsFor(Site home, int session) {
        List<GatewayAddress> addresses = venue.gateways().stream()
                .map(node -> new GatewayAddress(node.site(), node.address()))
                .toList();
        return ClientSettings.of(addresses, home, KEY, session);
    }

    private static void restore(FakeLoop loop) {
        loop.resume();
        loop.setSlowness(1);
        loop.setSendWindow(Integer.MAX_VALUE);
        loop.setWorkerLatency(50_000, 500_000);
    }

    static Venue describe(long id, int shardCount) {
        return describe(id, shardCount, 1, 1);
    }

    private static Venue describe(long id, int shardCount, int shardsInAnEngine, int gatewaysInASite) {
        List<Integer> shards = IntStream.range(0, shardCount).boxed().toList();
        List<Site> sites = List.of(Site.values());
        return new Venue(
                id,
                shardCount,
                sites.stream()
                        .flatMap(site -> shards.stream()
                                .filter(shard -> shard % shardsInAnEngine == 0)
                                .map(first -> new EngineNode(
                                        site + "-" + first,
                                        site,
                                        new Address(site.toString(), 100 + first),
                                        shards.subList(first, first + shardsInAnEngine))))
                        .toList(),
                sites.stream()
                        .flatMap(site -> IntStream.range(0, gatewaysInASite)
                                .mapToObj(i -> new GatewayNode(
                                        "gateway-" + site + (i == 0 ? "" : "-" + i),
                                        site,
                                        new Address(site.toString(), 200 + i))))
                        .toList(),
                IntStream.rangeClosed(1, INSTRUMENTS)
                        .mapToObj(number -> new Instrument(number, "I" + number))
                        .toList(),
                List.of(new Firm(1, "firm", 1, ACCOUNTS, List.of(Firm.digestOf(KEY)))),
                Map.of(),
                Tuning.DEFAULT);
    }
}
