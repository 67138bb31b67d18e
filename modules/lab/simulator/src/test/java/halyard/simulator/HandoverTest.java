package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.journal.JournalSettings;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

/** Who is fit to succeed the primary depends on time behind, and not on bytes. */
final class HandoverTest extends Scenario {
    private boolean flowing;

    /** Small batches, and memory enough for many of them on their way to West. */
    @Override
    ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                new JournalSettings(512, 1 << 20, 256 << 10, 256 << 10),
                tiny.history(),
                tiny.maxInFlightBytes(),
                tiny.maxWaiting(),
                tiny.latestIds(),
                256 << 10,
                1 << 20,
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }

    @Test
    void westIsGivenTheShardHoweverMuchIsOnItsWay() {
        flow(4, MS / 2);
        world.runFor(400 * MS);
        assertThat(journal(north).knownFinal() - journal(west).synced()).isGreaterThan(8 << 10);

        assertThat(handOverToWest()).isEmpty();

        runUntil("West's takeover", SECOND, () -> west.isIn(Phase.PRIMARY));
    }

    @Test
    void aWestThatLagsIsRefusedHoweverLittleItLacksUntilItHasCaughtUp() {
        slowSyncs(west, 600 * MS);
        flow(1, 50 * MS);
        world.runFor(2 * SECOND);
        assertThat(journal(north).knownFinal() - journal(west).synced()).isLessThan(4 << 10);

        assertThat(handOverToWest()).contains("behind");

        slowSyncs(west, MS);
        flow(1, 50 * MS);
        world.runFor(2 * SECOND);
        assertThat(handOverToWest()).isEmpty();
    }

    private String handOverToWest() {
        String objection = Operator.handOver(venue, venue.venue, north, Site.WEST);
        flowing = false;
        world.runFor(50 * MS);
        return objection;
    }

    private void flow(int orders, long everyNs) {
        flowing = true;
        send(north, orders);
        world.after(everyNs, () -> {
            if (flowing) {
                flow(orders, everyNs);
            }
        });
    }
}
