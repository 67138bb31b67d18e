package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.CheckpointWriter;
import halyard.engine.matcher.BatchMatcher;
import halyard.engine.matcher.MatchedState;
import halyard.events.EventReader;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.journal.Batch;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import halyard.runtime.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** A shard's matcher without a journal or a history. Each entry is a batch of its own. */
final class OfflineShard {
    private static final int BATCH_LENGTH = 8;
    private static final int BATCH_TIME = 16;

    MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
    int checkpointsLoaded;

    private final BatchMatcher matcher;
    private final FakeDisk disk = new FakeWorld(1).newDisk();
    private final List<DirectBuffer> sinceCheckpoint = new ArrayList<>();
    private @Nullable CheckpointWriter writer;

    OfflineShard(Consumer<EventReader> listener) {
        this(FeatureLevel.CURRENT, listener);
    }

    OfflineShard(int featureLevel, Consumer<EventReader> listener) {
        var event = new EventReader();
        matcher = new BatchMatcher((block, length, offset) -> {
            for (event.wrapBlock(block, 0); event.next(); ) {
                listener.accept(event);
            }
        });
        var start = Batch.newStartRecord(featureLevel, 0, false);
        start.putInt(BATCH_LENGTH, start.capacity());
        matcher.match(state, start, 0);
    }

    void match(long timeMicros, Consumer<ByteWriter> entries) {
        var batch = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(batch, Batch.HEADER_LENGTH);
        entries.accept(out);
        batch.putInt(BATCH_LENGTH, out.offset());
        batch.putLong(BATCH_TIME, timeMicros);
        matcher.match(state, batch, 0);
        if (writer != null) {
            sinceCheckpoint.add(batch);
            writer.work(sinceCheckpoint.size() * 1000L * TestShard.MS);
            if (writer.isWritten()) {
                assertThat(writer.loadFailure()).isNull();
                restart();
            }
        }
    }

    /** It is written while the next entries are matched. The shard then goes on from it. */
    void beginCheckpoint() {
        if (writer == null) {
            writer = new CheckpointWriter(
                    state,
                    disk,
                    (job, then) -> {
                        job.run();
                        then.run();
                    },
                    64);
        }
    }

    private void restart() {
        long digest = state.digest();
        try (DiskFile file = disk.open(CheckpointWriter.UNFINISHED)) {
            state = CheckpointFile.read(file, ++checkpointsLoaded, BookMemory.UNBOUNDED);
        }
        var replay = new BatchMatcher((block, length, offset) -> {});
        sinceCheckpoint.forEach(batch -> replay.match(state, batch, 0));
        assertThat(state.digest())
                .as("the digest after a checkpoint and a replay")
                .isEqualTo(digest);
        sinceCheckpoint.clear();
        writer = null;
    }
}
