package halyard.engine;

import halyard.orders.Site;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import org.agrona.DirectBuffer;

/** Fetches a damaged block of the history from a peer, whose bytes are the same. */
final class HistoryRepair extends PeerCall {
    private final long offset;
    private boolean asked;

    HistoryRepair(MatcherParts parts, Site peer, long offset) {
        super(parts, peer);
        this.offset = offset;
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
        }
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId == HistoryPageDecoder.TEMPLATE_ID) {
            int blocks = new HistoryPageDecoder()
                            .wrapAndApplyHeader(frame, 0, headerIn)
                            .limit()
                    + Integer.BYTES;
            if (holdsIntactBlocks(frame, blocks)) {
                parts.loop().log("repairs its history at byte " + offset + " from " + peer);
                parts.history().repair(offset, frame, blocks, frame.capacity() - blocks);
            }
        }
        end();
    }
}
