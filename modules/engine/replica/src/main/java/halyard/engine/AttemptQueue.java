package halyard.engine;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import java.util.ArrayDeque;
import org.agrona.ExpandableArrayBuffer;

/**
 * Attempts in the order that they came. They wait as packed bytes and are unpacked a group at a time, because a long
 * queue of objects costs more in cache misses than sequencing does, and a backlog would then feed itself.
 */
final class AttemptQueue {
    private static final int MAX_IDLE_BYTES = 256 << 10;

    private final Unpacker unpacker;
    private final ArrayDeque<Attempt> unpacked = new ArrayDeque<>();
    private final ArrayDeque<Replies> senders = new ArrayDeque<>();
    private ExpandableArrayBuffer packed = new ExpandableArrayBuffer();
    private int start;
    private int end;

    /** What all the queues of a replica share. */
    static final class Unpacker {
        private final ByteWriter out = new ByteWriter();
        private final ByteReader in = new ByteReader();
        private final ArrayDeque<Attempt> spare = new ArrayDeque<>();
        private final Lookahead lookahead;

        Unpacker(Lookahead lookahead) {
            this.lookahead = lookahead;
        }
    }

    AttemptQueue(Unpacker unpacker) {
        this.unpacker = unpacker;
    }

    int size() {
        return unpacked.size() + senders.size();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    void add(Attempt attempt, long nowNs) {
        ByteWriter out = unpacker.out.wrap(packed, end);
        out.writeWord(attempt.number, Long.BYTES);
        out.writeWord(attempt.arrivedNs, Long.BYTES);
        out.writeWord(attempt.lifeNs, Long.BYTES);
        out.writeWord(nowNs, Long.BYTES);
        out.writeByte(attempt.resubmission ? 1 : 0);
        out.writeVarLong(attempt.graceMs);
        attempt.action.write(out);
        end = out.offset();
        senders.addLast(attempt.replies);
    }

    /** Valid until it is removed. */
    Attempt first() {
        if (unpacked.isEmpty()) {
            unpackGroup();
        }
        return unpacked.getFirst();
    }

    void removeFirst() {
        unpacker.spare.addLast(unpacked.removeFirst());
    }

    private void unpackGroup() {
        ByteReader in = unpacker.in.wrap(packed, start, end - start);
        while (unpacked.size() < Lookahead.GROUP && !senders.isEmpty()) {
            Replies sender = senders.removeFirst();
            Attempt attempt = unpacker.spare.isEmpty() ? new Attempt(sender) : unpacker.spare.removeLast();
            attempt.replies = sender;
            attempt.number = in.readWord(Long.BYTES);
            attempt.arrivedNs = in.readWord(Long.BYTES);
            attempt.lifeNs = in.readWord(Long.BYTES);
            attempt.queuedNs = in.readWord(Long.BYTES);
            attempt.resubmission = in.readByte() != 0;
            attempt.graceMs = in.readVarInt();
            attempt.action.read(in);
            unpacked.addLast(attempt);
            unpacker.lookahead.add(attempt.action);
        }
        unpacker.lookahead.load();
        start = in.offset();
        if (start >= end - start) {
            System.arraycopy(packed.byteArray(), start, packed.byteArray(), 0, end - start);
            end -= start;
            start = 0;
        }
        if (end == 0 && packed.capacity() > MAX_IDLE_BYTES) {
            packed = new ExpandableArrayBuffer();
        }
    }
}
