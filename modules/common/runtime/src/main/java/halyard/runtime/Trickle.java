package halyard.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Sends a file's cached writes to the device in small pieces, with pauses. Left for the sync, they would go all at once,
 * and the journal's writes, which acks wait for, would queue behind them. A piece also waits for the one before it, so
 * however far a disk falls behind, its queue has only one of each file. It makes nothing durable.
 */
final class Trickle {
    /** Writes some of a piece, which comes after so many bytes of the whole. */
    interface Sink {
        void write(ByteBuffer piece, int written) throws IOException;
    }

    private static final int PIECE_BYTES = 128 << 10;

    /** A file then takes about 250 MB/s. */
    private static final long PIECE_GAP_NS = 500_000;

    private static final int READ_ONLY_AND_NOT_INHERITED = 0x80000;
    private static final int DO_NOTHING = 0;
    private static final int AWAIT_EARLIER_WRITES = 1;
    private static final int START_WRITING = 2;
    private static final long WHOLE_FILE = 0;

    private final Path path;
    private final WriteGap gap = new WriteGap();
    /** One of its own, since the JDK doesn't tell the channel's. */
    private int descriptor = Linux.FAILED;

    private boolean isSupported;
    private int cachedBytes;

    Trickle(Path path) {
        this.path = path;
    }

    /** Blocks whenever a piece is full. Throws if an earlier one failed, since some file systems say that only once. */
    void write(ByteBuffer from, Sink sink) throws IOException {
        int start = from.position();
        int end = from.limit();
        for (int next = start; next < end; next = from.position()) {
            sink.write(from.limit(next + Math.min(PIECE_BYTES, end - next)), next - start);
            onWritten(from.position() - next);
        }
    }

    private synchronized void onWritten(int bytes) throws IOException {
        cachedBytes += bytes;
        if (cachedBytes < PIECE_BYTES) {
            return;
        }
        cachedBytes = 0;
        if (descriptor == Linux.FAILED) {
            descriptor = Linux.call("open", path.toString(), READ_ONLY_AND_NOT_INHERITED);
            isSupported = ask(DO_NOTHING);
        }
        if (isSupported) {
            gap.await(PIECE_GAP_NS);
            if (!ask(AWAIT_EARLIER_WRITES | START_WRITING)) {
                throw new IOException("the device did not take what was written");
            }
        }
    }

    private boolean ask(int flags) {
        return Linux.call("sync_file_range", descriptor, WHOLE_FILE, WHOLE_FILE, flags) == 0;
    }

    synchronized void close() {
        if (descriptor != Linux.FAILED) {
            Linux.call("close", descriptor);
            descriptor = Linux.FAILED;
        }
    }
}
