package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.history.IndexExchange;
import halyard.history.IndexWish;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** Fetches the primary's seed once after each start, and then whatever the ID index wishes for, one file at a time. */
final class IndexCopies {
    /** The other peer may be away for days, so copies that come to nothing get only a small part of the link. */
    private static final int REST_AFTER_WASTED_COPY = 8;

    private final MatcherParts parts;
    private final IndexExchange exchange;
    private @Nullable IndexCopy call;
    private boolean hasComparedSeed;
    private boolean peersDiffer;
    private long notBeforeNs;
    private long calledNs;
    private int failures;

    IndexCopies(MatcherParts parts) {
        this.parts = parts;
        exchange = parts.history().indexExchange();
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (call == null
                && nowNs >= notBeforeNs
                && parts.sequencer().standing().hasCaughtUp()
                && !parts.sequencer().isDiverged()) {
            notBeforeNs = nowNs + parts.timeouts().takeoverNs();
            calledNs = nowNs;
            call = nextCall();
        }
        if (call == null) {
            return Long.MAX_VALUE;
        }
        call.work(nowNs);
        if (call.isOver()) {
            onEnded(call, nowNs);
            call = null;
        }
        return nowNs + Catchup.CALL_TURN_NS;
    }

    /** Failures lead through both peers, and then to the other kind of file, so that neither holds the other up. */
    private @Nullable IndexCopy nextCall() {
        Site primary = Site.owning(parts.matcher().state().journalEpoch);
        if (!hasComparedSeed && exchange.mayTakeSeed() && primary != parts.site()) {
            return new IndexCopy(parts, primary, IndexWish.SEED);
        }
        IndexWish ranges = exchange.wishForRanges();
        IndexWish levels = peersDiffer ? null : exchange.wishForLevels();
        IndexWish wish = levels == null || (ranges != null && failures / 2 % 2 == 0) ? ranges : levels;
        return wish == null || parts.sequencer().standing().isDiskLow()
                ? null
                : new IndexCopy(parts, Catchup.peerInTurn(parts, failures), wish);
    }

    private void onEnded(IndexCopy ended, long nowNs) {
        if (ended.hasSucceeded()) {
            hasComparedSeed |= ended.wish.equals(IndexWish.SEED);
            notBeforeNs = nowNs;
        } else if (ended.isContradicted()) {
            peersDiffer = true;
            parts.loop().log(IndexExchange.PEERS_DIFFER);
        } else {
            failures++;
            long wastedNs = ended.lacksSecondOpinion() ? nowNs - calledNs : 0;
            notBeforeNs = nowNs + parts.timeouts().deadLinkNs() + REST_AFTER_WASTED_COPY * wastedNs;
        }
    }
}
