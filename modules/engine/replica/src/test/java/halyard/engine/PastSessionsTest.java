package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import halyard.book.memory.BookMemory;
import halyard.engine.matcher.MatchedState;
import halyard.engine.matcher.SessionRecords;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.Site;
import halyard.venue.Tuning;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PastSessionsTest {
    private static final int SESSIONS = 60_000;

    /** What it allocates stands for its work, since the simulated clock doesn't move meanwhile. */
    @Test
    void aTakeoverDoesNoWorkForThem() {
        var world = new FakeWorld(1);
        var shard =
                new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.of(new Tuning(120, 0, 16, 16, 0)));
        world.runFor(100 * TestShard.MS); // Until the primary has heard that its backups serve.
        bytesToHandOverAndBack(shard); // A site's first term allocates much that later ones reuse.
        long withNone = bytesToHandOverAndBack(shard);
        ShardLink link = shard.connect(shard.primary());
        for (int first = 1; first < SESSIONS; first += 2000) {
            link.set(IntStream.range(first, first + 2000)
                    .mapToObj(number -> SessionValue.generation(SessionKey.of(1, number), 7))
                    .toList());
        }
        world.runFor(1000 * TestShard.MS);

        assertThat(bytesToHandOverAndBack(shard) - withNone).isBetween(-16L * SESSIONS, 16L * SESSIONS);
    }

    @Test
    void aViewGivesEachRecordOnceAsItWasThoughTheyChangeMeanwhile() {
        SessionRecords records = MatchedState.empty(1, BookMemory.UNBOUNDED).sessions;
        var random = new SplittableRandom(1);
        IntStream.range(0, 2000).forEach(position -> change(records, random, position));
        var before = new TreeMap<Integer, SessionRecord>();
        records.forEach(0, before::put);

        var seen = new TreeMap<Integer, SessionRecord>();
        SessionRecords.View view = records.view(
                0, (session, record) -> assertThat(seen.put(session, record)).isNull());
        for (int position = 2000; !view.advance(2); position++) {
            change(records, random, position);
        }

        assertThat(seen).hasSizeGreaterThan(1000).isEqualTo(before);
    }

    private static void change(SessionRecords records, SplittableRandom random, long position) {
        int session = SessionKey.of(1 + 2 * random.nextInt(3), 1 + random.nextInt(1000));
        var slot = SessionValue.Slot.FIX_MARK;
        var value = new SessionValue(
                session, slot, records.of(session, 0).versionOf(slot) + 1, "x".repeat(random.nextInt(97)));
        var stored = new SessionRecord.Stored(value, position, 1, position);
        records.nextReportNumber(session, position);
        records.set(stored);
        assertThat(records.of(session, 0).values()).containsExactly(stored);
    }

    private static long bytesToHandOverAndBack(TestShard shard) {
        return bytesToHandOver(shard) + bytesToHandOver(shard);
    }

    private static long bytesToHandOver(TestShard shard) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Site former = shard.primary();
        long before = threads.getCurrentThreadAllocatedBytes();
        shard.replicas.get(former.ordinal()).handOver();
        shard.world.runFor(300 * TestShard.MS);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;
        assertThat(shard.primary()).isNotEqualTo(former);
        shard.world.runFor(1000 * TestShard.MS);
        return bytes;
    }
}
