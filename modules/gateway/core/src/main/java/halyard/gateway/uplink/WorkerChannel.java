package halyard.gateway.uplink;

import halyard.runtime.Link;
import halyard.runtime.Mailbox;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.MutableDirectBuffer;

/** A worker's end of its channel to one replica. {@link CarriedChannel} is the uplink's. */
final class WorkerChannel implements Link {
    final int tag;
    final ReplicaLink owner;
    /** The uplink writes it. */
    final AtomicLong bytesCarried = new AtomicLong();

    private final WorkerPort port;
    private final WorkerMailboxes mailboxes;
    private final Mailbox.Sender requests;
    private final SharedLink link;
    private long bytesSent;
    private boolean isClosed;

    WorkerChannel(WorkerPort port, WorkerMailboxes mailboxes, SharedLink link, int tag, ReplicaLink owner) {
        this.port = port;
        this.mailboxes = mailboxes;
        this.link = link;
        this.tag = tag;
        this.owner = owner;
        requests = mailboxes.requests.sender;
    }

    void onOpen(CreditPool orders, CreditPool urgent) {
        if (!isClosed) {
            owner.onOpen(this, orders, urgent);
        }
    }

    void onEnded() {
        if (!isClosed) {
            owner.onEnded();
        }
    }

    @Override
    public boolean isOpen() {
        return !isClosed;
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        return requests.claim(maxLength);
    }

    @Override
    public void commit(int length) {
        if (!isClosed) {
            requests.commit(tag, length);
            bytesSent += length;
            port.sendSoon();
        }
    }

    @Override
    public void flush() {
        requests.flush();
    }

    /** All that is ahead of the next frame, whichever worker sent it. */
    @Override
    public int backlog() {
        return (int) Math.min(Integer.MAX_VALUE, bytesSent - bytesCarried.get() + link.backlog());
    }

    /** Its owner hears nothing more. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            port.forget(this);
            requests.post(() -> mailboxes.close(tag));
            port.sendSoon();
        }
    }
}
