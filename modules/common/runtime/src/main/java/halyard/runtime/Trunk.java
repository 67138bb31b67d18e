package halyard.runtime;

import java.util.ArrayDeque;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One connection that carries {@link Strand}s. Each frame starts with its strand's number, or opens or closes a strand.
 * Only the end that dialled opens them, and the connection ends with the last.
 */
final class Trunk implements LinkHandler {
    static final int HEADER_LENGTH = Integer.BYTES;

    // In place of a strand's number. The number follows, and then a listener's.
    private static final int OPEN = -1;
    private static final int CLOSE = -2;
    private static final int SIGNAL_LENGTH = 3 * Integer.BYTES;

    /** So much is worth a packet of its own. Less waits for the other strands, until the end of the turn. */
    private static final int PACKET_BYTES = 8 << 10;

    /** What a closed strand leaves unsent is in nobody's backlog, so this bounds it. */
    private static final int MAX_BACKLOG_AT_CLOSE = 64 << 20;

    private final Trunks trunks;
    private final Link link;
    private final boolean wasDialled;
    private final Int2ObjectHashMap<Strand> strands = new Int2ObjectHashMap<>();
    private final UnsafeBuffer claimed = new UnsafeBuffer();
    private final UnsafeBuffer received = new UnsafeBuffer();

    // The frames that the operating system may not have taken, oldest first.
    private final ArrayDeque<Strand> queuedBy = new ArrayDeque<>();
    private final IntArrayQueue queuedLengths = new IntArrayQueue();
    private long queuedBytes;

    private MutableDirectBuffer claimedFrame = claimed;
    private boolean isStalled;
    private boolean awaitsFlush;
    private int lastNumber;
    private long heardNs;

    private Trunk(Trunks trunks, Link link, boolean wasDialled) {
        this.trunks = trunks;
        this.link = link;
        this.wasDialled = wasDialled;
        heardNs = trunks.nanoTime();
    }

    static Trunk dialled(Trunks trunks, Link link) {
        return new Trunk(trunks, link, true);
    }

    static Trunk accepted(Trunks trunks, Link link) {
        return new Trunk(trunks, link, false);
    }

    /** No frame of the venue's protocols starts like this. */
    static boolean opensStrand(DirectBuffer frame) {
        return frame.capacity() == SIGNAL_LENGTH && frame.getInt(0) == OPEN;
    }

    Link link() {
        return link;
    }

    boolean isOpen() {
        return link.isOpen();
    }

    boolean wasHeardSince(long timeNs) {
        return isOpen() && heardNs >= timeNs && lastNumber < Integer.MAX_VALUE / 2;
    }

    void open(Strand strand) {
        strands.put(++lastNumber, strand);
        signal(OPEN, lastNumber, strand.listener);
        strand.onDialled(this, lastNumber);
    }

    void close(int number) {
        strands.remove(number);
        signal(CLOSE, number, 0);
        if (link.backlog() > MAX_BACKLOG_AT_CLOSE) {
            link.close();
        } else if (wasDialled) {
            closeIfEmpty();
        } else if (strands.isEmpty()) {
            // A strand that is refused each time must not shut out those that open right behind it.
            trunks.defer(this::closeIfEmpty);
        }
    }

    void closeIfEmpty() {
        if (strands.isEmpty()) {
            link.close();
        }
    }

    MutableDirectBuffer claim(int maxLength) {
        claimedFrame = link.claim(HEADER_LENGTH + maxLength);
        claimed.wrap(claimedFrame, HEADER_LENGTH, maxLength);
        return claimed;
    }

    void commit(Strand strand, int number, int length) {
        claimedFrame.putInt(0, number);
        link.commit(HEADER_LENGTH + length);
        int onWire = FrameReader.HEADER_LENGTH + HEADER_LENGTH + length;
        queuedBy.add(strand);
        queuedLengths.addInt(onWire);
        queuedBytes += onWire;
        strand.backlog += onWire;
        if (!awaitsFlush) {
            awaitsFlush = true;
            trunks.flushLater(this);
        }
    }

    void flushIfWorthAPacket() {
        if (queuedBytes >= PACKET_BYTES) {
            flush();
        }
    }

    void finishTurn() {
        awaitsFlush = false;
        flush();
    }

    /** Asking the link has it take another turn once it has drained, which a small backlog is not worth. */
    void refreshBacklogs() {
        if (isStalled || queuedBytes >= PACKET_BYTES) {
            forgetTaken();
        }
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        heardNs = trunks.nanoTime();
        int number = length < HEADER_LENGTH ? 0 : frame.getInt(0);
        if (wasDialled && number > lastNumber) {
            // A release from before trunks refuses without a strand's number, and its frame tells which it is.
            List.copyOf(strands.values()).forEach(strand -> strand.deliver(frame));
            link.close();
        } else if (number > 0) {
            Strand strand = strands.get(number);
            if (strand != null) {
                received.wrap(frame, HEADER_LENGTH, length - HEADER_LENGTH);
                strand.deliver(received);
            }
        } else if (number == CLOSE && length == SIGNAL_LENGTH) {
            Strand strand = strands.remove(frame.getInt(Integer.BYTES));
            closeIfEmpty();
            if (strand != null) {
                strand.onEnded();
            }
        } else if (!wasDialled && opensStrand(frame) && frame.getInt(Integer.BYTES) > lastNumber) {
            lastNumber = frame.getInt(Integer.BYTES);
            accept(lastNumber, frame.getInt(2 * Integer.BYTES));
        } else {
            link.close();
        }
    }

    @Override
    public void onClosed(Link closed) {
        List<Strand> ended = List.copyOf(strands.values());
        strands.clear();
        ended.forEach(Strand::onEnded);
    }

    private void accept(int number, int wanted) {
        Trunks.Listener listener = trunks.listener(wanted);
        if (listener == null) {
            close(number);
        } else {
            var strand = new Strand(trunks, wanted, listener.maxFrameLength(), null);
            strands.put(number, strand);
            strand.onAccepted(this, number, listener.acceptor());
        }
    }

    private void signal(int kind, int number, int listener) {
        MutableDirectBuffer frame = link.claim(SIGNAL_LENGTH);
        frame.putInt(0, kind);
        frame.putInt(Integer.BYTES, number);
        frame.putInt(2 * Integer.BYTES, listener);
        link.commit(SIGNAL_LENGTH);
    }

    private void flush() {
        link.flush();
        forgetTaken();
        isStalled = queuedBytes > 0;
    }

    private void forgetTaken() {
        int left = link.backlog();
        while (queuedBytes > 0 && queuedBytes - queuedLengths.peekInt() >= left) {
            int length = queuedLengths.pollInt();
            queuedBytes -= length;
            queuedBy.remove().backlog -= length;
        }
    }
}
