package halyard.journal;

import static halyard.journal.TestJournal.MS;
import static halyard.journal.TestJournal.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.runtime.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
    private final FakeWorld world = new FakeWorld(1);
    private final FakeDisk disk = world.newDisk();
    private final TestJournal own = new TestJournal(world, disk);
    private final TestJournal peer = new TestJournal(world, world.newDisk());

    @Test
    void reopeningFindsEveryBatchAndHowFarTheyWereFinal() {
        own.grow(40_000);
        long last = own.append(4, 100);
        own.sync();
        Anchor end = own.anchorAtEnd();

        own.restart();

        assertThat(own.anchorAtEnd()).isEqualTo(end);
        assertThat(own.journal.knownFinal()).isEqualTo(last);
        assertThat(own.journal.state().promised()).isEqualTo(4);
        own.assertHoldsItsBatches();
    }

    @Test
    void reopeningAtACheckpointKeepsWhatFollowsItInTheSameBlock() {
        own.append(1, 100);
        own.checkpoint = own.anchorAtEnd();
        own.append(1, 100);
        own.sync();

        own.restart();
        own.append(1, 100);
        own.sync();
        own.restart();

        assertThat(own.journal.start()).isEqualTo(100);
        assertThat(own.journal.end()).isEqualTo(300);
        own.assertHoldsItsBatches();
    }

    @Test
    void startRecordsAloneAreNoActions() {
        own.append(1, Batch.HEADER_LENGTH);
        assertThat(own.journal.holdsActions()).isFalse();

        own.append(1, 40);
        assertThat(own.journal.holdsActions()).isTrue();
    }

    @Test
    void batchesThatHaveLeftMemoryAreReadFromDisk() {
        own.grow(3 * SETTINGS.memory());
        JournalReader reader = own.journal.newReader();

        assertThat(reader.find(own.batches.lastKey())).isNotNegative();
        assertThat(reader.find(0)).isEqualTo(JournalReader.PENDING);
        own.assertHoldsItsBatches();
    }

    @Test
    void aDamagedBatchIsUnreadableAndItsNeighbourIsNot() {
        own.append(1, 100);
        own.grow(3 * SETTINGS.memory());
        TestJournal.flipBitAt(disk, 50);
        JournalReader reader = own.journal.newReader();

        assertThat(own.find(reader, 0)).isEqualTo(JournalReader.UNREADABLE);
        assertThat(own.find(reader, 100)).isNotNegative();
    }

    @Test
    void aBatchThatIsAlreadyHereCutsNothing() {
        peer.append(1, 100);
        peer.append(1, 100);
        own.mergeFrom(peer, 0);

        assertThat(own.merge(peer, 0)).isTrue();

        assertThat(own.journal.end()).isEqualTo(200);
        assertThat(own.journal.rewrites()).isZero();
    }

    @Test
    void aBatchOfAnotherHistoryIsRefused() {
        own.append(1, 100);
        peer.append(1, 100);
        peer.append(1, 100);

        assertThat(own.merge(peer, 0)).isFalse();
        assertThat(own.merge(peer, 100)).isFalse();
        own.assertHoldsItsBatches();
    }

    /** The new batch ends a block, so the old tail stays whole on disk, right behind it. */
    @Test
    void aTailThatWasCutCannotReappear() {
        for (int i = 0; i < 7; i++) {
            peer.append(1, 512);
        }
        own.mergeFrom(peer, 0);
        long cutAt = own.append(1, 512);
        own.append(1, 512);
        own.journal.state().setIncomplete(false);
        own.settle();

        peer.append(2, 512);
        own.mergeFrom(peer, cutAt);
        own.sync();
        own.restart();

        assertThat(own.journal.end()).isEqualTo(Disk.BLOCK_SIZE);
        assertThat(own.anchorAtEnd()).isEqualTo(peer.anchorAtEnd());
        assertThat(own.journal.state().isIncomplete()).isFalse();
    }

    @Test
    void aWriteThatWasUnderWayDuringACutDoesNotCountForTheNewBatch() {
        own.loop.setWorkerLatency("sync", 10 * MS, 10 * MS);
        own.append(1, 100);
        world.runFor(MS);
        peer.append(2, 100);

        own.mergeFrom(peer, 0);
        world.runFor(10 * MS);

        assertThat(own.journal.synced()).isZero();
        own.sync();
        own.restart();
        assertThat(own.anchorAtEnd()).isEqualTo(peer.anchorAtEnd());
    }

    @Test
    void segmentsBeforeTheCheckpointAreReusedAndTheirOldBytesAreNotRead() {
        for (int i = 0; i < 400; i++) {
            own.checkpoint = own.anchorAtEnd();
            own.append(1, 512); // So that an old batch starts wherever a new one ends.
            own.journal.learnFinal(own.journal.end());
            own.sync();
        }
        own.restart();

        assertThat(own.journal.end()).isEqualTo(400 * 512);
        assertThat(own.segments()).hasSizeLessThan(8).doesNotContain("segment-000000000000");
        own.assertHoldsItsBatches();
    }

    @Test
    void adoptingACheckpointInsideTheJournalKeepsWhatFollowsIt() {
        peer.append(1, 100);
        Anchor checkpoint = peer.anchorAtEnd();
        peer.append(1, 100);
        own.mergeFrom(peer, 0);

        own.journal.adopt(checkpoint);

        assertThat(own.journal.knownFinal()).isEqualTo(100);
        assertThat(own.anchorAtEnd()).isEqualTo(peer.anchorAtEnd());
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 100_000})
    void adoptingACheckpointOfOtherBatchesGoesOnFromIt(int peerBytes) {
        for (int i = 0; i < 20; i++) {
            own.append(1, 300);
        }
        own.settle();
        peer.grow(peerBytes);
        own.checkpoint = peer.anchorAtEnd();
        peer.grow(20_000);

        own.journal.adopt(own.checkpoint);
        own.mergeFrom(peer, own.checkpoint.offset());
        own.sync();
        own.restart();

        assertThat(own.anchorAtEnd()).isEqualTo(peer.anchorAtEnd());
        own.assertHoldsItsBatches();
    }

    @Test
    void adoptingDuringASlowWriteLeavesThatWritesFileOpen() {
        own.grow(20 * SETTINGS.segment());
        own.settle();
        peer.grow(40 * SETTINGS.segment());
        own.loop.setWorkerLatency("sync", 2000 * MS, 2000 * MS);
        own.append(1, 100);
        world.runFor(MS);

        own.checkpoint = peer.anchorAtEnd();
        own.journal.adopt(own.checkpoint);
        world.runFor(5000 * MS);

        assertThat(own.loop.isAlive()).isTrue();
        assertThat(own.segments()).hasSizeLessThan(12);
    }
}
