package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.history.IndexWish;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.CopyIndexEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;

/** A call about a peer's ID index. */
abstract class IndexCall extends PeerCall {
    private boolean hasHeardPeer;

    IndexCall(MatcherParts parts, Site peer) {
        super(parts, peer);
    }

    /** One that serves in the same epoch has the same log. One that an operator left out may not know it yet. */
    @Override
    final boolean isServedBy(ReplicaStatusDecoder status) {
        hasHeardPeer = true;
        return (status.phase() == Phase.PRIMARY || status.phase() == Phase.BACKUP)
                && status.epoch() == parts.matcher().state().journalEpoch;
    }

    final boolean hasHeardPeer() {
        return hasHeardPeer;
    }

    final void request(IndexWish wish, long upTo) {
        send(new CopyIndexEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .kind((short) wish.kind().ordinal())
                .layout(wish.layout())
                .hash(wish.hash())
                .historyOffset(wish.offset())
                .historyLimit(wish.limit())
                .upTo(upTo)
                .limit());
    }
}
