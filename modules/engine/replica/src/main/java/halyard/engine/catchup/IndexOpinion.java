package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.history.DigestAt;
import halyard.history.IndexExchange;
import halyard.history.IndexExchange.Opinion;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.FilePartDecoder;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Asks the third replica whether its index says the same as a file that was copied. No checksum shows bad memory. */
final class IndexOpinion extends IndexCall {
    /** An answer is a digest, its offset, and then the edges. */
    private static final int LEAST_LENGTH = 2 * Long.BYTES;

    private final IndexExchange.Claim claim;
    private boolean hasAsked;
    private @Nullable Opinion answer;

    IndexOpinion(MatcherParts parts, Site peer, IndexExchange.Claim claim) {
        super(parts, peer);
        this.claim = claim;
    }

    static byte[] encode(Opinion opinion) {
        var bytes = ByteBuffer.allocate(LEAST_LENGTH + opinion.edges().size() * Long.BYTES);
        bytes.putLong(opinion.summary().digest()).putLong(opinion.summary().offset());
        opinion.edges().forEach(bytes::putLong);
        return bytes.array();
    }

    private static Opinion decode(byte[] bytes) {
        LongBuffer words = ByteBuffer.wrap(bytes).asLongBuffer();
        long digest = words.get();
        var summary = new DigestAt(words.get(), digest);
        return new Opinion(
                summary,
                IntStream.range(words.position(), words.limit())
                        .mapToObj(words::get)
                        .toList());
    }

    /** Null if the peer couldn't tell. */
    @Nullable
    Opinion answer() {
        return answer;
    }

    boolean differs() {
        return answer != null && claim.isRefutedBy(answer);
    }

    @Override
    void proceed(long nowNs) {
        if (hasHeardPeer() && !hasAsked) {
            hasAsked = true;
            request(claim.question(), LEAST_LENGTH);
        }
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId == FilePartDecoder.TEMPLATE_ID) {
            var part = new FilePartDecoder().wrapAndApplyHeader(frame, 0, headerIn);
            byte[] bytes = new byte[part.bytesLength()];
            part.getBytes(bytes, 0, bytes.length);
            answer = bytes.length < LEAST_LENGTH ? null : decode(bytes);
        }
        end();
    }
}
