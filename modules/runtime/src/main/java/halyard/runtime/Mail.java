package halyard.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** News about links, from one loop to another, in order and in batches. Only the sending loop may call it. */
final class Mail {
    enum Kind {
        OPENED,
        FRAME,
        OVERSIZED_FRAME,
        CLOSED
    }

    /** Hears each item on the receiving loop. */
    interface Reader {
        void read(Kind kind, CarriedLink link, DirectBuffer bytes);
    }

    /** A batch leaves at this size, so that both loops can work through a burst at once. */
    private static final int BATCH_BYTES = 16 << 10;

    private static final int HEADER_LENGTH = 2 * Integer.BYTES;
    private static final int SPARE_BATCHES = 64;
    private static final Kind[] KINDS = Kind.values();

    private final NettyLoop receiver;
    private final Reader reader;
    private final Queue<Batch> spares = new OneToOneConcurrentArrayQueue<>(SPARE_BATCHES);
    private final AtomicLong unreadBytes = new AtomicLong();
    private final UnsafeBuffer claimed = new UnsafeBuffer();
    private Batch batch = new Batch();
    private @Nullable CarriedLink claimant;

    Mail(NettyLoop receiver, Reader reader) {
        this.receiver = receiver;
        this.reader = reader;
    }

    /** Sent, and not yet read. */
    long unreadBytes() {
        return unreadBytes.get();
    }

    MutableDirectBuffer claim(CarriedLink link, int maxLength) {
        int start = batch.length + HEADER_LENGTH;
        batch.bytes.checkLimit(Math.addExact(start, maxLength));
        claimed.wrap(batch.bytes, start, maxLength);
        claimant = link;
        return claimed;
    }

    void commit(Kind kind, CarriedLink link, int length) {
        FrameWriter.requireClaimed(length, link.equals(claimant) ? claimed.capacity() : FrameWriter.NO_CLAIM);
        claimant = null;
        batch.bytes.putInt(batch.length, kind.ordinal());
        batch.bytes.putInt(batch.length + Integer.BYTES, length);
        batch.length += HEADER_LENGTH + length;
        batch.links.add(link);
        if (batch.length >= BATCH_BYTES) {
            send();
        }
    }

    void post(Kind kind, CarriedLink link) {
        claim(link, 0);
        commit(kind, link, 0);
    }

    void send() {
        if (batch.length > 0) {
            claimant = null;
            unreadBytes.addAndGet(batch.length);
            receiver.execute(batch);
            Batch spare = spares.poll();
            batch = spare == null ? new Batch() : spare;
        }
    }

    private final class Batch implements Runnable {
        final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer(2 * BATCH_BYTES);
        final List<CarriedLink> links = new ArrayList<>();
        final UnsafeBuffer view = new UnsafeBuffer();
        int length;

        @Override
        public void run() {
            for (int i = 0, at = 0; i < links.size() && receiver.isRunning(); i++) {
                view.wrap(bytes, at + HEADER_LENGTH, bytes.getInt(at + Integer.BYTES));
                int next = at + HEADER_LENGTH + view.capacity();
                reader.read(KINDS[bytes.getInt(at)], links.get(i), view);
                at = next;
            }
            unreadBytes.addAndGet(-length);
            length = 0;
            links.clear();
            if (bytes.capacity() <= 16 * BATCH_BYTES) {
                spares.offer(this);
            }
        }
    }
}
