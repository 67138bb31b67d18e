package halyard.engine;

import halyard.engine.sequencer.Convoy;
import halyard.runtime.Link;
import halyard.runtime.Mailbox;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * A caller's link as the matcher's thread has it. The sequencer's thread owns the socket, so frames pass through the
 * {@link Crossing} both ways. The methods of {@link Link} are for the matcher's thread.
 */
public final class RelayedLink implements Link {
    public final int id;
    /** The sequencer's own replies on the socket. */
    public final Replies direct;

    /** For the sequencer's thread: each session's latest on this link. */
    public final Int2ObjectHashMap<Convoy> convoys = new Int2ObjectHashMap<>();

    private final Link socket;
    private final Mailbox.Sender toSequencer;

    // The sequencer's thread writes these.
    private long passedOn;
    private long requestBytesSent;
    private boolean unsettled;
    private volatile long leftProcess;

    // The matcher's thread writes these.
    private long committed;
    private boolean open = true;
    private volatile long requestBytesRead;

    public RelayedLink(int id, Link socket, Crossing crossing) {
        this.id = id;
        this.socket = socket;
        direct = new Replies(socket);
        toSequencer = crossing.news.sender;
    }

    /** For the sequencer's thread: whether the socket had taken all when it was last asked. */
    public boolean isSettled() {
        return !unsettled;
    }

    /** For the sequencer's thread: sends a frame of the matcher's. */
    public void passOn(DirectBuffer frame) {
        socket.claim(frame.capacity()).putBytes(0, frame, 0, frame.capacity());
        socket.commit(frame.capacity());
        passedOn += frame.capacity();
        unsettled = true;
    }

    /** For the sequencer's thread: flushes those frames, and lets the matcher see how many the socket has taken. */
    public void settle() {
        socket.flush();
        int backlog = socket.backlog();
        unsettled = backlog > 0;
        leftProcess = passedOn - backlog;
    }

    /** For the sequencer's thread: counts a request, and returns the bytes of those that the matcher has yet to read. */
    public long onRequestSent(int length) {
        requestBytesSent += length;
        return requestBytesSent - requestBytesRead;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    public void onRequestRead(int length) {
        requestBytesRead += length;
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        return toSequencer.claim(maxLength);
    }

    @Override
    public void commit(int length) {
        if (open) {
            toSequencer.commit(id, length);
            committed += length;
        }
    }

    @Override
    public void flush() {
        toSequencer.flush();
    }

    @Override
    public int backlog() {
        return (int) Math.min(Integer.MAX_VALUE, committed - leftProcess);
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            toSequencer.post(socket::close);
        }
    }
}
