package halyard.check;

import halyard.runtime.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes the record that {@link Checker} reads: all that clients sent to gateways and got from them. It listens on the
 * links themselves, so clients need no change and their own retries and resumes are in it.
 *
 * <pre>{@code
 * RecordWriter record = RecordWriter.toFile(path);
 * Recorder recorder = record.recorderFor(loop);          // Once for each loop.
 * var client = new ClientCore(recorder.clientLoop(), …); // Once for each client or subscriber on it.
 * // Run, and stop the loops.
 * record.close();
 * }</pre>
 */
public final class RecordWriter implements AutoCloseable {
    private final BlockSink sink;
    private final List<Recorder> recorders = new ArrayList<>();
    private long startWallMicros;
    private boolean closed;

    private RecordWriter(BlockSink sink) {
        this.sink = sink;
    }

    /** Starts a record in one file, in place of any that is there. */
    public static RecordWriter toFile(Path path) throws IOException {
        return new RecordWriter(new RecordFileSink(path));
    }

    /** Starts a record that uses no file and no thread. Close it and give it to the checker. */
    public static RecordWriter inMemory() {
        return new RecordWriter(new MemoryRecord());
    }

    /** A recorder for the clients on one loop. Call it on that loop's thread. */
    public synchronized Recorder recorderFor(Loop loop) {
        if (closed) {
            throw new IllegalStateException("the record is closed");
        }
        if (recorders.isEmpty()) {
            startWallMicros = loop.wallMicros();
        }
        var recorder = new Recorder(loop, sink, recorders.size(), Math.max(0, loop.wallMicros() - startWallMicros));
        recorders.add(recorder);
        return recorder;
    }

    /**
     * Completes the record. No recorded loop may be running.
     *
     * @throws UncheckedIOException if any of it could not be written
     */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        recorders.forEach(Recorder::handOver);
        try {
            sink.finish();
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    RecordSource source() {
        if (sink instanceof MemoryRecord memory && memory.isFinished()) {
            return memory;
        }
        throw new IllegalStateException("only a closed record in memory can be checked without its file");
    }
}
