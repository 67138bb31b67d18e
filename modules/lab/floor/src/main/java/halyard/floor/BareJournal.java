package halyard.floor;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Group commit into one pre-written file, which is used round and round. Each write starts a fresh block. */
final class BareJournal {
    /** The records kept in memory. */
    static final int CAPACITY = 1 << 18;

    private static final int MAX_WRITE_LENGTH = 1024 * 1024;
    private static final int FILE_LENGTH = 32 * MAX_WRITE_LENGTH;

    private final SyncMode sync;
    private final DiskFile file;
    private final UnsafeBuffer records = new UnsafeBuffer(ByteBuffer.allocateDirect(CAPACITY * Wire.RECORD_LENGTH));
    private final ArrayDeque<Write> idle = new ArrayDeque<>();
    private final ArrayDeque<Write> inFlight = new ArrayDeque<>();
    private long appended;
    private long submitted;
    private long synced;
    private long filePosition;

    BareJournal(Loop loop, Disk disk, String name, FloorSettings settings) {
        sync = settings.sync();
        file = sync == SyncMode.WRITE_THROUGH ? disk.openWriteThrough(name) : disk.open(name);
        // Without a name, the file goes with this process, however that ends.
        disk.delete(name);
        if (sync != SyncMode.NONE) {
            preWrite(disk);
        }
        for (int i = 0; i < settings.writesInFlight(); i++) {
            idle.add(new Write(loop.syncWorker("disk-" + i), disk.allocateAligned(MAX_WRITE_LENGTH)));
        }
    }

    static int offsetOf(long position) {
        return (int) (position % CAPACITY) * Wire.RECORD_LENGTH;
    }

    DirectBuffer records() {
        return records;
    }

    long appended() {
        return appended;
    }

    long synced() {
        return synced;
    }

    void append(DirectBuffer record) {
        records.putBytes(offsetOf(appended++), record, 0, Wire.RECORD_LENGTH);
    }

    void startWrites() {
        if (sync == SyncMode.NONE) {
            synced = appended;
            return;
        }
        while (submitted < appended && !idle.isEmpty()) {
            Write write = idle.pop();
            inFlight.add(write);
            write.start();
        }
    }

    private void preWrite(Disk disk) {
        ByteBuffer zeros = disk.allocateAligned(MAX_WRITE_LENGTH);
        for (long position = 0; position < FILE_LENGTH; position += zeros.capacity()) {
            file.write(position, zeros.clear());
        }
        file.sync();
    }

    private final class Write {
        private final Worker worker;
        private final ByteBuffer bytes;
        private final Runnable task = this::perform;
        private final Runnable then = this::onDone;
        private long position;
        private long end;
        private boolean done;

        Write(Worker worker, ByteBuffer bytes) {
            this.worker = worker;
            this.bytes = bytes;
        }

        void start() {
            bytes.clear();
            for (; submitted < appended && bytes.hasRemaining(); submitted++) {
                records.getBytes(offsetOf(submitted), bytes, Wire.RECORD_LENGTH);
            }
            int length = BitUtil.align(bytes.position(), Disk.BLOCK_SIZE);
            bytes.position(0).limit(length);
            position = filePosition + length <= FILE_LENGTH ? filePosition : 0;
            filePosition = position + length;
            end = submitted;
            done = false;
            worker.run(task, then);
        }

        private void perform() {
            file.write(position, bytes);
            if (sync == SyncMode.FDATASYNC) {
                file.sync();
            }
        }

        private void onDone() {
            done = true;
            while (!inFlight.isEmpty() && inFlight.element().done) {
                Write oldest = inFlight.remove();
                synced = oldest.end;
                idle.push(oldest);
            }
        }
    }
}
