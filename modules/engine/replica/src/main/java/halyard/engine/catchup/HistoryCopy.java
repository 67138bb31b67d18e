package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.events.EventBlock;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.CopyHistoryEncoder;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import org.agrona.DirectBuffer;

/** Copies the part of the history that this replica lacks from a peer, at a pace that leaves live acks alone. */
abstract class HistoryCopy extends PeerCall {
    static final int CHUNKS_IN_FLIGHT = 32;
    private static final long BYTES_PER_MS = 96 << 10;

    /** How far ahead of what has arrived the peer may send. */
    final long window;

    private long upTo;
    private long nextOffset;
    private long nextGrantNs;

    HistoryCopy(MatcherParts parts, Site peer) {
        super(parts, peer);
        window = (long) CHUNKS_IN_FLIGHT * parts.settings().chunkBytes();
    }

    static long timeForNs(long bytes) {
        return bytes * 1_000_000 / BYTES_PER_MS;
    }

    /** The offset that the history must reach. */
    abstract long goal();

    /** The offset of the next block that is needed. */
    abstract long reached();

    boolean isBackedUp() {
        return parts.history().isBackedUp() || parts.matcher().historyCheck().isBackedUp();
    }

    void take(DirectBuffer frame, int block, int length) {
        parts.history().append(frame, block, length);
    }

    void onGoalReached() {
        end();
    }

    @Override
    void proceed(long nowNs) {
        if (reached() >= goal()) {
            onGoalReached();
            return;
        }
        long granted = Math.max(upTo, reached());
        long wanted = Math.min(goal(), Math.min(reached() + window, granted + window / 4));
        if (wanted > granted && nowNs >= nextGrantNs && !isBackedUp()) {
            nextGrantNs = nowNs + timeForNs(wanted - granted);
            nextOffset = upTo == 0 ? reached() : nextOffset;
            upTo = wanted;
            send(new CopyHistoryEncoder()
                    .wrapAndApplyHeader(claim(), 0, header)
                    .historyOffset(reached())
                    .upTo(upTo)
                    .limit());
        }
    }

    @Override
    boolean isServedBy(ReplicaStatusDecoder status) {
        return super.isServedBy(status) && status.historyOffset() + status.lagBytes() > reached();
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId != EventsDecoder.TEMPLATE_ID) {
            return;
        }
        var events = new EventsDecoder().wrapAndApplyHeader(frame, 0, headerIn);
        int first = events.limit() + Integer.BYTES;
        if (events.historyOffset() != nextOffset || !holdsIntactBlocks(frame, first)) {
            end();
            return;
        }
        nextOffset += frame.capacity() - first;
        for (int block = first; block < frame.capacity(); block += EventBlock.length(frame, block)) {
            if (events.historyOffset() + block - first == reached() && reached() < goal()) {
                take(frame, block, EventBlock.length(frame, block));
            }
        }
    }
}
