package halyard.journal;

import static halyard.journal.TestJournal.IDENTITY;
import static halyard.journal.TestJournal.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.runtime.DiskFile;
import halyard.runtime.Duty;
import halyard.runtime.FileDisk;
import halyard.runtime.MachineMemory;
import halyard.runtime.NettyLoop;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class RealDiskTest {
    @Test
    void reopensAtACheckpointAfterSegmentsWereReused(@TempDir Path folder) {
        var own = new TestJournal(new FakeWorld(1), new FileDisk(folder));
        own.grow(40_000);
        own.checkpoint = own.anchorAtEnd();
        own.grow(40_000);
        own.sync();
        Anchor end = own.anchorAtEnd();

        own.restart();

        assertThat(own.anchorAtEnd()).isEqualTo(end);
        assertThat(own.segments()).doesNotContain("segment-000000000000");
        own.assertHoldsItsBatches();
    }

    @Test
    void aSegmentCutShortInsideABlockIsDamageAndIsWrittenAgain(@TempDir Path folder) {
        var disk = new FileDisk(folder);
        var own = new TestJournal(new FakeWorld(1), disk);
        own.journal.state().setIncomplete(false);
        own.grow(12_000);
        own.settle();
        try (DiskFile first = disk.open(own.segments().get(0))) {
            first.truncate(5001);
        }

        own.restart();
        assertThat(own.journal.end()).isBetween(5001L - SETTINGS.maxBatch(), 5001L);
        assertThat(own.journal.state().isIncomplete()).isTrue();

        own.grow(30_000);
        own.assertHoldsItsBatches();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aStartOnAnotherFolderEndsTheWitnessOfTheOneThatItsReplicaLeft(@TempDir Path root) {
        long venue = new SplittableRandom().nextLong(); // The machine's memory is shared with other runs.
        var north = new ReplicaIdentity(venue, 1, 0, 0);
        var south = new ReplicaIdentity(venue, 1, 0, 1);
        witnessIn(root.resolve("original"), north).vouchFor(7);
        witnessIn(root.resolve("neighbour"), south).vouchFor(8);
        assertThat(witnessIn(root.resolve("original"), north).life()).isEqualTo(7);

        witnessIn(root.resolve("larger"), north).vouchFor(9);

        assertThat(witnessIn(root.resolve("larger"), north).life()).isEqualTo(9);
        assertThat(witnessIn(root.resolve("neighbour"), south).life()).isEqualTo(8);
        assertThat(witnessIn(root.resolve("original"), north).life()).isEqualTo(Witness.NO_LIFE);
        MachineMemory.OF_THIS_MACHINE.forget(root);
    }

    private static Witness witnessIn(Path folder, ReplicaIdentity owner) {
        return new Witness(new FakeWorld(1).newLoop("journal", 0), new FileDisk(folder), owner);
    }

    @Test
    void aReaderBehindMemorySeesEveryBatchWhileRealThreadsWriteAndReuseFiles(@TempDir Path folder) throws Exception {
        var done = new CompletableFuture<Long>();
        try (var loop = new NettyLoop("journal", 0, done::completeExceptionally)) {
            var disk = new FileDisk(folder);
            var log = new CommitLog(disk, SETTINGS, 1);
            loop.start(self -> new Chase(new Journal(self, disk, log, SETTINGS, IDENTITY, Anchor.ORIGIN), done));

            assertThat(done.get(120, TimeUnit.SECONDS)).isEqualTo(Chase.GOAL);
        }
    }

    /** Appends batches that hold their own offset, and reads them back from just behind the memory. */
    private static final class Chase implements Duty {
        static final int LENGTH = 500;
        static final long GOAL = 1000L * LENGTH;

        private final Journal journal;
        private final JournalReader reader;
        private final CompletableFuture<Long> done;
        private final UnsafeBuffer batch = new UnsafeBuffer(new byte[LENGTH]);
        private long read;

        Chase(Journal journal, CompletableFuture<Long> done) {
            this.journal = journal;
            this.done = done;
            reader = journal.newReader();
        }

        @Override
        public long work(long nowNs) {
            while (journal.end() + LENGTH <= journal.appendLimit()) {
                batch.putLong(LENGTH - Long.BYTES, journal.end());
                journal.stampAndAppend(batch, LENGTH, 1, 0);
                journal.learnFinal(journal.end());
            }
            journal.sync();
            while (read < Math.min(GOAL, journal.end() - SETTINGS.memory())) {
                int index = reader.find(read);
                if (index == JournalReader.PENDING) {
                    break;
                }
                assertThat(index).isNotNegative();
                assertThat(reader.buffer().getLong(index + LENGTH - Long.BYTES)).isEqualTo(read);
                read += LENGTH;
            }
            if (read == GOAL) {
                done.complete(read);
            }
            return journal.work(nowNs, read);
        }
    }
}
