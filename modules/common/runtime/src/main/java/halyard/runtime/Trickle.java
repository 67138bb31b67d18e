package halyard.runtime;

import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends a file's cached writes to the device in small pieces, with pauses. Left for the sync, they would go all at once,
 * and the journal's writes, which acks wait for, would queue behind them. It makes nothing durable.
 */
final class Trickle {
    static final int PIECE_BYTES = 128 << 10;

    /** A file then takes about 250 MB/s. */
    private static final long PAUSE_NS = 400_000;

    private static final int READ_ONLY_AND_NOT_INHERITED = 0x80000;
    private static final int START_WRITING = 2;
    private static final long WHOLE_FILE = 0;

    private final Path path;
    /** One of its own, since the JDK doesn't tell the channel's. */
    private int descriptor = Linux.FAILED;

    private int cachedBytes;

    Trickle(Path path) {
        this.path = path;
    }

    /** Blocks for a moment when a piece is full. */
    synchronized void onWritten(int bytes) {
        cachedBytes += bytes;
        if (cachedBytes < PIECE_BYTES) {
            return;
        }
        cachedBytes = 0;
        if (descriptor == Linux.FAILED) {
            descriptor = Linux.call("open", path.toString(), READ_ONLY_AND_NOT_INHERITED);
        }
        if (Linux.call("sync_file_range", descriptor, WHOLE_FILE, WHOLE_FILE, START_WRITING) == 0) {
            LockSupport.parkNanos(PAUSE_NS);
        }
    }

    synchronized void close() {
        if (descriptor != Linux.FAILED) {
            Linux.call("close", descriptor);
            descriptor = Linux.FAILED;
        }
    }
}
