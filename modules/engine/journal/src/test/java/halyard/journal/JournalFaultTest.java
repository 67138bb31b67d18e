package halyard.journal;

import static halyard.journal.TestJournal.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class JournalFaultTest {
    private final FakeWorld world = new FakeWorld(1);
    private final FakeDisk disk = world.newDisk();
    private final TestJournal own = new TestJournal(world, disk);

    static LongStream seeds() {
        return LongStream.range(0, 50);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPowerCutAtAnyStepLosesNothingSyncedAndIsNotTakenForDamage(long seed) {
        var seeded = new FakeWorld(seed);
        FakeDisk cut = seeded.newDisk();
        var replica = new TestJournal(seeded, cut);
        replica.journal.state().setIncomplete(false);
        replica.sync();
        for (int round = 0; round < 10; round++) {
            cut.armPowerCut(seeded.random().nextInt(60), () -> {});
            while (replica.loop.isAlive()) {
                if (seeded.random().nextInt(4) == 0) {
                    replica.checkpoint = replica.anchorAtEnd();
                }
                replica.grow(3000);
                seeded.runFor(seeded.random().nextInt(5) == 0 ? 1000 * MS : 0);
            }
            long synced = replica.journal.synced();

            replica.restart();

            assertThat(replica.journal.end()).isGreaterThanOrEqualTo(synced);
            assertThat(replica.journal.state().isIncomplete()).isFalse();
            replica.assertHoldsItsBatches();
        }
    }

    @Test
    void damageInTheMiddleMarksTheFolderIncompleteUntilItIsRepaired() {
        own.journal.state().setIncomplete(false);
        own.grow(10_000);
        long damaged = own.append(1, 100);
        own.grow(10_000);
        own.settle();
        TestJournal.flipBitAt(disk, damaged + 50);

        own.restart();
        own.settle();
        own.restart();

        assertThat(own.journal.end()).isEqualTo(damaged);
        assertThat(own.journal.state().isIncomplete()).isTrue();
        assertThat(world.logs().toString()).contains("damaged at byte " + damaged);
        own.assertHoldsItsBatches();
    }

    @Test
    void damageThatTheLogCoversDoesNotOverfillMemoryAtAStart() {
        own.journal.state().setIncomplete(false);
        own.settle();
        long damaged = own.append(1, 100);
        own.settle();
        // Too much at a time for the log, which so keeps the first batch.
        while (own.journal.end() < 2L * TestJournal.SETTINGS.memory()) {
            for (int i = 0; i < 4; i++) {
                own.append(1, 500);
            }
            own.journal.learnFinal(own.journal.end());
            own.sync();
        }
        own.settle();
        TestJournal.flipBitAt(disk, damaged + 99);

        own.restart();

        assertThat(own.journal.end()).isGreaterThan(damaged);
        assertThat(own.journal.state().isIncomplete()).isTrue();
        own.grow(30_000);
        own.assertHoldsItsBatches();
    }

    @Test
    void aMissingSegmentIsDamage() {
        own.journal.state().setIncomplete(false);
        own.grow(30_000);
        own.settle();
        own.loop.kill();
        disk.delete(own.segments().get(1));

        own.restart();

        assertThat(own.journal.end()).isLessThanOrEqualTo(TestJournal.SETTINGS.segment());
        assertThat(own.journal.state().isIncomplete()).isTrue();
        own.grow(30_000);
        own.assertHoldsItsBatches();
    }

    @Test
    void aBadLastWriteThatNothingVouchesForIsATornTail() {
        own.journal.state().setIncomplete(false);
        own.grow(10_000);
        own.settle();
        long torn = own.append(1, 100);
        own.sync();
        own.damageEverywhere(disk, torn);

        own.restart();

        assertThat(own.journal.end()).isEqualTo(torn);
        assertThat(own.journal.state().isIncomplete()).isFalse();
    }

    @Test
    void aFailedSyncStopsTheLoopAndIsNeverCounted() {
        own.settle();
        List<Throwable> failures = new ArrayList<>();
        own.loop.onFailure(failures::add);
        disk.failNextSync();

        own.append(1, 100);
        world.runFor(100 * MS);

        assertThat(failures).singleElement().isInstanceOf(UncheckedIOException.class);
        assertThat(own.journal.synced()).isZero();
    }

    @Test
    void whatARestartFindsInThePageCacheIsDurableFromThenOn() {
        for (int round = 1; round <= 20; round++) {
            own.settle();
            own.loop.onFailure(expected -> {});
            disk.failNextSync();
            if (round % 2 == 0) {
                own.journal.state().promise(round);
            } else {
                own.append(0, 100);
            }
            own.sync();
            own.restart();
            long end = own.journal.end();
            int promised = own.journal.state().promised();
            assertThat(own.journal.isDurable()).isTrue();

            own.loop.killSilently();
            disk.losePower();
            own.restart();

            assertThat(own.journal.end()).isEqualTo(end);
            assertThat(own.journal.state().promised()).isEqualTo(promised);
        }
    }
}
