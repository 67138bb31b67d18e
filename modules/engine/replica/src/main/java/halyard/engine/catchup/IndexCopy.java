package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.history.IndexExchange;
import halyard.history.IndexWish;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.FilePartDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Fetches one file of the ID index from a peer. It is used only if the other peer's index bears it out. */
final class IndexCopy extends IndexCall {
    final IndexWish wish;

    private final IndexExchange exchange;
    private final FileReceiver file;
    private @Nullable IndexOpinion secondOpinion;
    private boolean isReadingDraft;
    private boolean hasReadDraft;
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

    boolean isContradicted() {
        return secondOpinion != null && secondOpinion.differs();
    }

    boolean lacksSecondOpinion() {
        return secondOpinion != null && secondOpinion.answer() == null;
    }

    @Override
    boolean isOver() {
        if (super.isOver() && secondOpinion != null) {
            secondOpinion.end();
        }
        return super.isOver() && !file.isWriting() && !isReadingDraft && !exchange.isTaking();
    }

    @Override
    void proceed(long nowNs) {
        long granted = file.limit();
        if (file.isComplete()) {
            excuseWait(nowNs);
            judge(nowNs);
        } else if (hasHeardPeer() && nowNs >= nextGrantNs && file.makeRoom()) {
            nextGrantNs = nowNs + HistoryCopy.timeForNs(file.limit() - granted);
            request(wish, file.limit());
        }
    }

    private void judge(long nowNs) {
        if (!hasReadDraft && !wish.equals(IndexWish.SEED)) {
            hasReadDraft = true;
            isReadingDraft = true;
            exchange.readDraft(wish, claim -> {
                isReadingDraft = false;
                secondOpinion = claim.map(made -> new IndexOpinion(parts, otherPeer(parts, peer), made))
                        .orElse(null);
            });
        } else if (secondOpinion != null && !secondOpinion.isOver()) {
            secondOpinion.work(nowNs);
        } else if (isContradicted() || lacksSecondOpinion()) {
            end();
        } else if (!isReadingDraft) {
            hasFetched = true;
            exchange.take(wish, secondOpinion == null ? null : secondOpinion.answer());
            end();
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
