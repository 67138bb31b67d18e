package halyard.gateway.uplink;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.shardprotocol.SubmitEntry;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.SubmitsEncoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A Submits message that is being filled. */
final class SubmitBatch {
    /** A primary works on one message while the next is being filled. */
    private static final int FULL_BYTES = 8 << 10;

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[FULL_BYTES + SubmitEntry.MAX_ENCODED_LENGTH]);
    private final SubmitsEncoder message =
            new SubmitsEncoder().wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder());
    private final int start = message.limit() + SubmitsEncoder.attemptsHeaderLength();
    private final ByteWriter out = new ByteWriter().wrap(frame, start);
    private final SubmitEntry entry = new SubmitEntry();
    private int epoch;
    private long sentNs;

    boolean tellsFirstOrders;

    boolean isEmpty() {
        return out.offset() == start;
    }

    boolean isFull() {
        return out.offset() >= FULL_BYTES;
    }

    boolean suits(Submission attempt) {
        return isEmpty() || attempt.epoch == epoch;
    }

    void add(Submission attempt, long nowNs) {
        if (isEmpty()) {
            epoch = attempt.epoch;
            sentNs = nowNs;
            message.epoch(epoch).sentNs(sentNs);
        }
        entry.attempt = attempt.number;
        entry.resubmission = attempt.resubmission;
        entry.graceMs = attempt.graceMs;
        entry.generation = attempt.generation;
        entry.keepsGuard = attempt.keepsGuard;
        entry.firstOrderSeen = tellsFirstOrders ? attempt.firstOrderSeen : SubmitEntry.NOT_FIRST;
        entry.followsMassCancel = attempt.followsMassCancel;
        entry.naming = attempt.action.hasRef() ? attempt.naming : null;
        entry.mayBeRoot = attempt.naming != null && entry.naming == null;
        entry.lifeNs = attempt.expiresNs - sentNs;
        entry.write(out);
        ByteReader encoded = attempt.encoded;
        if (encoded == null) {
            attempt.action.write(out);
        } else {
            out.copy(encoded, encoded.offset(), encoded.offset() + encoded.remaining());
        }
    }

    DirectBuffer frame() {
        return frame;
    }

    /** Ends the message, which stays in {@link #frame} until the next is begun. Returns its length. */
    int finish() {
        int length = out.offset();
        frame.putInt(message.limit(), length - start, ByteOrder.LITTLE_ENDIAN);
        out.wrap(frame, start);
        return length;
    }
}
