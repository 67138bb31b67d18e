package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The second stage of a pipeline: a thread that makes a loop's writes to plain sockets, while the loop goes on. */
final class SocketWriter {
    private static final int CAPACITY = 1 << 16;

    /** One socket's share of the queue. */
    static final class Outlet {
        final AtomicLong pendingBytes = new AtomicLong();
        final FileDescriptor descriptor;

        Outlet(FileDescriptor descriptor) {
            this.descriptor = descriptor;
        }
    }

    private final Outlet[] outlets = new Outlet[CAPACITY];
    private final ByteBuf[] buffers = new ByteBuf[CAPACITY];
    private final Thread thread;
    private volatile long added;
    private volatile boolean asleep;

    SocketWriter(String name) {
        thread = new Thread(this::serve, name + "-writer");
        thread.setDaemon(true);
        thread.start();
    }

    void write(Outlet outlet, ByteBuf bytes) {
        outlet.pendingBytes.addAndGet(bytes.readableBytes());
        outlets[(int) added & (CAPACITY - 1)] = outlet;
        buffers[(int) added & (CAPACITY - 1)] = bytes;
        added = added + 1;
        if (asleep) {
            LockSupport.unpark(thread);
        }
    }

    private void serve() {
        Scheduler.wakePromptly();
        for (long taken = 0; ; taken++) {
            while (taken == added) {
                asleep = true;
                if (taken == added) {
                    LockSupport.park();
                }
                asleep = false;
            }
            send(outlets[(int) taken & (CAPACITY - 1)], buffers[(int) taken & (CAPACITY - 1)]);
        }
    }

    /** It waits for a full socket, which holds up the others. That will do for a measurement. */
    private static void send(Outlet outlet, ByteBuf bytes) {
        int length = bytes.readableBytes();
        try {
            while (bytes.isReadable() && outlet.descriptor.isOpen()) {
                bytes.skipBytes(outlet.descriptor.writeAddress(
                        bytes.memoryAddress(), bytes.readerIndex(), bytes.writerIndex()));
            }
        } catch (IOException closed) {
            // The loop hears of it when it reads.
        }
        bytes.release();
        outlet.pendingBytes.addAndGet(-length);
    }
}
