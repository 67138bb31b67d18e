package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Retries;
import halyard.client.Subscription;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeNetwork;
import halyard.fakeruntime.FakeWorld;
import halyard.fakeruntime.LogLine;
import halyard.journal.Journal;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.simulator.SimulatedClient.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * One shard, led by North, with a client in each site. After each story every fault ends, every order is resubmitted,
 * and the whole record is checked against the promises, unless an operator has given them up.
 */
abstract class Scenario {
    final FakeWorld world = new FakeWorld(7);
    final FakeNetwork network = world.network();
    final List<LogLine> log = new ArrayList<>();
    final SimulatedVenue venue = new SimulatedVenue(world, 1, 1, 1, settings(), log::add);
    final SimulatedReplica north = venue.replica(Site.NORTH, 0);
    final SimulatedReplica south = venue.replica(Site.SOUTH, 0);
    final SimulatedReplica west = venue.replica(Site.WEST, 0);

    @RegisterExtension
    final TestWatcher logOnFailure = new TestWatcher() {
        @Override
        public void testFailed(ExtensionContext context, @Nullable Throwable cause) {
            System.out.println("The log of " + context.getDisplayName());
            log.forEach(System.out::println);
        }
    };

    private final List<Action> orders = new ArrayList<>();

    ReplicaSettings settings() {
        return ReplicaSettings.tiny();
    }

    boolean doClientsReadTheFeed() {
        return true;
    }

    @BeforeEach
    final void open() {
        venue.awaitAllServing();
        // A client that came before its own gateway knew the instruments would start out in another site.
        world.runFor(100 * MS);
        for (Site site : Site.values()) {
            SimulatedClient client = venue.newClient(site, Retries.ALL);
            if (doClientsReadTheFeed()) {
                client.subscribe(Subscription.WHOLE_VENUE);
            }
        }
        world.runFor(200 * MS);
        trade(north, 5);
        world.runFor(100 * MS);
    }

    @AfterEach
    final void everyPromiseHolds() {
        healAndSettle();
        venue.calls.verify();
        if (venue.isLossAccepted()) {
            return;
        }
        for (int i = 0; i < orders.size(); i++) {
            venue.clients.get(i % Site.COUNT).submit(orders.get(i), true);
            world.runFor(MS);
        }
        venue.settle();
        venue.check();
    }

    final SimulatedClient clientAt(SimulatedReplica place) {
        return venue.clients.get(place.site.ordinal());
    }

    /** Buys and sells take turns, at prices that trade now and then. */
    final Action order() {
        var order = new Action();
        order.account = 1 + orders.size() % SimulatedVenue.ACCOUNTS;
        order.instrument = 1;
        order.clientId.set(ClientId.of(new UUID(world.random().nextLong(), orders.size()).toString()));
        order.side = orders.size() % 2 == 0 ? Side.BUY : Side.SELL;
        order.price = world.random().nextInt(98, 103);
        order.quantity = 10;
        orders.add(order);
        return order;
    }

    /** Sends new orders from a replica's site, and returns them without waiting. */
    final List<Action> send(SimulatedReplica from, int count) {
        var sent = new ArrayList<Action>();
        for (int i = 0; i < count; i++) {
            sent.add(order());
            clientAt(from).submit(sent.get(i), false);
        }
        return sent;
    }

    /** Has orders acked one after the other, each within 2 seconds, and returns the last ack. */
    final Answer trade(SimulatedReplica from, int count) {
        for (int i = 1; i < count; i++) {
            ack(from, order());
        }
        return ack(from, order());
    }

    final Answer ack(SimulatedReplica from, Action action) {
        return ack(clientAt(from), action);
    }

    final Answer ack(SimulatedClient client, Action action) {
        long tag = client.submit(action, venue.ackOf(action) != null);
        runUntil("the ack of " + action, 2 * SECOND, () -> client.answerTo(tag) != null);
        return Objects.requireNonNull(client.answerTo(tag));
    }

    /** Sends an order every 2 ms for a while. Returns the longest time without an ack, or to the end. */
    final long longestPauseWhileTrading(SimulatedReplica from, long durationNs) {
        SimulatedClient client = clientAt(from);
        var tags = new LongArrayList();
        long lastNs = world.nowNs();
        long endNs = lastNs + durationNs;
        for (; world.nowNs() < endNs; world.runFor(2 * MS)) {
            tags.addLong(client.submit(order(), false));
        }
        long longestNs = 0;
        for (long ackNs : tags.stream()
                .map(client::answerTo)
                .filter(Objects::nonNull)
                .mapToLong(Answer::timeNs)
                .sorted()
                .toArray()) {
            longestNs = Math.max(longestNs, ackNs - lastNs);
            lastNs = ackNs;
        }
        return Math.max(longestNs, endNs - lastNs);
    }

    final void assertNoAckFor(List<Action> sent, long durationNs) {
        world.runFor(durationNs);
        assertThat(sent).allMatch(order -> venue.ackOf(order) == null, "has no ack");
    }

    /** Stops at the end of the turn in which a replica next logs something. */
    final void runUntilLogged(SimulatedReplica replica, String text) {
        runUntilLogged(replica, text, 5 * SECOND);
    }

    final void runUntilLogged(SimulatedReplica replica, String text, long maxNs) {
        int from = log.size();
        runUntil(
                "'" + text + "'",
                maxNs,
                () -> log.subList(from, log.size()).stream()
                        .anyMatch(line -> replica.wrote(line) && line.text().contains(text)));
    }

    final void runUntil(String what, long maxNs, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, maxNs))
                .as(() -> what + " within " + maxNs / MS + " ms: " + venue.replicas)
                .isTrue();
    }

    final long timesLogged(String text) {
        return log.stream().filter(line -> line.text().contains(text)).count();
    }

    final void healAndSettle() {
        venue.healEverything();
        venue.settle();
    }

    final void isolate(SimulatedReplica replica) {
        network.isolate(replica.site.ordinal());
    }

    final void cut(SimulatedReplica one, SimulatedReplica other) {
        network.cut(one.site.ordinal(), other.site.ordinal());
    }

    final void block(SimulatedReplica from, SimulatedReplica to) {
        network.block(from.site.ordinal(), to.site.ordinal());
    }

    final void join(SimulatedReplica one, SimulatedReplica other) {
        network.unblock(one.site.ordinal(), other.site.ordinal());
        network.unblock(other.site.ordinal(), one.site.ordinal());
    }

    /** Cuts North off, and has it sync orders that no one else gets. */
    final List<Action> strandOrdersInNorth(int count) {
        isolate(north);
        long before = journal(north).end();
        List<Action> stranded = send(north, count);
        world.runFor(10 * MS);
        assertThat(journal(north).synced()).isGreaterThan(before);
        return stranded;
    }

    /** Leaves no witness. Unsynced writes stay unsynced, so a later power cut can still take them. */
    static void restart(SimulatedReplica replica) {
        replica.kill();
        replica.disk.loseMemory();
        replica.startIfDown();
    }

    /** While the replica is down, this leaves its soft pledge unable to heal it. */
    final void restartKeeperOf(SimulatedReplica replica) {
        venue.gateway(replica.site).loop().kill();
        venue.gateway(replica.site).startIfDown();
    }

    static void restartProcess(SimulatedReplica replica) {
        replica.kill();
        replica.startIfDown();
    }

    static void restartWith(SimulatedReplica replica, Consumer<FakeDisk> change) {
        replica.kill();
        replica.tamper(change);
        replica.startIfDown();
    }

    static long sizeOf(SimulatedReplica replica, String name) {
        if (!replica.disk.list().contains(name)) {
            return -1;
        }
        try (var file = replica.disk.open(name)) {
            return file.size();
        }
    }

    static void slowSyncs(SimulatedReplica replica, long eachNs) {
        replica.loop().setWorkerLatency("sync", eachNs, eachNs);
    }

    static Journal journal(SimulatedReplica replica) {
        return replica.replica().journal();
    }
}
