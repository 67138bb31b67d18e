package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.book.memory.BookMemory;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.CheckpointWriter;
import halyard.engine.matcher.MatchedState;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.MalformedDataException;
import halyard.orders.Result;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointTest {
    private static final long HASH_SEED = 7;

    private final FakeWorld world = new FakeWorld(1);
    private final FakeDisk disk = world.newDisk();
    private final MatchedState state = MatchedState.empty(HASH_SEED, BookMemory.UNBOUNDED);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5000})
    void holdsTheStateOfItsFirstMomentThoughMatchingGoesOn(int actionsBefore) {
        var same = MatchedState.empty(HASH_SEED, BookMemory.UNBOUNDED);
        trade(state, actionsBefore);
        trade(same, actionsBefore);

        write(5);
        long matchedMeanwhile = state.position - actionsBefore;
        MatchedState read = read();

        assertThat(matchedMeanwhile).isPositive();
        assertSame(read, same);
        trade(read, (int) matchedMeanwhile);
        assertSame(read, state);
    }

    @Test
    void aFlippedBitAnywhereIsFound() {
        trade(state, 100);
        long length = write(0);

        for (long position = 0; position < length; position++) {
            int bit = world.random().nextInt(Byte.SIZE);
            disk.flipBit(CheckpointFile.NAME, position, bit);
            assertThatThrownBy(this::read).isInstanceOf(MalformedDataException.class);
            disk.flipBit(CheckpointFile.NAME, position, bit);
        }
        assertSame(read(), state);
    }

    @Test
    void aFileCutShortAnywhereIsIgnoredWithAWord() {
        trade(state, 100);
        FakeLoop loop = world.newLoop("reader", 0);

        for (long length = write(0) - 1; length >= 0; length--) {
            disk.open(CheckpointFile.NAME).truncate(length);
            assertSame(
                    CheckpointFile.readLatest(disk, HASH_SEED, BookMemory.UNBOUNDED, loop),
                    MatchedState.empty(HASH_SEED, BookMemory.UNBOUNDED));
        }
        assertThat(world.logs()).isNotEmpty().allMatch(line -> line.text().startsWith("ignores its checkpoint"));
    }

    @Test
    void aLongerUnfinishedFileFromAnEarlierRunLeavesNoTrace() {
        disk.open(CheckpointWriter.UNFINISHED).write(0, ByteBuffer.allocate(100_000));
        trade(state, 100);

        long length = write(0);

        assertThat(disk.open(CheckpointFile.NAME).size()).isEqualTo(length);
        assertSame(read(), state);
    }

    /** Returns the file's length. */
    private long write(int actionsATurn) {
        FakeLoop loop = world.newLoop("writer", 0);
        var writer = new CheckpointWriter(state, disk, loop.worker("checkpoints"), 256);
        loop.start(unused -> nowNs -> {
            trade(state, actionsATurn);
            return writer.isWritten() ? Long.MAX_VALUE : writer.work(nowNs);
        });
        assertThat(world.runUntil(writer::isWritten, 60_000 * TestShard.MS)).isTrue();
        loop.killSilently();
        disk.rename(CheckpointWriter.UNFINISHED, CheckpointFile.NAME);
        disk.syncFolder();
        disk.losePower();
        return writer.length();
    }

    private MatchedState read() {
        try (DiskFile file = disk.open(CheckpointFile.NAME)) {
            return CheckpointFile.read(file, HASH_SEED, BookMemory.UNBOUNDED);
        }
    }

    private static void trade(MatchedState state, int count) {
        for (int i = 0; i < count; i++) {
            Action action = FixedFlow.action((int) ++state.position);
            state.books.apply(
                    action, new Result(), fill -> state.sessions.nextReportNumber(fill.makerSession, state.position));
            long number = state.sessions.nextReportNumber(action.session, state.position);
            var mark = new SessionValue(action.session, SessionValue.Slot.FIX_MARK, number, "at " + state.position);
            state.sessions.set(new SessionRecord.Stored(mark, state.position, 3, number));
            state.journalOffset += 20;
            state.journalChecksum = -action.clientId.hashCode();
            state.journalEpoch = 3;
            state.historyOffset += 30;
            state.eventDigest = state.eventDigest * 31 - 1;
        }
    }

    private static void assertSame(MatchedState actual, MatchedState expected) {
        assertThat(new HashSet<>(ShardLink.ordersIn(actual.books)))
                .isEqualTo(new HashSet<>(ShardLink.ordersIn(expected.books)));
        assertThat(actual.anchor()).isEqualTo(expected.anchor());
        assertThat(actual.position).isEqualTo(expected.position);
        assertThat(actual.historyOffset).isEqualTo(expected.historyOffset);
        assertThat(actual.digest()).isEqualTo(expected.digest());
        assertThat(recordsIn(actual)).isEqualTo(recordsIn(expected));
    }

    private static Map<Integer, SessionRecord> recordsIn(MatchedState state) {
        var records = new HashMap<Integer, SessionRecord>();
        state.sessions.forEach(state.position, records::put);
        return records;
    }
}
