package halyard.engine.catchup;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Worker;
import halyard.shardprotocol.sbe.FilePartDecoder;
import java.nio.ByteBuffer;

/** Writes what a peer's {@link FileSender} sends, and syncs each part, so that the journal never meets a large flush. */
final class FileReceiver {
    private final Disk disk;
    private final String name;
    private final Worker worker;
    private final int partBytes;
    private long length = Long.MAX_VALUE;
    private long limit;
    private long received;
    private long written;

    FileReceiver(Disk disk, String name, Worker worker, int partBytes) {
        this.disk = disk;
        this.name = name;
        this.worker = worker;
        this.partBytes = partBytes;
    }

    long length() {
        return length;
    }

    /** How far the peer may send. */
    long limit() {
        return limit;
    }

    boolean isWriting() {
        return written < received;
    }

    boolean isComplete() {
        return written == length;
    }

    /** Returns whether there is a new {@link #limit} to tell the peer. */
    boolean makeRoom() {
        long window = (long) HistoryCopy.CHUNKS_IN_FLIGHT * partBytes;
        boolean isDue = limit < length && limit <= written + window / 4 * 3;
        if (isDue) {
            limit = written + window;
        }
        return isDue;
    }

    /** Returns false if the part has the wrong length. */
    boolean take(FilePartDecoder part) {
        long claimedLength = part.fileLength();
        byte[] bytes = new byte[part.bytesLength()];
        part.getBytes(bytes, 0, bytes.length);
        if (bytes.length == 0) {
            return claimedLength == 0; // The peer is still writing it.
        }
        if ((received > 0 && claimedLength != length)
                || bytes.length != Math.min(partBytes, claimedLength - received)) {
            return false;
        }
        length = claimedLength;
        long position = received;
        received += bytes.length;
        worker.run(() -> write(position, bytes), () -> written += bytes.length);
        return true;
    }

    private void write(long position, byte[] bytes) {
        if (position == 0) {
            disk.delete(name);
        }
        try (DiskFile file = disk.open(name)) {
            file.write(position, ByteBuffer.wrap(bytes));
            file.sync();
        }
    }
}
