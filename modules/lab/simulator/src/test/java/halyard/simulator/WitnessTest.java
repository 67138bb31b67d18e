package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A process that restarts on its own disk needs only one peer. Any other disk still needs both. */
final class WitnessTest extends Scenario {
    @Test
    void thePrimaryOfTwoSitesGoesOnAfterACrash() {
        venue.losePower(Site.NORTH);
        long sequence = trade(south, 5).sequence();

        restartProcess(south);

        assertThat(trade(south, 1).sequence()).isEqualTo(sequence + 1);
    }

    @Test
    void theBackupOfTwoSitesGoesOnAfterACrash() {
        isolate(west);
        restartProcess(south);

        assertThat(trade(north, 1).epoch()).isEqualTo(journal(south).lastEpoch());
        assertThat(timesLogged("leads epoch")).isEqualTo(1);
    }

    @Test
    void bothOfTwoSitesGoOnAfterCrashingTogetherAgainAndAgain() {
        venue.losePower(Site.NORTH);
        long sequence = trade(south, 5).sequence();

        for (long upNs : new long[] {MS, 60 * MS, 130 * MS, 250 * MS, 0}) {
            restartProcess(south);
            restartProcess(west);
            world.runFor(upNs);
        }

        assertThat(trade(south, 1).sequence()).isEqualTo(sequence + 1);
    }

    @Test
    void aProposalThatOnlyWestSyncedOutlivesTheProposersCrash() {
        venue.losePower(Site.NORTH);
        runUntilLogged(south, "proposes epoch");
        int proposed = south.replica().journal().lastEpoch();
        runUntil("West's copy", SECOND, () -> journal(west).lastEpoch() == proposed);

        restartProcess(south);

        assertThat(journal(south).lastEpoch()).isLessThan(proposed);
        assertThat(trade(south, 1).epoch()).isGreaterThan(proposed);
    }

    @Test
    void whatAPrimarySentButNeverSyncedIsNotStampedOver() {
        isolate(west);
        slowSyncs(north, 400 * MS);
        send(north, 3);
        world.runFor(20 * MS);
        int epoch = north.replica().epoch();
        assertThat(journal(south).synced()).isGreaterThan(journal(north).synced());

        restartProcess(north);

        assertThat(trade(north, 1).epoch()).isGreaterThan(epoch);
    }

    @Test
    void itAnswersOnlyOnceItHasWhatWasAckedWhileItWasDown() {
        south.kill();
        long position = trade(north, 40).position();
        isolate(west);
        north.loop().setSendWindow(512);
        south.startIfDown();

        runUntil("South's return", 2 * SECOND, () -> south.isUp() && !south.isIn(Phase.RECOVERING));

        assertThat(south.replica().position()).isGreaterThanOrEqualTo(position);
        north.loop().setSendWindow(Integer.MAX_VALUE);
    }

    @Test
    void anOldDiskUnderALiveWitnessWaits() {
        isolate(west);
        FakeDisk old = south.disk.copy();
        trade(north, 10);

        restartProcessWith(south, disk -> disk.restore(old));

        assertSouthWaitsBesideWest();
    }

    @Test
    void anOldDiskDoesNotPassAtTheSecondTry() {
        isolate(west);
        FakeDisk old = south.disk.copy();
        trade(north, 10);
        network.heal();
        isolate(north);
        restartProcessWith(south, disk -> disk.restore(old));
        runUntilLogged(west, "hears south again");

        restartProcess(south);

        assertSouthWaitsBesideWest();
    }

    @Test
    void norDoesOneThatHasLostItsWitness() {
        isolate(north);
        south.losePower();
        south.startIfDown();
        world.runFor(SECOND);

        restartProcess(south);

        assertSouthWaitsBesideWest();
    }

    @Test
    void anEmptyDiskUnderALiveWitnessWaits() {
        isolate(west);
        trade(north, 10);

        restartProcessWith(south, FakeDisk::wipe);

        assertSouthWaitsBesideWest();
    }

    @Test
    void aDiskThatLacksOnlyAPromiseWaits() {
        FakeDisk old = south.disk.copy();
        isolate(north);
        runUntilLogged(south, "proposes epoch");

        restartProcessWith(south, disk -> disk.restore(old));

        assertSouthWaitsBesideWest();
    }

    @Test
    void aMachineThatTheReplicaLeftWaitsDespiteItsWitness() {
        var disks = new DiskTampering(venue, world.newLoop("fault", 0));
        disks.move(south);
        south.startIfDown();
        runUntilLogged(south, "has caught up");
        isolate(west);
        trade(north, 10);

        disks.move(south);
        south.startIfDown();

        assertSouthWaitsBesideWest();
        assertThat(timesLogged("is not the one that it last wrote")).isZero();
    }

    @Test
    void aPeerThatHasLostItsOwnWitnessDoesNotVoidIt() {
        south.losePower();
        north.kill();
        south.startIfDown();
        north.startIfDown();
        runUntil(
                "South's answer",
                SECOND,
                () -> journal(north).witness().peerLife(1)
                        != journal(west).witness().peerLife(1));
        world.runFor(10 * MS);
        south.losePower();

        runUntilLogged(north, "goes on by its witness, which west confirms");
        trade(north, 1);
    }

    @Test
    void aLateLinkFromAnEarlierLifeDoesNotVoidIt() {
        // South accepts a dial, and then a cut holds North's first words on it.
        network.block(Site.SOUTH.ordinal(), Site.NORTH.ordinal());
        runUntilLogged(north, "drops the link to south");
        world.runFor(200 * MS);
        network.block(Site.NORTH.ordinal(), Site.SOUTH.ordinal());
        network.unblock(Site.SOUTH.ordinal(), Site.NORTH.ordinal());
        world.runFor(3 * SECOND);
        restartProcessWith(north, FakeDisk::wipe);
        network.heal();
        runUntilLogged(north, "has caught up");

        north.kill();
        isolate(west);
        world.runFor(2 * SECOND);
        north.startIfDown();

        trade(south, 1);
    }

    @Test
    void norDoesOneThatIsSureToComeWhileItsReplicaIsDown() {
        isolate(west);
        south.kill();
        FakeLoop straggler = world.newLoop("straggler", Site.SOUTH.ordinal());
        straggler.connect(north.engine.node.addressOf(0), 1 << 20, new StragglingOffer(venue.venue, 0));
        runUntilLogged(north, "hears south again");
        straggler.kill();

        south.startIfDown();

        runUntilLogged(south, "goes on by its witness");
        trade(north, 1);
    }

    @Test
    void aClaimThatTheOnlyPeerKnowsNothingOfHaltsUntilAnOperatorResumes() {
        west.losePower();
        restart(south);
        restartProcess(north);
        runUntilLogged(north, "note: halted: a replica restarted without its witness");

        assertThat(Operator.resume(venue, north, Site.WEST)).isEmpty();
        assertThat(Operator.resume(venue, south, Site.WEST)).isEmpty();

        trade(north, 1);
        restartWith(west, FakeDisk::wipe);
    }

    @Test
    void anEmptiedReplicaAdvisesNoResumeWithoutASiteThatItsPeerHears() {
        network.cut(Site.NORTH.ordinal(), Site.SOUTH.ordinal());
        restartWith(south, FakeDisk::wipe);

        world.runFor(3 * SECOND);

        assertThat(timesLogged("resume --without north")).isZero();
        assertThat(timesLogged("note: doesn't hear north, though west does")).isPositive();
        network.heal();
    }

    @Test
    void norWithoutOneThatHasHadNoTimeToBeHeard() {
        west.losePower();
        world.runFor(SECOND);
        restartKeeperOf(south);
        restartWith(south, FakeDisk::wipe);

        world.runFor(200 * MS);
        assertThat(south.replica().note()).isEqualTo("has yet to hear west");
        world.runFor(SECOND);
        assertThat(south.replica().note()).contains("resume --without west");
        west.startIfDown();
    }

    @Test
    void aPowerCutLeavesNoWitness() {
        isolate(west);

        restart(south);

        assertSouthWaitsBesideWest();
    }

    @Test
    void aFailedSyncLeavesNoWitness() {
        isolate(west);
        south.failDisk(true);
        List<Action> sent = send(north, 1);
        runUntil("South's stop", SECOND, () -> !south.isUp());

        south.startIfDown();

        assertNoAckFor(sent, 2 * SECOND);
        assertThat(south.isIn(Phase.RECOVERING)).isTrue();
    }

    private void assertSouthWaitsBesideWest() {
        network.heal();
        isolate(north);

        assertNoAckFor(send(south, 1), 3 * SECOND);

        assertThat(south.isIn(Phase.RECOVERING)).isTrue();
        assertThat(timesLogged("goes on by its witness")).isZero();
        assertThat(timesLogged("note: halted: a replica restarted without its witness"))
                .isPositive();
    }

    private static void restartProcessWith(SimulatedReplica replica, Consumer<FakeDisk> change) {
        replica.tamperUnderWitness(change);
        replica.startIfDown();
    }
}
