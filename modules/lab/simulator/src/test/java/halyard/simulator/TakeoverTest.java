package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.KnownBug;
import halyard.journal.Batch;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Era;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.runtime.DiskFile;
import halyard.shardprotocol.sbe.Phase;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What keeps a takeover from losing or doubling an order. */
final class TakeoverTest extends Scenario {
    @Test
    void anEraThatHasUsedUpItsEpochsEndsWithoutALoss() {
        Action order = order();
        long position = ack(west, order).position();
        journal(south).state().promise(Era.firstEpochAfter(0) - 1);

        runUntil("the next era", 2 * SECOND, () -> Era.of(west.replica().epoch()) == 1);
        world.runFor(SECOND);

        assertThat(ack(venue.newClient(Site.WEST, 9, Cursors.NONE), order).position())
                .isEqualTo(position);
    }

    @Test
    @KnownBug("epochs-run-into-next-era")
    void anElectionBeginsNoEra() {
        journal(south).state().promise(Era.firstEpochAfter(0) - 1);
        world.runFor(3 * SECOND);

        assertThat(Era.of(west.replica().epoch())).isZero();
    }

    private static final String SEGMENT = "segment-000000000000";

    @Test
    void aPromiseFencesOutTheOldPrimarysLateEntries() {
        block(north, south);
        block(north, west);
        block(south, north);
        List<Action> late = send(north, 3);
        runUntilLogged(west, "promises epoch 4");
        block(west, north);
        block(south, west);
        long promisedEnd = journal(west).end();

        network.unblock(Site.NORTH.ordinal(), Site.WEST.ordinal());

        assertNoAckFor(late, 200 * MS);
        assertThat(journal(west).end()).isEqualTo(promisedEnd);
    }

    @Test
    void aLaterEpochBeatsALongerJournal() {
        strandOrdersInNorth(20);
        slowSyncs(south, 100 * MS);
        runUntil("South's takeover", SECOND, () -> south.isIn(Phase.PRIMARY));
        world.runFor(MS);
        Action order = send(south, 1).get(0);
        world.runFor(45 * MS);
        block(south, west); // West has the order, and never learns that it is final.
        assertThat(ack(south, order).epoch()).isEqualTo(4);
        assertThat(journal(north).end()).isGreaterThan(journal(west).end());

        venue.losePower(Site.SOUTH);
        join(north, west);

        assertThat(trade(west, 1).epoch()).isGreaterThan(4);
        assertThat(ack(west, order).epoch()).isEqualTo(4);
    }

    @Test
    void anInheritedEntryIsNotFinalBeforeTheStartRecord() {
        spoilSouthsProposal();
        List<Action> stranded = strandOrdersInNorth(90);
        long position = north.replica().position();
        runUntilLogged(south, "leads epoch 7");
        isolate(south); // Its start record is on no other disk, and would beat North's orders.
        north.loop().setSendWindow(1024);
        join(north, west);

        runUntilLogged(north, "leads epoch");
        long startRecordEnd = journal(north).end();
        long shared = journal(west).end();
        runUntil("part of the tail on West's disk", SECOND, () -> journal(west).synced() > shared);
        assertThat(journal(west).end()).isLessThan(startRecordEnd);
        slowSyncs(west, 100 * MS);
        runUntil(
                "the start record's finality", 2 * SECOND, () -> north.replica().position() > position);

        assertThat(journal(west).synced()).isGreaterThanOrEqualTo(startRecordEnd);
        assertThat(ack(north, stranded.get(0)).epoch()).isEqualTo(3);
    }

    @Test
    void aCandidateSyncsItsOwnPromiseBeforeItAsks() {
        slowSyncs(south, 200 * MS);
        venue.losePower(Site.NORTH);
        runUntilLogged(south, "asks for epoch");
        long decidedNs = world.nowNs();

        runUntilLogged(west, "promises epoch");

        assertThat(world.nowNs() - decidedNs).isGreaterThan(200 * MS);
    }

    @Test
    void aVoterSyncsAllThatItTookBeforeItsPromiseCounts() {
        slowSyncs(west, 200 * MS);
        trade(north, 3);
        spoilSouthsProposal();
        venue.losePower(Site.NORTH);

        runUntilLogged(south, "fetches the better journal");

        assertThat(journal(west).isDurable()).isTrue();
    }

    @Test
    void aPromiseToACandidateThatForgotItsRequestElectsNobody() {
        isolate(north);
        runUntilLogged(west, "promises epoch 4");
        block(west, south);
        restartWith(south, FakeDisk::wipe);
        world.runFor(200 * MS);

        healAndSettle();

        assertThat(timesLogged("leads epoch 4")).isZero();
        assertThat(trade(south, 1).epoch()).isGreaterThan(4);
    }

    @Test
    void aCandidateThatCannotReachThePromisedEndGivesUpAndKeepsWhatItHad() {
        slowSyncs(north, SECOND);
        send(north, 2);
        world.runFor(5 * MS);
        long ownEnd = journal(south).end();
        spoilSouthsProposal();
        venue.losePower(Site.NORTH);
        runUntilLogged(south, "fetches the better journal");
        block(west, south);

        runUntilLogged(south, "the better journal did not arrive");

        assertThat(journal(south).end()).isGreaterThanOrEqualTo(ownEnd);
        assertThat(timesLogged("leads epoch 7")).isZero();
    }

    @Test
    void aBackupKeepsTheTailThatItSharesWithANewPrimaryWhileItCompares() {
        slowSyncs(north, SECOND);
        for (int i = 0; i < 30; i++) {
            send(north, 3);
            world.runFor(MS / 2);
        }
        world.runFor(45 * MS);
        venue.losePower(Site.NORTH);
        south.loop().setSendWindow(1024); // The tail then comes in parts, and a cut would last.
        long shared = journal(west).end();
        assertThat(shared - journal(west).knownFinal()).isGreaterThan(2048);

        runUntil("the tail's finality in West", 2 * SECOND, () -> {
            assertThat(journal(west).end()).isGreaterThanOrEqualTo(shared);
            return journal(west).knownFinal() > shared;
        });
    }

    @Test
    void aNewPrimaryKnowsTheIdsThatAreNotYetFinal() {
        slowSyncs(north, SECOND);
        block(north, west);
        Action order = send(north, 1).get(0);
        world.runFor(5 * MS);
        venue.losePower(Site.NORTH);
        runUntil("South's takeover", SECOND, () -> south.isIn(Phase.PRIMARY));
        world.runFor(MS);
        assertThat(journal(south).knownFinal()).isLessThan(journal(south).end());

        assertThat(ack(south, order).epoch()).isEqualTo(3);
    }

    @Test
    void aDeposedPrimaryNeverMatchesTheTailThatOnlyItSynced() {
        List<Action> stranded = strandOrdersInNorth(20);
        trade(south, 2);

        healAndSettle();

        assertThat(ack(north, stranded.get(0)).epoch()).isEqualTo(4);
        assertThat(venue.tally.of(Milestone.JOURNAL_CUT)).isEqualTo(1);
    }

    @Test
    void aTailThatWasCutDoesNotComeBackAfterACrash() {
        isolate(north);
        var northsEnds = new TreeSet<Long>();
        for (int i = 0; i < 8; i++) {
            send(north, 1);
            world.runFor(2 * MS);
            northsEnds.add(journal(north).end());
        }
        runUntil("South's takeover", SECOND, () -> south.isIn(Phase.PRIMARY));
        FakeDisk beforeTheCut = north.disk.copy();
        world.runFor(100 * MS);
        long end = extendSouthsJournalToOneOf(northsEnds.headSet(northsEnds.last()));
        join(north, south);
        runUntil(
                "the cut",
                SECOND,
                () -> journal(north).end() == end && journal(north).isDurable());

        restartWith(north, disk -> {
            try (DiskFile old = beforeTheCut.folder("journal").open(SEGMENT);
                    DiskFile torn = disk.folder("journal").open(SEGMENT)) {
                var tail = ByteBuffer.allocate(512);
                old.read(end, tail);
                assertThat(new Batch(512).isIntact(new UnsafeBuffer(tail.array()), 0, 512, end))
                        .isTrue();
                torn.write(end, tail.flip());
            }
        });

        assertThat(journal(north).end()).isEqualTo(end);
    }

    /** By orders whose IDs are as long as that takes. */
    private long extendSouthsJournalToOneOf(Set<Long> ends) {
        long before = endAfterAnOrderInSouth("z"); // A connection's first order is longer.
        long lengthWithoutId = endAfterAnOrderInSouth("a") - before - 1;
        for (char letter = 'b'; !ends.contains(journal(south).end()); letter++) {
            long endWithoutId = journal(south).end() + lengthWithoutId;
            long gap =
                    ends.stream().filter(end -> end > endWithoutId).findFirst().orElseThrow() - endWithoutId;
            endAfterAnOrderInSouth(String.valueOf(letter).repeat(gap > ClientId.MAX_TEXT_LENGTH ? 1 : (int) gap));
        }
        return journal(south).end();
    }

    private long endAfterAnOrderInSouth(String id) {
        Action order = order();
        order.clientId.setText(id);
        clientAt(south).submit(order, false);
        world.runFor(100 * MS);
        return journal(south).end();
    }

    @Test
    void finalEntriesFromABackupReplaceAnOldTailAndRaiseThePromise() {
        strandOrdersInNorth(20);
        long position = trade(south, 3).position();

        join(north, west);
        runUntil("North's catch-up", 2 * SECOND, () -> north.replica().position() >= position);

        assertThat(journal(north).state().promised()).isEqualTo(4);
    }

    @Test
    void aReplicaThatRestartsAheadOfTheOthersMatchesOnlyWhatIsFinal() {
        long position = north.replica().position();
        strandOrdersInNorth(20);

        restart(north);
        world.runFor(SECOND);

        assertThat(north.replica().position()).isLessThanOrEqualTo(position);
    }

    @Test
    void threeQuickTakeoversThatInterruptEachOtherLoseNothing() {
        SimulatedReplica leader = north;
        for (int round = 0; round < 3; round++) {
            SimulatedReplica next = leader == north ? south : north;
            network.heal();
            isolate(leader);
            send(leader, 5);
            runUntilLogged(next, "leads epoch");
            send(next, 5);
            world.runFor(40 * MS);
            leader = next;
        }

        healAndSettle();

        assertThat(venue.tally.of(Milestone.TAKEOVER)).isGreaterThanOrEqualTo(4);
    }

    @Test
    void aStandbyWhoseMatcherLagsSkipsNothingWhenItTakesOver() {
        south.loop().pause();
        long position = trade(north, 4).position();
        south.loop().setSlowness(1000);
        south.loop().resume();
        venue.losePower(Site.NORTH);

        assertThat(trade(south, 1).position()).isEqualTo(position + 2);
    }

    @Test
    void anyKindOfOutcomeIsRepeatedThroughAnotherGatewayAfterATakeover() {
        Action cancelled = order();
        cancelled.price = cancelled.side == Side.BUY ? 1 : 1000;
        Action cancel = order();
        cancel.kind = ActionKind.CANCEL;
        cancel.account = cancelled.account;
        cancel.refId.set(cancelled.clientId);
        Action unfilled = order();
        unfilled.timeInForce = TimeInForce.FOK;
        unfilled.quantity = 1000;
        List<Action> actions = List.of(cancelled, cancel, unfilled, order(), order(), order());
        var first = actions.stream().map(action -> ack(north, action)).toList();

        venue.losePower(Site.NORTH);

        assertThat(actions.stream().map(action -> ack(west, action)).toList())
                .allMatch(SimulatedClient.Answer::repeat)
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("timeNs", "repeat")
                .isEqualTo(first);
    }

    /** Cuts North off, but lets one more order reach West just as South proposes. South must then ask for epoch 7. */
    private void spoilSouthsProposal() {
        isolate(north);
        send(north, 1);
        world.runFor(90 * MS);
        network.unblock(Site.NORTH.ordinal(), Site.WEST.ordinal());
        world.runFor(40 * MS);
        block(north, west);
        assertThat(journal(west).end()).isGreaterThan(journal(south).tip().offset());
    }
}
