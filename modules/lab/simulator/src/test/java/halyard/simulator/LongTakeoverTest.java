package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** A takeover can outlast 2 seconds, but no order then waits that long for its reject or "unknown". */
final class LongTakeoverTest extends PlainScenario {
    @Test
    void whileEveryDiskIsSlow() {
        PlainClient client = logOn(Site.SOUTH);
        venue.replicas.forEach(replica -> Scenario.slowSyncs(replica, 3 * SECOND));

        venue.losePower(Site.NORTH);

        requireTimelyAnswersUntilAnAck(client);
    }

    @Test
    void whileTheStandbyIsBeingFilled() {
        PlainClient client = logOn(Site.WEST);
        PlainClient earlier = logOn(Site.NORTH, 2);
        network.isolate(Site.SOUTH.ordinal());
        for (int i = 0; i < 10_000; i++) {
            earlier.buy("earlier-" + i);
            run(3);
        }
        // With no disk to spare, West lets the journal go, and South must copy a checkpoint.
        venue.replica(Site.WEST, 0).disk.setFreeBytes(venue.settings.reservedDiskBytes() * 2);
        run(1000);
        venue.replica(Site.WEST, 0).disk.setFreeBytes(Long.MAX_VALUE / 2);

        venue.losePower(Site.NORTH);
        network.unblock(Site.SOUTH.ordinal(), WEST);
        network.unblock(WEST, Site.SOUTH.ordinal());

        requireTimelyAnswersUntilAnAck(client);
    }

    private void requireTimelyAnswersUntilAnAck(PlainClient client) {
        long fromNs = world.nowNs();
        for (int i = 0; client.heard.stream().noneMatch(line -> line.endsWith(" RESTED")); i++) {
            assertThat(world.nowNs() - fromNs).as("ns without an ack").isLessThan(60 * SECOND);
            client.buy("order-" + i);
            client.awaitAnswer("order-" + i); // It fails after 2 seconds.
            run(50);
        }
        assertThat(world.nowNs() - fromNs).as("ns without an ack").isGreaterThan(3 * SECOND);
    }
}
