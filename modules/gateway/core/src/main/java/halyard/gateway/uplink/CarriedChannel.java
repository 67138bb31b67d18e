package halyard.gateway.uplink;

import halyard.runtime.Link;
import halyard.shardprotocol.ChannelLink;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The uplink's end of a {@link WorkerChannel}. Frames pass through as they are, so a new kind of request needs no code here. */
final class CarriedChannel {
    /** The uplink's own, on the worker's behalf. */
    final LinkRequests requests = new LinkRequests();

    private final WorkerMailboxes worker;
    private final WorkerChannel workersEnd;
    private final SharedLink link;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private int number;
    /** Set while the worker hears the replica. */
    private @Nullable WorkerStream stream;
    /** The replica's first status on a channel comes behind what the worker must know before it. */
    private boolean hasHadStatus;

    CarriedChannel(WorkerMailboxes worker, WorkerChannel workersEnd, SharedLink link) {
        this.worker = worker;
        this.workersEnd = workersEnd;
        this.link = link;
    }

    /** When the uplink read a status that it has passed on. */
    static long readNsOf(DirectBuffer status) {
        return status.getLong(status.capacity() - Long.BYTES);
    }

    void open(Link socket, int given, SharedStream shared, CreditPool orders, CreditPool urgent) {
        number = given;
        requests.use(new ChannelLink(socket, number));
        stream = new WorkerStream(this, shared, worker.sharesEvents);
        worker.post(() -> workersEnd.onOpen(orders, urgent));
    }

    void onLinkLost() {
        requests.use(null);
        end();
    }

    /**
     * Sends the worker nothing more. What it sends until it knows still goes, or that credit would never come back. Returns
     * false if there was nothing to stop.
     */
    boolean cutOff() {
        if (stream == null) {
            return false;
        }
        stream.leave();
        requests.unfollow();
        end();
        return true;
    }

    /** The worker has closed its end. */
    void close() {
        if (stream != null) {
            stream.leave();
        }
        requests.closeChannel();
        link.remove(this, number);
    }

    void onRequest(DirectBuffer frame) {
        if (stream != null) {
            stream.onRequest(header.wrap(frame, 0), frame);
        }
        requests.pass(frame, frame.capacity());
        workersEnd.bytesCarried.setRelease(workersEnd.bytesCarried.getPlain() + frame.capacity());
    }

    /** The frame must be well formed. */
    void onAnswer(MessageHeaderDecoder answer, DirectBuffer frame, long nowNs) {
        if (answer.templateId() == ReplicaStatusDecoder.TEMPLATE_ID) {
            hasHadStatus = true;
            tellStatus(frame, frame.capacity(), nowNs, true);
        } else if (stream != null && stream.passes(answer, frame)) {
            tell(frame, frame.capacity());
        }
    }

    void tellStatus(DirectBuffer status, int length, long readNs, boolean wakes) {
        if (stream != null && hasHadStatus) {
            MutableDirectBuffer copy = claim(length + Long.BYTES);
            copy.putBytes(0, status, 0, length);
            copy.putLong(length, readNs);
            commit(length + Long.BYTES, wakes);
        }
    }

    void tell(DirectBuffer frame, int length) {
        claim(length).putBytes(0, frame, 0, length);
        commit(length, true);
    }

    /** Room for a frame to the worker. */
    MutableDirectBuffer claim(int maxLength) {
        return worker.claim(maxLength);
    }

    void commit(int length, boolean wakes) {
        worker.commit(workersEnd.tag, length, wakes);
    }

    private void end() {
        stream = null;
        worker.post(workersEnd::onEnded);
    }
}
