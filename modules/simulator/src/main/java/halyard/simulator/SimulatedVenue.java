package halyard.simulator;

import halyard.check.CheckResult;
import halyard.check.CheckSettings;
import halyard.check.Checker;
import halyard.check.RecordWriter;
import halyard.client.ClientSettings;
import halyard.client.GatewayAddress;
import halyard.client.Retries;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** The production replicas, gateways and client library of three sites, on a fake clock, network and disks. */
final class SimulatedVenue {
    static final long MS = 1_000_000;
    static final long SECOND = 1000 * MS;
    static final int ACCOUNTS = 6;
    static final int INSTRUMENTS = 4;

    private static final String KEY = "simulated";

    final FakeWorld world;
    final Venue venue;
    final List<SimulatedReplica> replicas = new ArrayList<>();
    final List<SimulatedGateway> gateways = new ArrayList<>();
    final List<SimulatedClient> clients = new ArrayList<>();

    private final RecordWriter record = RecordWriter.inMemory();

    SimulatedVenue(FakeWorld world, int shardCount) {
        this.world = world;
        venue = describe(world.random().nextLong(), shardCount);
        for (Site site : Site.values()) {
            for (int shard = 0; shard < shardCount; shard++) {
                replicas.add(new SimulatedReplica(world, venue, site, shard));
            }
        }
        venue.gateways().forEach(node -> gateways.add(new SimulatedGateway(world, venue, node)));
    }

    SimulatedClient newClient(Site home, Retries retries) {
        List<GatewayAddress> addresses = venue.gateways().stream()
                .map(node -> new GatewayAddress(node.site(), node.address()))
                .toList();
        ClientSettings settings = ClientSettings.of(addresses, home, KEY, clients.size() + 1)
                .withRetries(retries)
                .withPatienceNs(ClientSettings.FOREVER);
        clients.add(new SimulatedClient(world, record, settings));
        return clients.get(clients.size() - 1);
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

    SimulatedGateway gateway(Site site) {
        return gateways.get(site.ordinal());
    }

    /** The primary of the highest epoch, if any replica thinks that it leads. */
    Optional<SimulatedReplica> primaryOf(int shard) {
        return replicasOf(shard).stream()
                .filter(replica -> replica.isIn(Phase.PRIMARY))
                .max(Comparator.comparingInt(replica -> replica.replica().epoch()));
    }

    void losePower(Site site) {
        replicasIn(site).forEach(SimulatedReplica::losePower);
        gateway(site).loop().killSilently();
    }

    /** Ends every fault, and starts what is down. */
    void healEverything() {
        world.network().heal();
        for (SimulatedReplica replica : replicas) {
            replica.disk.disarmPowerCut();
            replica.disk.setFreeBytes(Long.MAX_VALUE / 2);
            replica.startIfDown();
            restore(replica.loop());
        }
        for (SimulatedGateway gateway : gateways) {
            gateway.startIfDown();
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
        }
    }

    void awaitAllServing(long maxNs) {
        await("every replica to serve", maxNs, () -> {
            replicas.forEach(SimulatedReplica::startIfDown); // A failure that was armed may strike late.
            return replicas.stream().allMatch(SimulatedReplica::isServing)
                    && IntStream.range(0, venue.shardCount())
                            .allMatch(shard -> primaryOf(shard).isPresent());
        });
    }

    /** Waits until the replicas of each shard are at one position, and requires the same state there. */
    void requireIdenticalReplicas() {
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
    CheckResult check() {
        record.close();
        CheckResult result = Checker.check(record, CheckSettings.SIMULATION);
        if (!result.passed()) {
            throw new SimulationFailure(result.toString());
        }
        return result;
    }

    private static void restore(FakeLoop loop) {
        loop.resume();
        loop.setSlowness(1);
        loop.setWorkerLatency(50_000, 500_000);
    }

    private static Venue describe(long id, int shardCount) {
        List<Integer> shards = IntStream.range(0, shardCount).boxed().toList();
        List<Site> sites = List.of(Site.values());
        return new Venue(
                id,
                shardCount,
                sites.stream()
                        .map(site -> new EngineNode("engine-" + site, site, new Address(site.toString(), 100), shards))
                        .toList(),
                sites.stream()
                        .map(site -> new GatewayNode("gateway-" + site, site, new Address(site.toString(), 200)))
                        .toList(),
                IntStream.rangeClosed(1, INSTRUMENTS)
                        .mapToObj(number -> new Instrument(number, "I" + number))
                        .toList(),
                List.of(new Firm(1, "firm", 1, ACCOUNTS, List.of(Firm.digestOf(KEY)))),
                Map.of(),
                Tuning.DEFAULT);
    }
}
