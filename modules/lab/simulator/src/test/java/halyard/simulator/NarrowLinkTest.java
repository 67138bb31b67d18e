package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.gateway.base.GatewaySettings;
import halyard.history.HistorySettings;
import halyard.journal.JournalSettings;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two sites are left, and the link between them is narrow, long or lossy. Frames have their real lengths. */
final class NarrowLinkTest extends Scenario {
    private static final int BYTES_A_SECOND = 150_000;

    @Override
    ReplicaSettings settings() {
        return new ReplicaSettings(
                JournalSettings.withSegmentMb(1),
                HistorySettings.forMemory(HistorySettings.MIN_MEMORY_BYTES),
                4 << 20,
                1 << 17,
                1 << 18,
                256 << 10,
                2 << 20,
                128 << 10,
                1 << 14,
                1 << 20,
                Integer.MAX_VALUE,
                true);
    }

    /** One that had moved would read it over the link too. */
    @Override
    boolean doClientsReadTheFeed() {
        return false;
    }

    @BeforeEach
    void giveGatewaysTheirRealLimits() {
        venue.gateways.forEach(gateway -> gateway.restartWith(GatewaySettings.DEFAULT));
        world.runFor(SECOND);
    }

    /** The smaller backlog goes by the link itself, and the larger by its lanes. */
    @ParameterizedTest
    @CsvSource({
        "NORTH, WEST, 1000000, 70, 0",
        "NORTH, SOUTH, 1000000, 2, 0",
        "WEST, SOUTH, 1000000, 70, 0",
        "SOUTH, NORTH, 1000000, 2, 0",
        "NORTH, WEST, 400000, 70, 0",
        "NORTH, SOUTH, 400000, 2, 0",
        "WEST, NORTH, 400000, 70, 0",
        "NORTH, WEST, 1000000, 70, 0.03",
        "NORTH, SOUTH, 1000000, 2, 0.03",
        "NORTH, WEST, 1000000, 500, 0",
        "WEST, SOUTH, 1000000, 500, 0",
        "SOUTH, NORTH, 400000, 500, 0"
    })
    void aBacklogCostsOnlyTheTimeOfItsBytes(Site aheadAt, Site behindAt, int bytes, int roundTripMs, double lossShare) {
        SimulatedReplica ahead = venue.replica(aheadAt, 0);
        SimulatedReplica behind = venue.replica(behindAt, 0);
        isolate(behind);
        world.runFor(2 * SECOND);
        write(ahead, bytes, TimeInForce.IOC);
        leaveOnly(ahead, behind, roundTripMs);
        network.throttle(aheadAt.ordinal(), behindAt.ordinal(), BYTES_A_SECOND, lossShare);
        long fromNs = world.nowNs();
        join(ahead, behind);

        Action order = send(ahead, 1).get(0);
        runUntil("the ack", 60 * SECOND, () -> venue.ackOf(order) != null);

        long linksOwnMs = 1000L * bytes / BYTES_A_SECOND + 4L * roundTripMs;
        assertThat((world.nowNs() - fromNs) / MS).isLessThanOrEqualTo(linksOwnMs * 3 / 2 + 1000);
        assertThat(timesLogged("a lane has stalled")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"500, 0", "500, 0.01", "70, 0.05", "900, 0"})
    void onePrimaryLastsOverALongOrLossyLink(int roundTripMs, double lossShare) {
        leaveOnly(south, west, roundTripMs);
        network.throttle(Site.SOUTH.ordinal(), Site.WEST.ordinal(), 1_000_000, lossShare);
        Action first = send(south, 1).get(0);
        runUntil("the first ack", SECOND + 4L * roundTripMs * MS, () -> venue.ackOf(first) != null);
        long campaigns = timesLogged("asks for epoch");

        for (int second = 0; second < 20; second++) {
            Action order = send(south, 1).get(0);
            world.runFor(SECOND);
            runUntil("the next", 2 * SECOND, () -> venue.ackOf(order) != null);
        }

        assertThat(timesLogged("asks for epoch")).isEqualTo(campaigns);
    }

    @Test
    void andThroughTwoLostPacketsInARow() {
        leaveOnly(south, west, 500);
        world.runFor(3 * SECOND);
        trade(south, 1);
        long campaigns = timesLogged("asks for epoch");

        block(west, south);
        world.runFor(1100 * MS);
        join(west, south);

        trade(south, 1);
        assertThat(timesLogged("asks for epoch")).isEqualTo(campaigns);
    }

    @Test
    void heartbeatsDoNotPileUpBehindAWindowThatIsTooSmallForThem() {
        leaveOnly(south, west, 500);
        world.runFor(3 * SECOND);
        network.setWindow(3 << 10);
        world.runFor(10 * SECOND);

        Action order = send(south, 1).get(0);

        runUntil("the ack", SECOND, () -> venue.ackOf(order) != null);
    }

    @Test
    void aCheckpointIsCopiedOnceThoughEachPartTakesSeconds() {
        west.kill();
        world.runFor(2 * SECOND);
        while (journal(north).start() == 0 || journal(south).start() == 0) {
            write(north, 500_000, TimeInForce.IOC);
        }
        write(north, 500_000, TimeInForce.GTC);
        network.throttle(Site.NORTH.ordinal(), Site.WEST.ordinal(), 100_000, 0.01);
        network.throttle(Site.SOUTH.ordinal(), Site.WEST.ordinal(), 100_000, 0.01);
        restartWith(west, FakeDisk::wipe);

        runUntil("the jump", 120 * SECOND, () -> timesLogged("jumps to position") > 0);

        assertThat(timesLogged("copies a checkpoint")).isOne();
    }

    private void leaveOnly(SimulatedReplica one, SimulatedReplica other, int roundTripMs) {
        Site lost = Site.at(Site.COUNT - one.site.ordinal() - other.site.ordinal());
        network.setDelay(one.site.ordinal(), other.site.ordinal(), roundTripMs * MS / 2, 25_000);
        venue.losePower(lost);
        network.isolate(lost.ordinal());
    }

    /** Adds about so many bytes to the journal. */
    private void write(SimulatedReplica from, int bytes, TimeInForce timeInForce) {
        long end = journal(from).knownFinal() + bytes;
        while (journal(from).knownFinal() < end) {
            for (int i = 0; i < 200; i++) {
                var order = new Action();
                order.account = 1;
                order.instrument = 2;
                order.clientId.set(ClientId.of("x"
                        + new UUID(world.random().nextLong(), world.random().nextLong())
                                .toString()
                                .substring(1)));
                order.side = Side.BUY;
                order.price = world.random().nextInt(1, 1000);
                order.quantity = 1;
                order.timeInForce = timeInForce;
                clientAt(from).submit(order, false);
            }
            runUntil("their acks", 2 * SECOND, () -> clientAt(from).outstanding() == 0);
        }
        world.runFor(200 * MS);
    }
}
