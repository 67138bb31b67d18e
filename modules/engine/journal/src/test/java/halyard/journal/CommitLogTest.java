package halyard.journal;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three journals of one node, on one disk. */
class CommitLogTest {
    private static final int JOURNALS = 3;

    private static final class Node {
        final FakeWorld world;
        final FakeDisk disk;
        final List<TestJournal> journals = new ArrayList<>();
        private CommitLog log;

        Node(long seed) {
            world = new FakeWorld(seed);
            disk = world.newDisk();
            log = new CommitLog(disk, TestJournal.SETTINGS, JOURNALS);
            for (int i = 0; i < JOURNALS; i++) {
                journals.add(new TestJournal(world, disk.folder("shard-" + i), () -> log));
            }
            journals.forEach(TestJournal::settle);
        }

        TestJournal any() {
            return journals.get(world.random().nextInt(JOURNALS));
        }

        void cutPower() {
            journals.forEach(each -> each.loop.killSilently());
            disk.losePower();
            log = new CommitLog(disk, TestJournal.SETTINGS, JOURNALS);
        }

        void restart() {
            cutPower();
            journals.forEach(TestJournal::restart);
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasSyncedSurvivesPowerCutsAmongAppendsAndCuts(long seed) {
        var node = new Node(seed);
        RandomGenerator random = node.world.random();
        int epoch = 1;
        for (int round = 0; round < 12; round++) {
            for (int step = random.nextInt(60); step > 0; step--) {
                TestJournal own = node.any();
                if (random.nextInt(10) == 0 && own.journal.end() > own.journal.knownFinal()) {
                    replaceFrom(
                            own,
                            own.batches.floorKey(random.nextLong(own.journal.knownFinal(), own.journal.end())),
                            ++epoch);
                } else {
                    // Batches of one size end together on block boundaries, where an old tail is left whole.
                    own.append(epoch, 512);
                    own.journal.learnFinal(Math.max(0, own.journal.end() - 4096));
                }
                node.world.runFor(random.nextInt(8) == 0 ? random.nextInt(3_000_000) : random.nextInt(200_000));
            }
            List<NavigableMap<Long, byte[]>> synced = node.journals.stream()
                    .<NavigableMap<Long, byte[]>>map(
                            each -> new TreeMap<>(each.batches.headMap(each.journal.synced(), false)))
                    .toList();

            node.restart();

            for (int i = 0; i < JOURNALS; i++) {
                TestJournal own = node.journals.get(i);
                own.batches.clear();
                own.batches.putAll(read(own));
                assertThat(own.batches).containsAllEntriesOf(synced.get(i));
            }
        }
    }

    @Test
    void aBatchIsSyncedBeforeItsSegmentHasItAndIsFiledSoonAfter() {
        var node = new Node(1);
        TestJournal own = node.any();

        own.append(1, 100);
        own.sync();

        assertThat(own.journal.filed()).isZero();
        node.world.runFor(60 * TestJournal.MS);
        node.disk.erase(CommitLog.NAME);
        node.restart();
        assertThat(own.journal.end()).isEqualTo(100);
    }

    @Test
    void aBatchThatIsSyncedAtLeisurePassesTheLogByAndSurvivesAPowerCut() {
        var node = new Node(1);
        TestJournal own = node.any();
        byte[] log = TestJournal.read(node.disk, CommitLog.NAME);
        own.atLeisure = true;

        own.append(1, 100);
        own.sync();

        assertThat(TestJournal.read(node.disk, CommitLog.NAME)).isEqualTo(log);
        node.restart();
        assertThat(own.journal.end()).isEqualTo(100);
    }

    @Test
    void aNoteOfProgressSendsNoBatchPastTheLog() {
        var node = new Node(1);
        TestJournal own = node.any();

        for (long endNs = node.world.nowNs() + 3000 * TestJournal.MS; node.world.nowNs() < endNs; ) {
            own.append(1, 30);
            own.journal.learnFinal(own.journal.end());
            assertThat(node.world.runUntil(() -> own.journal.synced() == own.journal.end(), 100 * TestJournal.MS))
                    .isTrue();
            if (!own.journal.state().isDurable()) {
                long offset = own.append(1, 100);
                own.sync();
                assertThat(TestJournal.read(node.disk, CommitLog.NAME)).containsSequence(own.batches.get(offset));
                return;
            }
        }
        throw new AssertionError("no note was due");
    }

    @Test
    void aMissingLogMarksTheFoldersIncomplete() {
        var node = new Node(1);
        TestJournal own = node.any();
        own.journal.state().setIncomplete(false);
        own.sync();
        node.restart();
        assertThat(own.journal.state().isIncomplete()).isFalse();

        node.disk.delete(CommitLog.NAME);
        node.disk.syncFolder();
        node.restart();

        assertThat(own.journal.state().isIncomplete()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, JOURNALS})
    void aMissingLogIsRememberedThroughAStartThatFails(int opened) {
        var node = new Node(1);
        for (TestJournal each : node.journals) {
            each.journal.state().setIncomplete(false);
            each.sync();
        }
        node.disk.delete(CommitLog.NAME);
        node.disk.syncFolder();

        node.cutPower();
        node.journals.subList(0, opened).forEach(TestJournal::restart);
        node.restart();

        assertThat(node.journals).allMatch(each -> each.journal.state().isIncomplete());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, JOURNALS})
    void aLogThatWasCutShortMarksTheFoldersOnceThoughAStartFails(int opened) {
        var node = new Node(1);
        node.journals.forEach(CommitLogTest::markWhole);
        try (DiskFile log = node.disk.open(CommitLog.NAME)) {
            log.truncate(log.size() - 1);
            log.sync();
        }

        node.cutPower();
        node.journals.subList(0, opened).forEach(TestJournal::restart);
        node.restart();
        assertThat(node.journals).allMatch(each -> each.journal.state().isIncomplete());

        node.journals.forEach(CommitLogTest::markWhole);
        node.restart();
        assertThat(node.journals).noneMatch(each -> each.journal.state().isIncomplete());
    }

    @Test
    void aJournalThatOpensLateStillFindsItsTail() {
        var node = new Node(1);
        TestJournal late = node.journals.get(0);
        late.append(1, 100);
        late.sync();

        node.cutPower();
        node.journals.subList(1, JOURNALS).forEach(TestJournal::restart);
        node.journals.get(1).grow(100_000);
        node.restart();

        assertThat(late.journal.end()).isEqualTo(100);
    }

    @Test
    void aJournalThatIsStuckLosesNothingAndStopsNoOther() {
        var node = new Node(1);
        TestJournal stuck = node.journals.get(0);
        TestJournal busy = node.journals.get(1);
        stuck.append(1, 100);
        stuck.sync();
        stuck.loop.pause();

        busy.grow(100_000);
        busy.sync();
        long end = busy.journal.end();
        node.restart();

        assertThat(stuck.journal.end()).isEqualTo(100);
        assertThat(busy.journal.end()).isEqualTo(end);
    }

    @Test
    void anEmptiedFolderTakesNothingFromTheLog() {
        var node = new Node(1);
        TestJournal own = node.journals.get(0);
        own.append(1, 100);
        own.sync();
        node.cutPower();
        Disk folder = node.disk.folder("shard-0");
        folder.list().forEach(folder::delete);
        folder.syncFolder();

        node.restart();

        assertThat(own.journal.end()).isZero();
    }

    private static void markWhole(TestJournal own) {
        own.journal.state().setIncomplete(false);
        own.sync();
    }

    private static void replaceFrom(TestJournal own, long offset, int epoch) {
        var batch = new UnsafeBuffer(new byte[512]);
        int previous = Batch.previousChecksum(new UnsafeBuffer(own.batches.get(offset)), 0);
        new Batch(512).stamp(batch, 512, offset, previous, epoch, 0, own.journal.knownFinal());
        assertThat(own.journal.merge(batch, 0, offset)).isTrue();
        own.batches.tailMap(offset, true).clear();
        own.batches.put(offset, batch.byteArray());
        own.loop.wake();
    }

    private static Map<Long, byte[]> read(TestJournal own) {
        Map<Long, byte[]> found = new TreeMap<>();
        JournalReader reader = own.journal.newReader();
        for (long offset = 0; offset < own.journal.end(); offset += 512) {
            byte[] batch = new byte[512];
            int index = own.find(reader, offset);
            reader.buffer().getBytes(index, batch);
            found.put(offset, batch);
        }
        return found;
    }
}
