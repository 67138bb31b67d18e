package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.PledgeDecoder;
import halyard.replication.sbe.PledgeEncoder;
import halyard.replication.sbe.PledgeStep;
import halyard.replication.sbe.StatusDecoder;
import halyard.runtime.Link;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What this replica and one peer have told each other about {@link Pledges}. Like a status, the message says where its
 * sender stands. Each link begins as if both had sent an empty one, so none is sent while all three replicas are well.
 */
final class PledgeLine {
    private static final int BODY_AT = MessageHeaderEncoder.ENCODED_LENGTH;
    private static final int LENGTH = BODY_AT + PledgeEncoder.BLOCK_LENGTH;
    private static final byte[] EMPTY = new byte[PledgeEncoder.BLOCK_LENGTH];

    final Peer peer;
    /** The peer's last message on the present link. */
    final PledgeDecoder said = new PledgeDecoder();

    /** The peer's pledge that this process holds, or 0. It outlasts the link. */
    long held;

    long heldKeeper;
    int heldTenancy;
    int heldIncarnation;
    /** While this replica recovers: an earlier life's pledge that the peer holds, or 0. It outlasts the link. */
    long owed;

    /** Whether the peer may be a new tenant, whose last status on this link had to wait for a {@link Recall}. */
    boolean awaitsRecall;

    private final Timeouts timeouts;
    private final UnsafeBuffer saidBytes = new UnsafeBuffer(EMPTY.clone());
    private final UnsafeBuffer next = new UnsafeBuffer(EMPTY.clone());
    private final UnsafeBuffer sent = new UnsafeBuffer(EMPTY.clone());
    private final PledgeEncoder encoder = new PledgeEncoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private boolean hasSentAnything;
    private long repeatNs;
    private boolean isHeardOnLink;
    /** As of its last status. It outlasts the link. */
    private boolean isStuck;

    private long heardNs = -Timeouts.FOREVER_NS;

    PledgeLine(Peer peer, Timeouts timeouts) {
        this.peer = peer;
        this.timeouts = timeouts;
        said.wrap(saidBytes, 0, PledgeDecoder.BLOCK_LENGTH, PledgeDecoder.SCHEMA_VERSION);
    }

    /** Whether the peer is speaking and can store what it says, even if one of the two shuns the other. */
    boolean isPresent(long nowNs) {
        return isHeardOnLink && !isStuck && silenceNs(nowNs) < timeouts.unansweredNs();
    }

    boolean isLost(long nowNs) {
        return isStuck || silenceNs(nowNs) >= timeouts.deadLinkNs();
    }

    boolean isShunning() {
        return said.shunsRaw() != 0;
    }

    /** Whether there is nothing to hold, to answer or to take back. */
    boolean isIdle() {
        return held == 0 && said.stepRaw() == PledgeStep.NONE.value() && !isShunning() && !hasSentAnything;
    }

    void onStatus(StatusDecoder status, long nowNs) {
        isStuck = Peer.isStuck(status);
        onHeard(nowNs);
    }

    private void onHeard(long nowNs) {
        isHeardOnLink = true;
        heardNs = nowNs;
    }

    void read(DirectBuffer frame, long nowNs) {
        int step = frame.capacity() < LENGTH ? -1 : frame.getByte(BODY_AT + PledgeDecoder.stepEncodingOffset());
        if (step < 0 || step > PledgeStep.END.value()) {
            throw new MalformedDataException("its pledge is cut short, or has an unknown code");
        }
        saidBytes.putBytes(0, frame, BODY_AT, PledgeDecoder.BLOCK_LENGTH);
        isStuck &= !isShunning(); // No status will say that it has mended.
        onHeard(nowNs);
    }

    void forget() {
        saidBytes.putBytes(0, EMPTY);
        sent.putBytes(0, EMPTY);
        hasSentAnything = false;
        isHeardOnLink = false;
        awaitsRecall = false;
    }

    /** An empty message, to be filled in for {@link #send}. */
    PledgeEncoder begin() {
        next.putBytes(0, EMPTY);
        return encoder.wrap(next, 0);
    }

    /** Sends the message if it has changed, and as a heartbeat if it takes the place of the status. */
    void send(Link link, boolean isHeartbeat, long nowNs) {
        boolean isDue = isHeartbeat && nowNs >= repeatNs && link.backlog() == 0;
        if (isDue || !Arrays.equals(next.byteArray(), sent.byteArray())) {
            repeatNs = nowNs + timeouts.heartbeatNs();
            sent.putBytes(0, next.byteArray());
            hasSentAnything = !Arrays.equals(sent.byteArray(), EMPTY);
            encoder.wrapAndApplyHeader(link.claim(LENGTH), 0, header).buffer().putBytes(BODY_AT, sent.byteArray());
            link.commit(LENGTH);
        }
    }

    /** Parcels count too, since a full network holds statuses up. */
    private long silenceNs(long nowNs) {
        return nowNs - Math.max(heardNs, peer.parcelNs);
    }
}
