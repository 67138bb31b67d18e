package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import org.agrona.DirectBuffer;

/** Watches how far a peer has the whole history. It ends if the peer is out of reach, or is itself catching up. */
final class HistoryHolder extends PeerCall {
    private long historyEnd = -1;

    HistoryHolder(MatcherParts parts, Site peer) {
        super(parts, peer);
    }

    boolean holdsAllBefore(long offset) {
        return !isOver() && historyEnd >= offset;
    }

    @Override
    boolean isServedBy(ReplicaStatusDecoder status) {
        historyEnd = status.historyOffset();
        return super.isServedBy(status) && status.phase() != Phase.RECOVERING;
    }

    @Override
    void proceed(long nowNs) {}

    @Override
    void onMessage(int templateId, DirectBuffer frame) {}
}
