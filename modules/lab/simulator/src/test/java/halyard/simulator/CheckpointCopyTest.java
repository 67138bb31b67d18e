package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.runtime.DiskFile;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** West has been away for longer than its peers keep their journals. */
final class CheckpointCopyTest extends Scenario {
    @BeforeEach
    void leaveWestBehind() {
        west.kill();
        trade(north, 600);
    }

    @Test
    void aCheckpointThatTakesLongToWriteIsWaitedFor() {
        List.of(north, south).forEach(peer -> slowCheckpoints(peer, 12 * SECOND));
        west.startIfDown();

        world.runFor(40 * SECOND);

        assertThat(timesLogged("copies a checkpoint")).isEqualTo(1);
        List.of(north, south).forEach(peer -> slowCheckpoints(peer, MS));
        runUntilLogged(west, "jumps to position", 20 * SECOND);
    }

    @Test
    void aPeerThatSendsNothingIsPassedOver() {
        slowCheckpoints(north, 100 * SECOND);
        startWestOnACopyFromNorth();

        runUntilLogged(west, "jumps to position", 35 * SECOND);

        slowCheckpoints(north, MS);
        restartProcess(north);
    }

    @Test
    void aPartThatDoesNotFitTheFilesLengthEndsTheCopyAtOnce() {
        slowCheckpoints(north, 100 * MS);
        startWestOnACopyFromNorth();
        runUntil("the first part", 5 * SECOND, () -> west.disk.list().contains("checkpoint.copy"));
        try (DiskFile sent = north.disk.open("checkpoint")) {
            sent.truncate(sent.size() - 1);
        }

        runUntilLogged(west, "jumps to position");

        assertThat(timesLogged("a part has the wrong length")).isEqualTo(1);
    }

    @Test
    void eventsOfALeftOutPeerThatArriveInTheNewEraAreNotTaken() {
        venue.acceptLoss();
        venue.clients.forEach(client -> client.core().close());
        cut(north, south);
        restartWith(south, FakeDisk::wipe);
        restart(west);
        runUntil(
                "the whole checkpoint",
                5 * SECOND,
                () -> sizeOf(west, "checkpoint.copy") == sizeOf(north, "checkpoint"));
        // West's request for the events gets through, and the network holds them.
        block(north, west);
        world.runFor(150 * MS);
        block(west, north);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        runUntil("the resume", 600 * MS, west::isServing);

        network.unblock(Site.NORTH.ordinal(), Site.WEST.ordinal());
        world.runFor(SECOND);

        assertThat(west.isServing()).isTrue();
        assertThat(timesLogged("jumps to position")).isZero();
        restartWith(north, FakeDisk::wipe);
    }

    private void startWestOnACopyFromNorth() {
        cut(south, west);
        west.startIfDown();
        runUntilLogged(west, "copies a checkpoint from north");
        network.heal();
    }

    private static void slowCheckpoints(SimulatedReplica replica, long eachNs) {
        replica.loop().setWorkerLatency("checkpoints", eachNs, eachNs);
    }
}
