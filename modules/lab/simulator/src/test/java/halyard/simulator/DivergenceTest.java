package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Wrong books or events are not forgotten in a restart, and don't spread. */
final class DivergenceTest extends Scenario {
    @Test
    void anAlarmOutlastsARestart() {
        giveSouthAWrongState();
        trade(north, 40);
        world.runFor(200 * MS);
        assertThat(south.isIn(Phase.DIVERGED)).isTrue();

        restartWith(south, disk -> disk.delete("checkpoint"));
        south.expectDivergence();
        world.runFor(3 * SECOND);

        assertThat(south.isIn(Phase.DIVERGED)).isTrue();
        restartWith(south, FakeDisk::wipe);
    }

    @Test
    void aWrongEventIsFoundWhenItIsMadeAgain() {
        world.runFor(2 * SECOND);

        restartWith(south, Doctor::lastBlock);
        south.expectAlarm();

        assertThat(world.runUntil(south::isServing, 2 * SECOND)).isFalse();
        assertThat(south.isIn(Phase.DIVERGED)).isTrue();
        restartWith(south, FakeDisk::wipe);
    }

    @Test
    void oneOfTwoThatDifferIsNotCondemnedButAnswersOnlyOnceAPeerAgrees() {
        giveSouthAWrongState();
        north.expectAlarm();
        west.kill();
        runUntilLogged(south, "and the third is away");
        world.runFor(SECOND);

        restartProcess(north);
        restartWith(south, disk -> disk.delete("checkpoint"));
        assertThat(journal(south).state().disputedPosition()).isPositive();
        west.startIfDown();
        runUntil("North's return", 5 * SECOND, north::isServing);
        for (int orders = 0; !south.isServing() && orders < 100; orders++) {
            trade(north, 1);
        }

        assertThat(south.isServing()).isTrue();
        assertThat(log).anyMatch(line -> south.wrote(line) && line.text().contains("a peer's state agrees"));
    }

    @Test
    void aCheckpointIsRefusedIfThePeersEventsDoNotLeadToIt() {
        west.kill();
        trade(north, 600);
        world.runFor(2 * SECOND);
        int block = Doctor.lastBlock(north.disk);
        String file = Doctor.lastEventsFile(north.disk);
        trade(north, 1500);
        isolate(south);
        world.runFor(10 * MS);

        west.startIfDown();
        west.expectAlarm();
        runUntilLogged(west, "refuses the checkpoint from north");

        assertThat(timesLogged("jumps to position")).isZero();
        north.disk.flipBit("history/" + file, block + 16, 0);
        network.heal();
        runUntilLogged(north, "history: repaired", 60 * SECOND);
        restartWith(west, FakeDisk::wipe);
    }

    @Test
    void aLateBlockIsNotRepairedWhileThePeersDifferOnIt() {
        trade(north, 150);
        // After a start, the events so far are read from the files.
        world.runFor(2 * SECOND);
        venue.replicas.forEach(Scenario::restartProcess);
        healAndSettle();
        world.runFor(2 * SECOND);
        Doctor.firstBlock(north.disk);
        south.disk.flipBit("history/" + Doctor.lastEventsFile(south.disk), Doctor.FILE_HEADER + 16, 0);

        runUntilLogged(south, "can't repair its history");

        assertThat(timesLogged("history: repaired")).isZero();
        Doctor.firstBlock(north.disk);
        runUntilLogged(south, "history: repaired");
    }

    @Test
    void aLostEndOfTheHistoryIsNotFilledWhileThePeersDifferOnIt() {
        trade(north, 600);
        world.runFor(2 * SECOND);
        int block = Doctor.lastBlock(north.disk);
        String file = Doctor.lastEventsFile(north.disk);
        trade(north, 1500);
        world.runFor(2 * SECOND);

        restartWith(
                south,
                disk -> disk.folder("history").list().stream()
                        .filter(name -> name.startsWith("events-"))
                        .skip(1)
                        .forEach(disk.folder("history")::delete));

        assertThat(world.runUntil(south::isServing, 3 * SECOND)).isFalse();
        assertThat(timesLogged("can't fill its history")).isPositive();
        north.disk.flipBit("history/" + file, block + 16, 0);
        runUntil("South's return", 60 * SECOND, south::isServing);
    }

    @Test
    void aThirdThatIsFarBehindCopiesFromNeitherOfTwoThatDiffer() {
        leaveWestFarBehindAndGiveSouthAWrongState();
        tradeUntilBothHaveStopped();
        world.runFor(SECOND);
        restartExpectingDivergence(south);

        west.startIfDown();
        world.runFor(3 * SECOND);
        restartExpectingDivergence(north);
        world.runFor(3 * SECOND);

        assertThat(timesLogged("jumps to position")).isZero();
        settleByEmptyingSouth();
    }

    @Test
    void twoThatDifferDoNotWaitForTheVerdictOfAThirdThatIsCopyingOneOfThem() {
        leaveWestFarBehindAndGiveSouthAWrongState();
        west.startIfDown();
        west.loop().setWorkerLatency("checkpoints", 10 * SECOND, 10 * SECOND);

        tradeUntilBothHaveStopped();

        restartProcess(west);
        settleByEmptyingSouth();
    }

    @Test
    void aWrongReplicaAndItsCopyDoNotOutvoteTheRightOne() {
        letWestCopySouthWhileOneGoesWrong(south);

        assertThat(journal(north).state().hasDiverged()).isFalse();
        venue.replicas.forEach(DivergenceTest::restartExpectingDivergence);
        assertNoAckFor(send(south, 1), 3 * SECOND);

        restartWith(south, FakeDisk::wipe);
        restartWith(west, FakeDisk::wipe);
        restartProcess(north);
        runUntilLogged(south, "jumps to position");
        west.kill();
        world.runFor(2 * SECOND);
        venue.clients.forEach(SimulatedClient::leave);
        assertThat(Operator.resume(venue, north, Site.WEST)).isEmpty();
        assertThat(Operator.resume(venue, south, Site.WEST)).isEmpty();
        runUntil("the resume", 5 * SECOND, () -> south.isIn(Phase.PRIMARY));
        runUntil("North's return on a quiet shard", SECOND, north::isServing);
        SimulatedClient client = venue.newClient(Site.SOUTH, 9, Cursors.NONE);
        IntStream.range(0, 40).forEach(each -> ack(client, order()));
        assertThat(north.isServing()).isTrue();
        restartWith(west, FakeDisk::wipe);
    }

    @Test
    void ifTheThirdWasWrongThenEmptyingItSettlesThat() {
        letWestCopySouthWhileOneGoesWrong(north);

        restartWith(north, FakeDisk::wipe);
        restartProcess(south);
        restartProcess(west);

        runUntil("a primary", 10 * SECOND, () -> venue.primaryOf(0).isPresent());
        runUntil("the pair's return on a quiet shard", SECOND, () -> south.isServing() && west.isServing());
        trade(north, 40);
        venue.awaitAllServing();
    }

    @Test
    void aCopyHasAVoteOnceTheThirdHasAgreedWithIt() {
        venue.acceptLoss(); // The ledger can't judge finality without watching South.
        trade(north, 600);
        letWestCopySouth();
        trade(north, 40);
        world.runFor(200 * MS);

        south.expectDivergence();
        Doctor.memory(south);
        trade(north, 40);
        world.runFor(200 * MS);

        assertThat(journal(south).state().hasDiverged()).isTrue();
        restartWith(south, FakeDisk::wipe);
    }

    private void letWestCopySouthWhileOneGoesWrong(SimulatedReplica wrong) {
        venue.acceptLoss(); // The ledger can't judge finality without watching all three.
        trade(north, 600);
        world.runFor(200 * MS);
        Doctor.memory(wrong);
        letWestCopySouth();
        venue.replicas.forEach(SimulatedReplica::expectDivergence);
        tradeUntilAnAlarm();
        world.runFor(2 * SECOND);
    }

    private void letWestCopySouth() {
        cut(north, west);
        restartWith(west, FakeDisk::wipe);
        runUntilLogged(west, "jumps to position");
        network.heal();
        venue.awaitAllServing();
    }

    private void leaveWestFarBehindAndGiveSouthAWrongState() {
        venue.acceptLoss(); // The ledger can't judge finality without watching South.
        west.kill();
        trade(north, 600);
        world.runFor(100 * MS);
        south.tamperUnderWitness(Doctor::checkpoint);
        south.startIfDown();
        south.expectDivergence();
        north.expectAlarm();
    }

    private void tradeUntilAnAlarm() {
        for (int orders = 0; orders < 40 && timesLogged("ALARM") == 0; orders++) {
            send(north, 1);
            world.runFor(50 * MS);
        }
    }

    private void tradeUntilBothHaveStopped() {
        tradeUntilAnAlarm();
        runUntil("both to stop", 2 * SECOND, () -> north.isIn(Phase.DIVERGED) && south.isIn(Phase.DIVERGED));
    }

    private static void restartExpectingDivergence(SimulatedReplica replica) {
        restartProcess(replica);
        replica.expectDivergence();
    }

    private void settleByEmptyingSouth() {
        restartWith(south, FakeDisk::wipe);
        restartProcess(north);
        runUntil("a primary", 10 * SECOND, () -> venue.primaryOf(0).isPresent());
        trade(south, 40);
        runUntil("North's return", 2 * SECOND, north::isServing);
    }

    private void giveSouthAWrongState() {
        trade(north, 150);
        world.runFor(100 * MS);
        restartWith(south, Doctor::checkpoint);
        south.expectDivergence();
    }
}
