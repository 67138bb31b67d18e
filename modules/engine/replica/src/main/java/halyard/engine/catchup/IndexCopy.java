package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.history.IndexExchange;
import halyard.history.IndexWish;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.CopyIndexEncoder;
import halyard.shardprotocol.sbe.FilePartDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import org.agrona.DirectBuffer;

/** Fetches one file of the ID index from a peer. */
final class IndexCopy extends PeerCall {
    final IndexWish wish;

    private final IndexExchange exchange;
    private final FileReceiver file;
    private boolean hasHeardPeer;
    private boolean hasFetched;
    private long nextGrantNs;

    IndexCopy(MatcherParts parts, Site peer, IndexWish wish) {
        super(parts, peer);
        this.wish = wish;
        exchange = parts.history().indexExchange();
        file = new FileReceiver(
                exchange.folder(),
                IndexExchange.DRAFT,
                exchange.worker(),
                parts.settings().chunkBytes());
    }

    boolean hasSucceeded() {
        return hasFetched && exchange.hasTaken();
    }

    @Override
    boolean isOver() {
        return super.isOver() && !file.isWriting() && !exchange.isTaking();
    }

    /** One that serves in the same epoch has the same log. One that an operator left out may not know it yet. */
    @Override
    boolean isServedBy(ReplicaStatusDecoder status) {
        hasHeardPeer = true;
        return (status.phase() == Phase.PRIMARY || status.phase() == Phase.BACKUP)
                && status.epoch() == parts.matcher().state().journalEpoch;
    }

    @Override
    void proceed(long nowNs) {
        long granted = file.limit();
        if (file.isComplete()) {
            hasFetched = true;
            exchange.take(wish);
            end();
        } else if (hasHeardPeer && nowNs >= nextGrantNs && file.makeRoom()) {
            nextGrantNs = nowNs + HistoryCopy.timeForNs(file.limit() - granted);
            send(new CopyIndexEncoder()
                    .wrapAndApplyHeader(claim(), 0, header)
                    .kind((short) wish.kind().ordinal())
                    .layout(wish.layout())
                    .hash(wish.hash())
                    .historyOffset(wish.offset())
                    .historyLimit(wish.limit())
                    .upTo(file.limit())
                    .limit());
        }
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId != FilePartDecoder.TEMPLATE_ID
                || !file.take(new FilePartDecoder().wrapAndApplyHeader(frame, 0, headerIn))) {
            end();
        }
    }
}
