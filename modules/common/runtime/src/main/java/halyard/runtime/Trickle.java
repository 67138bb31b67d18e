package halyard.runtime;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends a file's cached writes to the device in small pieces, with pauses. Left for the sync, they would go all at once,
 * and the journal's writes, which acks wait for, would queue behind them. A piece also waits for the one before it, so
 * however far a disk falls behind, its queue has only one of each file. It makes nothing durable.
 */
final class Trickle {
    static final int PIECE_BYTES = 128 << 10;

    /** A file then takes about 250 MB/s. */
    private static final long PAUSE_NS = 400_000;

    private static final int READ_ONLY_AND_NOT_INHERITED = 0x80000;
    private static final int DO_NOTHING = 0;
    private static final int AWAIT_EARLIER_WRITES = 1;
    private static final int START_WRITING = 2;
    private static final long WHOLE_FILE = 0;

    private final Path path;
    /** One of its own, since the JDK doesn't tell the channel's. */
    private int descriptor = Linux.FAILED;

    private boolean isSupported;
    private int cachedBytes;

    Trickle(Path path) {
        this.path = path;
    }

    /** Blocks when a piece is full. It throws if an earlier one failed, since some file systems say that only once. */
    synchronized void onWritten(int bytes) throws IOException {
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
            if (!ask(AWAIT_EARLIER_WRITES | START_WRITING)) {
                throw new IOException("the device did not take what was written");
            }
            LockSupport.parkNanos(PAUSE_NS);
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
