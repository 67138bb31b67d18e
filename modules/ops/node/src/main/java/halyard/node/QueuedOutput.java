package halyard.node;

import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;

/**
 * A node's standard output or error. A thread of its own writes it, so a reader that stalls holds up no other thread.
 * Lines that find no room are dropped and counted.
 */
final class QueuedOutput extends OutputStream {
    private static final int MAX_QUEUED_BYTES = 1 << 20;
    /** A write that has taken this long has no reader, and is not waited for. */
    private static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final OutputStream target;
    private final ByteArrayOutputStream queued = new ByteArrayOutputStream();
    private boolean atLineStart = true;
    private boolean dropsLine;
    private long droppedLines;
    private boolean writing;
    private long busySinceNs;

    QueuedOutput(OutputStream target, String name) {
        this.target = target;
        var thread = new Thread(this::serve, name);
        thread.setDaemon(true);
        thread.start();
    }

    /**
     * Replaces both streams. Whatever writes to standard error is about to end the process, so that waits a moment
     * until both have been written.
     */
    static void install() {
        var log = new QueuedOutput(System.out, "standard-output");
        var err = new QueuedOutput(System.err, "standard-error");
        System.setOut(new PrintStream(log, false, StandardCharsets.UTF_8));
        OutputStream lastWords = new FilterOutputStream(err) {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                log.flush();
                err.write(bytes, offset, length);
                err.flush();
            }
        };
        System.setErr(new PrintStream(lastWords, false, StandardCharsets.UTF_8));
        Runtime.getRuntime().addShutdownHook(new Thread(System.out::flush));
    }

    @Override
    public synchronized void write(int next) {
        if (atLineStart) {
            dropsLine = queued.size() >= MAX_QUEUED_BYTES;
            droppedLines += dropsLine ? 1 : 0;
        }
        atLineStart = next == '\n';
        if (!dropsLine) {
            busySinceNs = isIdle() ? System.nanoTime() : busySinceNs;
            queued.write(next);
        }
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        for (int i = 0; i < length; i++) {
            write(bytes[offset + i]);
        }
        notifyAll();
    }

    /** Only an explicit flush waits, and never for a reader that has stalled. */
    @Override
    public synchronized void flush() {
        notifyAll();
        long endNs = busySinceNs + STALL_NS;
        try {
            while (!isIdle() && endNs - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, endNs - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isIdle() {
        return !writing && queued.size() == 0;
    }

    private void serve() {
        try {
            while (true) {
                target.write(take());
                target.flush();
            }
        } catch (IOException | InterruptedException unwritable) {
            // There is nowhere to say so. The queue fills, and then lines are dropped.
        }
    }

    private synchronized byte[] take() throws InterruptedException {
        writing = false;
        notifyAll();
        while (queued.size() == 0) {
            wait();
        }
        if (droppedLines > 0) {
            String note = "dropped " + droppedLines + " lines of this log, because nothing was reading it\n";
            queued.writeBytes(note.getBytes(StandardCharsets.UTF_8));
            droppedLines = 0;
        }
        byte[] bytes = queued.toByteArray();
        queued.reset();
        writing = true;
        busySinceNs = System.nanoTime();
        return bytes;
    }
}
