package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.events.EventBlock;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a damaged block of the history from a peer, whose bytes are the same. Replicas may not yet have compared their
 * digests of the latest events, so for those it asks the other peer too, and takes only what both have.
 */
final class HistoryRepair extends PeerCall {
    private static final int MARKS_IN_DOUBT = 2;

    private final long offset;
    private final boolean mends;
    private boolean asked;
    private byte @Nullable [] page;
    private @Nullable HistoryRepair secondOpinion;

    HistoryRepair(MatcherParts parts, Site peer, long offset) {
        this(parts, peer, offset, true);
    }

    private HistoryRepair(MatcherParts parts, Site peer, long offset, boolean mends) {
        super(parts, peer);
        this.offset = offset;
        this.mends = mends;
    }

    @Override
    boolean isOver() {
        if (super.isOver() && secondOpinion != null) {
            secondOpinion.end();
        }
        return super.isOver();
    }

    @Override
    void proceed(long nowNs) {
        if (!asked) {
            asked = true;
            send(new ReadHistoryEncoder()
                    .wrapAndApplyHeader(claim(), 0, header)
                    .request(0)
                    .position(0)
                    .historyOffset(offset)
                    .limit());
        } else if (page != null && secondOpinion != null) {
            secondOpinion.work(nowNs);
            if (secondOpinion.isOver() || secondOpinion.isStalled(nowNs)) {
                mend(page, secondOpinion.page);
            }
        }
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        int blocks = templateId == HistoryPageDecoder.TEMPLATE_ID
                ? new HistoryPageDecoder()
                                .wrapAndApplyHeader(frame, 0, headerIn)
                                .limit()
                        + Integer.BYTES
                : frame.capacity();
        if (page != null || !holdsIntactBlocks(frame, blocks)) {
            end();
            return;
        }
        page = new byte[frame.capacity() - blocks];
        frame.getBytes(blocks, page);
        if (!mends) {
            end();
        } else if (reachesLatestEvents(new UnsafeBuffer(page))) {
            secondOpinion = new HistoryRepair(parts, otherPeer(parts, peer), offset, false);
        } else {
            mend(page, null);
        }
    }

    private boolean reachesLatestEvents(DirectBuffer blocks) {
        long position = 0;
        for (int block = 0; block < blocks.capacity(); block += EventBlock.length(blocks, block)) {
            position = EventBlock.lastCompletePosition(blocks, block);
        }
        return parts.matcher().state().position - position
                < (long) MARKS_IN_DOUBT * parts.settings().markEvery();
    }

    /** The history takes only whole blocks. */
    private void mend(byte[] blocks, byte @Nullable [] others) {
        int differsAt = others == null ? -1 : Arrays.mismatch(blocks, others);
        int length = differsAt < 0 ? blocks.length : differsAt;
        var bytes = new UnsafeBuffer(blocks);
        if (length < EventBlock.length(bytes, 0)) {
            parts.loop().log("can't repair its history at byte " + offset + " while its peers' differ there");
        } else {
            parts.loop().log("repairs its history at byte " + offset + " from " + peer);
            parts.history().repair(offset, bytes, 0, length);
        }
        end();
    }
}
