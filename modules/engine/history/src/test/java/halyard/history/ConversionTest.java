package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The indexes here were written by 0.2.0, for the log that {@link #upgrade} makes. They have thin runs and others. Those
 * with the public seed are hashed as in a folder of format 3 or 4.
 */
class ConversionTest {
    private Replica replica = new Replica(1, HistorySettings.tiny().keepingRecent(64 << 10));
    private final List<String> formerRuns = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"secret-seed", "public-seed", "both-seeds"})
    void formerRunsServeAndTradingGoesOnUntilTheyAreConverted(String index) throws IOException {
        upgrade(index);
        replica.loop.setWorkerLatency("conversion", 3600 * SECOND, 3600 * SECOND);

        replica.await(replica.history::hasWholeIndex);
        replica.checkAll();
        replica.trade(2000);
        replica.checkAll();
        assertThat(replica.files(Run.PREFIX)).containsAll(formerRuns);

        replica.restart();
        replica.loop.setWorkerLatency("conversion", SECOND / 10, SECOND / 10);
        replica.await(replica.history::hasWholeIndex);
        for (int i = 0; i < 100; i++) {
            replica.trade(10);
            replica.checkSome(10);
            replica.world.runFor(SECOND / 5);
            assertThat(replica.history.hasWholeIndex()).isTrue();
        }
        assertThatItIsConverted();
        replica.checkAll();
        replica.restart();
        replica.catchUp();
        replica.checkAll();
    }

    /** The tiny filter is so full that it rules next to nothing out, and it never grows. */
    @ParameterizedTest
    @ValueSource(strings = {"secret-seed", "public-seed", "both-seeds"})
    void aFilterThatGrowsAfterTheConversionKeepsTheFormerIds(String index) throws IOException {
        var roomy = new HistorySettings(
                16 << 10, 8 << 10, 2 << 10, 256, 256, 256 << 10, 4 << 10, 3, 256, IdHasher.BITS, SECOND, 64 << 10);
        replica = new Replica(1, roomy.keepingRecent(64 << 10));
        upgrade(index);
        replica.loop.setWorkerLatency("conversion", SECOND / 10, SECOND / 10);
        replica.world.runFor(60 * SECOND);
        assertThat(replica.disk.list()).doesNotContainAnyElementsOf(formerRuns);

        for (int i = 0; i < 3; i++) {
            replica.trade(500);
            replica.world.runFor(SECOND);
            replica.checkAll();
        }
    }

    @Test
    void anArchiveThatIsAwayHoldsUpOnlyTheConversion() throws IOException {
        upgrade("both-seeds");
        replica.repairs = false;
        FakeDisk.setAway(Archive.of(replica.disk), true);

        replica.trade(3000);
        assertThat(replica.history.hasWholeIndex()).isTrue();
        assertThat(replica.files(Run.PREFIX)).containsAll(formerRuns);

        FakeDisk.setAway(Archive.of(replica.disk), false);
        assertThatItIsConverted();
        replica.checkAll();
    }

    @Test
    void theConversionWaitsForTheMergesThatShrinkItsRuns() throws IOException {
        upgrade("secret-seed");
        replica.loop.setWorkerLatency("merge", 20 * SECOND, 20 * SECOND);
        replica.loop.setWorkerLatency("levels", 20 * SECOND, 20 * SECOND);

        replica.world.runFor(10 * SECOND);
        assertThat(replica.files(Run.PREFIX))
                .filteredOn(name -> !formerRuns.contains(name))
                .hasSizeLessThan(8);

        replica.loop.setWorkerLatency(SECOND / 1000, SECOND / 1000);
        assertThatItIsConverted();
    }

    @Test
    void aPowerCutAtAnyWriteChangesNoAnswer() throws IOException {
        upgrade("both-seeds");

        int cuts = replica.cutPowerAtEachWrite(() -> {
            replica.checkSome(10);
            replica.await(() -> formerRuns.stream().noneMatch(replica.disk.list()::contains));
            replica.checkSome(10);
        });

        assertThat(cuts).isGreaterThan(200);
        assertThatItIsConverted();
        replica.checkAll();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aFormerRunThatIsLostIsRebuilt(int number) throws IOException {
        upgrade("both-seeds");
        replica.loop.kill();
        replica.disk.delete(formerRuns.get(number));
        replica.disk.flipRandomBit(formerRuns.get((number + 2) % formerRuns.size())::equals);
        replica.restart();
        replica.loop.setWorkerLatency("conversion", SECOND / 10, SECOND / 10);

        replica.checkAll();
        assertThatItIsConverted();
        replica.checkAll();
    }

    private void upgrade(String index) throws IOException {
        replica.trade(1000);
        replica.market.sweep(1000);
        replica.trade(1000);
        replica.sync();
        replica.world.runFor(60 * SECOND);
        replica.loop.kill();
        replica.disk.list().stream().filter(name -> !name.startsWith("events-")).forEach(replica.disk::delete);
        try (var zip = new ZipInputStream(
                Objects.requireNonNull(getClass().getResourceAsStream("/index-0.2.0-" + index + ".zip")))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                try (DiskFile file = replica.disk.open(entry.getName())) {
                    file.write(0, ByteBuffer.wrap(zip.readAllBytes()));
                    file.sync();
                }
            }
        }
        replica.disk.syncFolder();
        formerRuns.addAll(replica.files(Run.PREFIX));
        replica.restart();
    }

    private void assertThatItIsConverted() {
        replica.world.runFor(60 * SECOND);
        assertThat(replica.disk.list())
                .doesNotContainAnyElementsOf(formerRuns)
                .doesNotContain("counters")
                .anyMatch(name -> name.contains("slice"));
    }
}
