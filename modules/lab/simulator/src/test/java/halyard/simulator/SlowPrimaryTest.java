package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.journal.JournalSettings;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

/** A primary whose disk moves, but slower than the journal grows, doesn't cap its shard at that pace. */
final class SlowPrimaryTest extends Scenario {
    /** As in a real replica, the journal's memory holds many writes. */
    @Override
    ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                new JournalSettings(512, 128 << 10, 8 << 10, 64 << 10),
                tiny.history(),
                32 << 10,
                tiny.maxWaiting(),
                1 << 14,
                128 << 10,
                512 << 10,
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }

    @Test
    void itHandsOverAndTheShardKeepsUp() {
        slowSyncs(north, 350 * MS);

        for (long endNs = world.nowNs() + 3 * SECOND; world.nowNs() < endNs; world.runFor(2 * MS)) {
            send(south, 2);
        }

        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
        assertThat(timesLogged("hands epoch")).isOne();
        runUntil("every ack", 200 * MS, () -> clientAt(south).outstanding() == 0);
    }
}
