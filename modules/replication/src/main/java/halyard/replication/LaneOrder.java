package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.replication.sbe.EntriesDecoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.TicketDecoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Hands on the frames of a link and its {@link Lanes}. Batches keep the order in which they were sent, and never pass a
 * status. A status may pass batches.
 */
final class LaneOrder {
    /** The lane number of the link itself. */
    static final int LINK = 0;

    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int MAX_TICKETS = 1 << 16;

    private final long maxParkedBytes;
    private final Consumer<DirectBuffer> reader;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    /** The lane of each frame that is due. */
    private final IntArrayQueue tickets = new IntArrayQueue();

    private final List<ArrayDeque<byte[]>> parked = Stream.generate(() -> new ArrayDeque<byte[]>())
            .limit(Lanes.COUNT + 1)
            .toList();
    private long parkedBytes;
    private long movedNs;

    LaneOrder(long maxParkedBytes, Consumer<DirectBuffer> reader) {
        this.maxParkedBytes = maxParkedBytes;
        this.reader = reader;
    }

    /** How long the frame that is due has been awaited. */
    long stalledNs(long nowNs) {
        return tickets.isEmpty() ? 0 : nowNs - movedNs;
    }

    void excuse(long pauseNs) {
        movedNs += pauseNs;
    }

    void onFrame(int lane, DirectBuffer frame, long nowNs) {
        int template = frame.capacity() > BODY ? header.wrap(frame, 0).templateId() : 0;
        if (template == TicketDecoder.TEMPLATE_ID) {
            if (lane == LINK) {
                expect(laneNamedBy(frame), nowNs);
            }
        } else if (lane != LINK) {
            take(lane, frame, nowNs);
        } else if (template == EntriesDecoder.TEMPLATE_ID && !tickets.isEmpty()) {
            expect(LINK, nowNs);
            take(LINK, frame, nowNs);
        } else {
            reader.accept(frame);
        }
        while (!tickets.isEmpty() && !parked.get(tickets.peekInt()).isEmpty()) {
            byte[] due = parked.get(tickets.peekInt()).remove();
            parkedBytes -= due.length;
            handOn(new UnsafeBuffer(due), nowNs);
        }
    }

    private static int laneNamedBy(DirectBuffer ticket) {
        int lane = ticket.getByte(BODY + TicketDecoder.laneEncodingOffset());
        if (lane < 1 || lane > Lanes.COUNT) {
            throw new MalformedDataException("its ticket names no lane");
        }
        return lane;
    }

    private void expect(int lane, long nowNs) {
        if (tickets.size() == MAX_TICKETS) {
            throw new MalformedDataException("too many of its frames are overdue");
        }
        movedNs = tickets.isEmpty() ? nowNs : movedNs;
        tickets.addInt(lane);
    }

    private void take(int lane, DirectBuffer frame, long nowNs) {
        if (!tickets.isEmpty() && tickets.peekInt() == lane) {
            handOn(frame, nowNs);
            return;
        }
        parkedBytes += frame.capacity();
        if (parkedBytes > maxParkedBytes || !Intake.isWellFormed(frame)) {
            throw new MalformedDataException("its lanes ran too far ahead, or carried more than batches");
        }
        byte[] copy = new byte[frame.capacity()];
        frame.getBytes(0, copy);
        parked.get(lane).add(copy);
    }

    private void handOn(DirectBuffer frame, long nowNs) {
        tickets.pollInt();
        movedNs = nowNs;
        reader.accept(frame);
    }
}
