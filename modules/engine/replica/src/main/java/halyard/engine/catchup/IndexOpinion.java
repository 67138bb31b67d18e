package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.history.DigestAt;
import halyard.history.IndexExchange;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.FilePartDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Asks the third replica whether its index says the same as a file that was copied. No checksum shows bad memory. */
final class IndexOpinion extends IndexCall {
    static final int LENGTH = 2 * Long.BYTES;

    private final IndexExchange.Claim claim;
    private boolean hasAsked;
    private @Nullable DigestAt answer;

    IndexOpinion(MatcherParts parts, Site peer, IndexExchange.Claim claim) {
        super(parts, peer);
        this.claim = claim;
    }

    /** Null if the peer couldn't tell. */
    @Nullable
    DigestAt answer() {
        return answer;
    }

    boolean differs() {
        return answer != null && claim.isRefutedBy(answer);
    }

    @Override
    void proceed(long nowNs) {
        if (hasHeardPeer() && !hasAsked) {
            hasAsked = true;
            request(claim.question(), LENGTH);
        }
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId == FilePartDecoder.TEMPLATE_ID) {
            var bytes = new UnsafeBuffer(new byte[LENGTH]);
            new FilePartDecoder().wrapAndApplyHeader(frame, 0, headerIn).getBytes(bytes, 0, LENGTH);
            answer = new DigestAt(bytes.getLong(Long.BYTES), bytes.getLong(0));
        }
        end();
    }
}
