package halyard.load;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import java.util.Arrays;
import org.agrona.ExpandableRingBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Rows that wait out a pause before they are submitted again. Like pauses share a ring, so no sorting is needed. */
final class RetryQueue {
    /** Takes a row whose pause is over, and must not add one. Returns false to be offered it again later. */
    interface Taker {
        boolean take(int seat, long tag, Action action);
    }

    private static final int FULL_BYTES = 64 << 20;
    private static final long REFUSED_PAUSE_NS = 1_000_000;
    private static final int DUE_NS = 0;
    private static final int TAG = 8;
    private static final int SEAT = 16;
    private static final int ACTION = 20;

    /** By the highest bit of the pause in milliseconds. */
    private final ExpandableRingBuffer[] rings = new ExpandableRingBuffer[12];

    private final Taker taker;
    private final ExpandableRingBuffer.MessageConsumer onEntry = this::onEntry;
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[ACTION + Action.MAX_ENCODED_LENGTH]);
    private final ByteWriter out = new ByteWriter();
    private final ByteReader in = new ByteReader();
    private final Action action = new Action();
    private long bytes;
    private long turnNs;
    private long dueNs;
    private int left;

    RetryQueue(Taker taker) {
        this.taker = taker;
        Arrays.setAll(rings, unused -> new ExpandableRingBuffer(0, ExpandableRingBuffer.MAX_CAPACITY, false));
    }

    /** It takes more, but the sender should bring no new rows. */
    boolean isFull() {
        return bytes >= FULL_BYTES;
    }

    void add(int seat, long tag, Action row, long nowNs, long pauseNs) {
        entry.putLong(DUE_NS, nowNs + pauseNs);
        entry.putLong(TAG, tag);
        entry.putInt(SEAT, seat);
        out.wrap(entry, ACTION);
        row.write(out);
        int ring = Math.min(rings.length - 1, Long.SIZE - Long.numberOfLeadingZeros(pauseNs / 1_000_000));
        if (!rings[ring].append(entry, 0, out.offset())) {
            throw new LoadException("too many rows wait for a retry", null);
        }
        bytes += out.offset();
    }

    /** Offers the taker up to {@code limit} due rows of each ring, and returns when to call again. */
    long drain(long nowNs, int limit) {
        turnNs = nowNs;
        dueNs = Long.MAX_VALUE;
        for (int i = 0; bytes > 0 && i < rings.length; i++) {
            left = limit;
            rings[i].consume(onEntry, Integer.MAX_VALUE);
        }
        return dueNs;
    }

    private boolean onEntry(MutableDirectBuffer buffer, int offset, int length, int headOffset) {
        long ownDueNs = buffer.getLong(offset + DUE_NS);
        if (ownDueNs > turnNs || left-- == 0) {
            dueNs = Math.min(dueNs, ownDueNs);
            return false;
        }
        action.read(in.wrap(buffer, offset + ACTION, length - ACTION));
        if (!taker.take(buffer.getInt(offset + SEAT), buffer.getLong(offset + TAG), action)) {
            dueNs = Math.min(dueNs, turnNs + REFUSED_PAUSE_NS);
            return false;
        }
        bytes -= length;
        return true;
    }
}
