package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.history.IndexExchange;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.FilePartDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Asks the third replica whether its index says the same as a file that was copied. No checksum shows bad memory. */
final class IndexOpinion extends IndexCall {
    private final IndexExchange.Claim claim;
    private boolean hasAsked;
    private boolean differs;

    IndexOpinion(MatcherParts parts, Site peer, IndexExchange.Claim claim) {
        super(parts, peer);
        this.claim = claim;
    }

    /** False too if the peer couldn't tell. */
    boolean differs() {
        return differs;
    }

    @Override
    void proceed(long nowNs) {
        if (hasHeardPeer() && !hasAsked) {
            hasAsked = true;
            request(claim.question(), Long.BYTES);
        }
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId == FilePartDecoder.TEMPLATE_ID) {
            var digest = new UnsafeBuffer(new byte[Long.BYTES]);
            new FilePartDecoder().wrapAndApplyHeader(frame, 0, headerIn).getBytes(digest, 0, Long.BYTES);
            differs = digest.getLong(0) != claim.digest();
        }
        end();
    }
}
