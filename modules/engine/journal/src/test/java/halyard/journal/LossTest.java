package halyard.journal;

import static halyard.journal.TestJournal.IDENTITY;
import static halyard.journal.TestJournal.MS;
import static halyard.journal.TestJournal.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that may lack what it once synced says so, and takes no other journal for its own. */
final class LossTest {
    private static final String FIRST_SEGMENT = Segments.nameOf(0);
    private static final ReplicaIdentity NEIGHBOUR = new ReplicaIdentity(7, 2, 0, 0);

    private final FakeWorld world = new FakeWorld(5);
    private final FakeDisk disk = world.newDisk();
    private final TestJournal own = new TestJournal(world, disk);

    @BeforeEach
    void recover() {
        own.journal.state().setIncomplete(false);
        own.settle();
        appendAndSync();
        own.settle();
    }

    @Test
    void damageThatALaterWriteOfTheLogFollowsIsNoTornTail() {
        long damaged = appendAndSync();
        appendAndSync();
        own.loop.kill();
        own.damageEverywhere(disk, damaged);

        assertThat(new StoredJournal(disk, disk, IDENTITY).syncedAtLeast()).isGreaterThan(damaged);
        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void norIsDamageInWritesThatPassedTheLogBy() {
        long damaged = own.journal.end();
        for (int write = 0; write < 2; write++) {
            for (int i = 0; i < 4; i++) {
                own.append(1, 500);
            }
            own.sync();
        }
        own.loop.kill();
        own.damageEverywhere(disk, damaged);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void norIsDamageInALastWriteThatAPauseFollowed() {
        long damaged = appendAndSync();
        world.runFor(150 * MS);
        own.loop.kill();
        own.damageEverywhere(disk, damaged);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void norIsDamageInALastWriteThatTheWitnessNames() {
        own.journal.witness().vouchFor(77);
        long damaged = appendAndSync();
        own.loop.kill();
        own.damageEverywhere(disk, damaged);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void aCommitLogWithNoTraceOfTheJournalIsLost() {
        appendAndSync();
        own.loop.kill();
        disk.erase(CommitLog.NAME);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void aCopyOfTheFilesIsIncompleteAtEveryStart() {
        own.loop.kill();
        disk.restoreFiles(disk.copy());

        assertThat(isIncompleteAtAStart()).isTrue();
        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void soIsAnOldCopyThatIsWrittenOverTheFiles() {
        FakeDisk old = disk.copy();
        appendAndSync();
        world.runFor(2100 * MS);
        own.loop.kill();
        old.list().forEach(name -> overwrite(name, old));

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void anOperatorCanVouchForACopyOnce() {
        own.loop.kill();
        disk.restoreFiles(disk.copy());
        assertThat(isIncompleteAtAStart()).isTrue();

        disk.open(Stamp.MOVED).close();
        assertThat(isIncompleteAtAStart()).isFalse();
        assertThat(isIncompleteAtAStart()).isFalse();

        own.loop.kill();
        disk.restoreFiles(disk.copy());
        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void aWordThatIsLeftInARunningFolderVouchesForNoLaterCopy() {
        disk.open(Stamp.MOVED).close();
        world.runFor(1100 * MS);
        FakeDisk old = disk.copy();
        appendAndSync();

        own.loop.kill();
        disk.restoreFiles(old);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void anotherShardsFirstSegmentIsNotReadEvenWithoutAState() {
        own.loop.kill();
        overwrite(FIRST_SEGMENT, journalOf(NEIGHBOUR));
        disk.delete(StateFile.NAME);

        own.restart();

        assertThat(own.journal.end()).isZero();
    }

    @Test
    void segmentsOfAnotherHistoryOfTheShardAreSetAside() {
        own.loop.kill();
        overwrite(FIRST_SEGMENT, journalOf(IDENTITY));
        disk.erase(CommitLog.NAME);

        own.restart();
        own.restart();

        assertThat(own.journal.end()).isZero();
        assertThat(disk.list()).contains("foreign-" + FIRST_SEGMENT);
    }

    @Test
    void aFolderThatBeginsEmptyBesideAUsedLogIsNotNew() {
        own.loop.kill();

        assertThat(prepare(disk, Map.of()).replacesLostFolder()).isTrue();
    }

    @Test
    void norIsOneBesideAUsedShard() {
        own.journal.state().promise(3);
        own.sync();

        assertThat(prepare(world.newDisk(), Map.of(IDENTITY, disk.copy())).replacesLostFolder())
                .isTrue();
    }

    @Test
    void butOneAfterAnInterruptedFirstStartIs() {
        FakeDisk node = world.newDisk();
        new TestJournal(world, node).settle();
        FakeDisk stopped = node.copy();

        assertThat(prepare(stopped, Map.of(IDENTITY, stopped)).replacesLostFolder())
                .isFalse();
    }

    @Test
    void aFolderThatStartsWereMadeWithoutFindsItsLastBatchWhenItIsBack() {
        assertWholeWhenBackAfter(1);
    }

    @Test
    void itIsWholeThoughTheWholeLogHasBeenReused() {
        assertWholeWhenBackAfter(200);
    }

    @Test
    void butNotOnceItsStandInHasRecovered() {
        stopWithTheLastBatchOnlyInTheLog();
        TestJournal standIn = startOn(world.newDisk());
        standIn.journal.state().setIncomplete(false);
        writeAndStop(standIn, 200);
        writeAndStop(startOn(world.newDisk()), 1);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void norIfTheLogWasCutShortBeforeItWasKept() {
        stopWithTheLastBatchOnlyInTheLog();
        try (DiskFile log = disk.open(CommitLog.NAME)) {
            log.truncate(log.size() / 2);
        }
        writeAndStop(startOn(world.newDisk()), 200);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200})
    void itFindsItsLastBatchAfterAStartOnAnOlderCopy(int othersWrites) {
        FakeDisk older = disk.copy();
        older.restoreFiles(disk);
        Anchor end = stopWithTheLastBatchOnlyInTheLog();
        writeAndStop(startOn(older), othersWrites);

        assertWholeUpTo(end);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andAfterAStartOnAFolderThatStoodInBefore(boolean hadRecovered) {
        own.loop.kill();
        TestJournal standIn = startOn(disk.folder("under the mount"));
        standIn.journal.state().setIncomplete(!hadRecovered);
        writeAndStop(standIn, 0);
        own.restart();
        Anchor end = stopWithTheLastBatchOnlyInTheLog();
        writeAndStop(startOn(disk.folder("under the mount")), 1);

        assertWholeUpTo(end);
    }

    @Test
    void alsoIfThatOneRanOnUntilTheLogWasReused() {
        own.loop.kill();
        TestJournal former = startOn(disk.folder("under the mount"));
        former.journal.state().setIncomplete(false);
        writeAndStop(former, 0);
        own.restart();
        Anchor end = stopWithTheLastBatchOnlyInTheLog();
        writeAndStop(startOn(disk.folder("under the mount")), 200);

        assertWholeUpTo(end);
    }

    @Test
    void butNotOnceAFolderThatPassedForWholeHasRecovered() {
        stopWithTheLastBatchOnlyInTheLog();
        TestJournal moved = startOn(movedCopy());
        moved.settle();
        moved.journal.state().setIncomplete(false);
        assertThat(moved.journal.state().isDurable())
                .as("may confirm before it has ended the other's claim")
                .isFalse();
        writeAndStop(moved, 200);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void norOnceItHasStartedWithAWitness() {
        stopWithTheLastBatchOnlyInTheLog();
        TestJournal moved = startOn(movedCopy());
        moved.journal.witness().vouchFor(77);
        moved.restart();
        writeAndStop(moved, 200);

        assertThat(isIncompleteAtAStart()).isTrue();
    }

    @Test
    void untilThenAKeptLogVouchesForEitherFolder() {
        Anchor end = stopWithTheLastBatchOnlyInTheLog();
        TestJournal moved = startOn(movedCopy());
        writeAndStop(moved, 50);
        writeAndStop(startOn(disk.folder("empty")), 200);
        moved.restart();

        assertThat(moved.journal.state().isIncomplete()).isFalse();
        moved.loop.kill();
        assertWholeUpTo(end);
    }

    @Test
    void aStandInThatStartsAgainAndAgainKeepsOneLog() {
        own.loop.kill();
        for (int start = 0; start < 3; start++) {
            writeAndStop(startOn(disk.folder("empty")), 1);
        }

        assertThat(KeptLogs.namesOn(disk)).hasSize(1);
    }

    private void assertWholeWhenBackAfter(int othersWrites) {
        Anchor end = stopWithTheLastBatchOnlyInTheLog();
        for (String name : List.of("empty", "emptied again")) {
            writeAndStop(startOn(disk.folder(name)), othersWrites);
        }

        assertWholeUpTo(end);
    }

    private void assertWholeUpTo(Anchor end) {
        assertThat(isIncompleteAtAStart()).isFalse();
        assertThat(own.anchorAtEnd()).isEqualTo(end);
    }

    private Anchor stopWithTheLastBatchOnlyInTheLog() {
        for (int write = 0; write < 4; write++) {
            appendAndSync();
        }
        // The ring has wrapped once its first block changes, so the newest batch is the first to be overwritten.
        own.settle();
        for (ByteBuffer first = firstBlockOfLog(); first.equals(firstBlockOfLog()); ) {
            appendAndSync();
            own.journal.learnFinal(own.journal.end());
        }
        Anchor end = own.anchorAtEnd();
        assertThat(own.journal.filed()).isLessThan(end.offset());
        own.loop.kill();
        return end;
    }

    private FakeDisk movedCopy() {
        FakeDisk copy = disk.copy();
        copy.restoreFiles(disk);
        copy.open(Stamp.MOVED).close();
        return copy;
    }

    private TestJournal startOn(Disk folder) {
        NodeFolder.prepare(disk, Map.of(IDENTITY, folder), SETTINGS, () -> false);
        return new TestJournal(world, folder, () -> new CommitLog(disk, SETTINGS, 1));
    }

    private static void writeAndStop(TestJournal standIn, int writes) {
        standIn.settle();
        for (int write = 0; write < writes; write++) {
            standIn.append(1, 100);
            standIn.sync();
            standIn.journal.learnFinal(standIn.journal.end());
        }
        standIn.loop.kill();
    }

    private ByteBuffer firstBlockOfLog() {
        return ByteBuffer.wrap(TestJournal.read(disk, CommitLog.NAME), 0, Disk.BLOCK_SIZE);
    }

    private static StateFile prepare(Disk node, Map<ReplicaIdentity, Disk> others) {
        var journals = new HashMap<>(others);
        journals.put(NEIGHBOUR, node.folder("neighbour"));
        NodeFolder.prepare(node, journals, SETTINGS, () -> false);
        return new StateFile(node.folder("neighbour"), NEIGHBOUR, SETTINGS.segment());
    }

    private FakeDisk journalOf(ReplicaIdentity identity) {
        FakeDisk other = world.newDisk();
        var journal = new TestJournal(world, other, () -> new CommitLog(other, SETTINGS, 1), identity);
        journal.grow(2000);
        journal.settle();
        return other;
    }

    private void overwrite(String name, Disk source) {
        try (DiskFile file = disk.open(name)) {
            file.write(0, ByteBuffer.wrap(TestJournal.read(source, name)));
        }
    }

    private long appendAndSync() {
        long offset = own.append(1, 100);
        own.sync();
        return offset;
    }

    private boolean isIncompleteAtAStart() {
        own.restart();
        return own.journal.state().isIncomplete();
    }
}
