package halyard.engine.catchup;

import halyard.engine.Replies;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Sends one file to a peer's {@link FileReceiver}, as far as that has room. */
final class FileSender {
    private final Disk disk;
    private final String name;
    private final Worker worker;
    private final Replies replies;
    private long upTo;
    private long sent;
    private boolean busy;

    // The worker's own, and read by the loop only between tasks.
    private final byte[] part;
    private @Nullable DiskFile file;
    private long fileLength = Long.MAX_VALUE;
    private int partLength;

    FileSender(Disk disk, String name, Worker worker, int partBytes, Replies replies) {
        this.disk = disk;
        this.name = name;
        this.worker = worker;
        this.replies = replies;
        part = new byte[partBytes];
    }

    void sendUpTo(long offset) {
        upTo = offset;
        if (!busy && sent < Math.min(upTo, fileLength)) {
            busy = true;
            worker.run(this::readPart, this::onPartRead);
        }
    }

    void close() {
        upTo = 0;
        worker.run(
                () -> {
                    if (file != null) {
                        file.close();
                    }
                },
                () -> {});
    }

    private void readPart() {
        try {
            if (file == null) {
                file = disk.openToRead(name);
                fileLength = file.size();
            }
            partLength = file.read(sent, ByteBuffer.wrap(part));
        } catch (UncheckedIOException e) {
            if (!(e.getCause() instanceof NoSuchFileException)) {
                throw e;
            }
        }
    }

    private void onPartRead() {
        busy = false;
        sent += partLength;
        if (partLength == 0) {
            fileLength = 0;
            replies.queryFailed(0); // A merge may just have replaced it.
        } else {
            replies.filePart(fileLength, part, partLength);
            sendUpTo(upTo);
        }
    }
}
