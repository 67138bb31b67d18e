package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Fills a history that ends before its own checkpoint. No digest covers just that stretch, so it asks both peers, and
 * takes only the blocks that both have. If the second can't give them, the first's word is taken.
 */
final class GapCopy extends HistoryCopy {
    private final ArrayDeque<byte[]> waiting = new ArrayDeque<>();
    private final @Nullable GapCopy secondOpinion;
    private long fetched;

    GapCopy(MatcherParts parts, Site peer) {
        this(parts, peer, new GapCopy(parts, otherPeer(parts, peer), null));
    }

    private GapCopy(MatcherParts parts, Site peer, @Nullable GapCopy secondOpinion) {
        super(parts, peer);
        this.secondOpinion = secondOpinion;
        fetched = parts.history().end();
    }

    @Override
    boolean isOver() {
        if (super.isOver() && secondOpinion != null) {
            secondOpinion.end();
        }
        return super.isOver();
    }

    @Override
    long goal() {
        return parts.matcher().state().historyOffset;
    }

    @Override
    long reached() {
        return fetched;
    }

    @Override
    boolean isBackedUp() {
        return super.isBackedUp() || fetched - parts.history().end() > window;
    }

    @Override
    void take(DirectBuffer frame, int block, int length) {
        byte[] bytes = new byte[length];
        frame.getBytes(block, bytes);
        waiting.add(bytes);
        fetched += length;
    }

    @Override
    void onGoalReached() {
        if (waiting.isEmpty()) {
            end();
        }
    }

    /** The peer tries again, and without it the other's word alone would be taken. */
    @Override
    void onReadFailed() {}

    @Override
    boolean isServedBy(ReplicaStatusDecoder status) {
        return fetched >= goal() ? status.phase() != Phase.DIVERGED : super.isServedBy(status);
    }

    @Override
    void proceed(long nowNs) {
        if (!waiting.isEmpty() || isBackedUp()) {
            excuseWait(nowNs);
        }
        if (secondOpinion != null) {
            secondOpinion.work(nowNs);
            if (secondOpinion.isStalled(nowNs)) {
                secondOpinion.end();
            }
            appendAgreed(secondOpinion);
        }
        if (!isOver() && !parts.matcher().hasWholeHistory()) {
            super.proceed(nowNs);
        } else {
            end();
        }
    }

    private void appendAgreed(GapCopy other) {
        while (!waiting.isEmpty() && (!other.waiting.isEmpty() || other.isOver())) {
            byte[] block = waiting.remove();
            if (!other.waiting.isEmpty() && !Arrays.equals(block, other.waiting.remove())) {
                parts.loop()
                        .log("can't fill its history at byte " + parts.history().end()
                                + " while its peers' differ there");
                end();
                return;
            }
            parts.history().append(new UnsafeBuffer(block), 0, block.length);
        }
    }
}
