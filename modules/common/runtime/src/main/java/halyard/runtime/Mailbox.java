package halyard.runtime;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Messages from one loop to another, in order. A message is some bytes with a tag, or a task. Sending never blocks, so
 * the sender must bound what it has outstanding. It takes no lock, and in steady use makes no garbage.
 */
public final class Mailbox {
    /** From {@link Receiver#peek}: nothing is waiting. */
    public static final int EMPTY = -1;

    private static final int TASK = -2;
    private static final int HEADER_LENGTH = 8;
    private static final int SPARE_CHUNKS = 16;

    /**
     * ZGC keeps arrays of over 256 KB in pages of 32 MB. Each thread that touches one while it is being moved takes a new
     * page, and they wait for each other. See journal/bugs/collector-stalls-gateway.md.
     */
    private static final int MAX_USUAL_CHUNK_BYTES = 255 << 10;

    private static final class Chunk {
        final UnsafeBuffer bytes;
        volatile int published;
        volatile @Nullable Chunk next;

        Chunk(int capacity) {
            bytes = new UnsafeBuffer(new byte[capacity]);
        }
    }

    /** Read chunks of one size, on their way back to the sender. */
    private static final class Spares {
        final int chunkBytes;
        private final Queue<Chunk> chunks = new OneToOneConcurrentArrayQueue<>(SPARE_CHUNKS);

        Spares(int chunkBytes) {
            this.chunkBytes = chunkBytes;
        }

        Chunk take() {
            Chunk spare = chunks.poll();
            return spare != null ? spare : new Chunk(chunkBytes);
        }

        void giveBack(Chunk chunk) {
            chunk.published = 0;
            chunk.next = null;
            chunks.offer(chunk);
        }
    }

    public final Sender sender;
    public final Receiver receiver;

    private final Spares usual;
    private final Spares large;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private volatile Runnable wakeReceiver = () -> {};

    /** A message makes garbage only if it is longer than this. */
    public Mailbox(int reusedBytes) {
        usual = new Spares(Math.min(reusedBytes, MAX_USUAL_CHUNK_BYTES));
        large = new Spares(reusedBytes);
        Chunk first = usual.take();
        sender = new Sender(first);
        receiver = new Receiver(first);
    }

    /** Names the loop that a flush wakes. */
    public void deliverTo(Loop loop) {
        onFlush(loop::wake);
    }

    /** In place of that, for a receiver that shares the sender's loop. */
    public void onFlush(Runnable notice) {
        wakeReceiver = notice;
    }

    private @Nullable Spares sparesFor(int bytes) {
        return bytes <= usual.chunkBytes ? usual : bytes <= large.chunkBytes ? large : null;
    }

    /** For the sending loop alone. */
    public final class Sender extends Padding {
        private final UnsafeBuffer claimed = new UnsafeBuffer();
        private Chunk chunk;
        private int end;
        private boolean unflushed;

        private Sender(Chunk first) {
            chunk = first;
        }

        /** Room for the next message, from offset 0. Valid until any other call. */
        public MutableDirectBuffer claim(int maxLength) {
            int needed = BitUtil.align(HEADER_LENGTH + maxLength, HEADER_LENGTH);
            if (needed > chunk.bytes.capacity() - end) {
                startChunk(needed);
            }
            claimed.wrap(chunk.bytes.byteArray(), end + HEADER_LENGTH, maxLength);
            return claimed;
        }

        /** The tag may not be negative. */
        public void commit(int tag, int length) {
            Objects.checkFromIndexSize(0, length, claimed.capacity());
            chunk.bytes.putInt(end, tag);
            chunk.bytes.putInt(end + Integer.BYTES, length);
            end += BitUtil.align(HEADER_LENGTH + length, HEADER_LENGTH);
            unflushed = true;
        }

        /** Has the receiver run a task, in its place among the messages. For what is rare. */
        public void post(Runnable task) {
            tasks.add(task);
            claim(0);
            commit(TASK, 0);
        }

        /** Shows the receiver all that was sent, and wakes it. */
        public void flush() {
            if (unflushed) {
                unflushed = false;
                chunk.published = end;
                wakeReceiver.run();
            }
        }

        /** Shows the receiver all that was sent, for whenever it next looks. */
        public void flushQuietly() {
            unflushed = false;
            chunk.published = end;
        }

        private void startChunk(int needed) {
            Spares spares = sparesFor(needed);
            Chunk next = spares != null ? spares.take() : new Chunk(needed);
            chunk.published = end;
            chunk.next = next;
            chunk = next;
            end = 0;
        }
    }

    /** For the receiving loop alone. */
    public final class Receiver extends Padding {
        private final UnsafeBuffer message = new UnsafeBuffer();
        private Chunk chunk;
        private int at;
        private int limit;
        private long tasksRun;

        private Receiver(Chunk first) {
            chunk = first;
        }

        /** Runs the tasks that come first, and returns the tag of the message after them, or {@link #EMPTY}. */
        public int peek() {
            while (at < limit || findMore()) {
                int tag = chunk.bytes.getInt(at);
                if (tag != TASK) {
                    message.wrap(chunk.bytes.byteArray(), at + HEADER_LENGTH, chunk.bytes.getInt(at + Integer.BYTES));
                    return tag;
                }
                at += HEADER_LENGTH;
                tasksRun++;
                tasks.remove().run();
            }
            return EMPTY;
        }

        public long tasksRun() {
            return tasksRun;
        }

        /** The message that {@link #peek} found. It ends where the message ends. */
        public DirectBuffer message() {
            return message;
        }

        /** Moves past that message. Its bytes stay valid until the next {@link #peek}. */
        public void remove() {
            at += BitUtil.align(HEADER_LENGTH + message.capacity(), HEADER_LENGTH);
        }

        private boolean findMore() {
            while (true) {
                Chunk next = chunk.next; // Read first: a chunk that has a successor has its last length.
                limit = chunk.published;
                if (at < limit || next == null) {
                    return at < limit;
                }
                Spares spares = sparesFor(chunk.bytes.capacity());
                if (spares != null) {
                    spares.giveBack(chunk);
                }
                chunk = next;
                at = 0;
            }
        }
    }

    /** Keeps one end's fields off the other's cache line. */
    @SuppressWarnings({"UnusedVariable", "MultiVariableDeclaration"})
    private static class Padding {
        private long p0, p1, p2, p3, p4, p5, p6, p7;
    }
}
