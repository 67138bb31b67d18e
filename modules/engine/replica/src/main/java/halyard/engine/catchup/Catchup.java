package halyard.engine.catchup;

import halyard.engine.checkpoint.Checkpoints;
import halyard.engine.matcher.MatcherParts;
import halyard.history.History;
import halyard.orders.Site;
import halyard.venue.Geography;
import org.jspecify.annotations.Nullable;

/** Sees what stored data this replica needs from a peer, and runs one call at a time for each need. */
public final class Catchup {
    static final long CALL_TURN_NS = 2_000_000;

    private final MatcherParts parts;
    private final Checkpoints checkpoints;
    private final Need copy = new Need();
    private final Need repair = new Need();
    private final Need backfill = new Need();
    private final HistoryProof proof;
    private final IndexCopies indexCopies;
    private long lastDamaged = -1;

    public Catchup(MatcherParts parts, Checkpoints checkpoints) {
        proof = new HistoryProof(parts.matcher().state(), parts.history());
        this.parts = parts;
        this.checkpoints = checkpoints;
        indexCopies = new IndexCopies(parts);
    }

    /** Returns the next deadline. */
    public long work(long nowNs) {
        Site source = parts.sequencer().standing().checkpointSource();
        // The gap goes first, since the proof of a peer's checkpoint begins only at this replica's own.
        if (!parts.matcher().hasWholeHistory() && copy.isFree(nowNs)) {
            copy.call = new GapCopy(parts, copy.nextPeer());
        } else if (source != null && copy.isFree(nowNs)) {
            copy.call = new CheckpointCopy(parts, source, checkpoints, proof);
        }
        long damaged = parts.history().damagedOffset();
        if (damaged != lastDamaged && lastDamaged >= 0) {
            repair.onSuccess(); // A missing file takes hundreds of calls.
        }
        lastDamaged = damaged;
        if (damaged >= 0 && repair.isFree(nowNs)) {
            repair.call = new HistoryRepair(parts, repair.nextPeer(), damaged);
        }
        long deadline =
                Math.min(fetchOlderEvents(nowNs), parts.matcher().historyCheck().work(nowNs));
        deadline = Math.min(deadline, indexCopies.work(nowNs));
        return Math.min(deadline, Math.min(copy.work(nowNs), repair.work(nowNs)));
    }

    /** The nearest first, and then each in turn. */
    static Site peerInTurn(MatcherParts parts, int turn) {
        Geography geography = parts.venue().geography();
        return turn % 2 == 0 ? geography.nearestTo(parts.site()) : geography.furthestFrom(parts.site());
    }

    private long fetchOlderEvents(long nowNs) {
        History history = parts.history();
        if (history.isBackfillForeign() && !parts.sequencer().isDiverged()) {
            parts.sequencer().diverge("its peers' older events are not those of its checkpoint");
        } else if (history.backfillOffset() < history.backfillEnd() && backfill.isFree(nowNs)) {
            backfill.call = new BackfillCopy(parts, backfill.nextPeer());
        }
        return backfill.work(nowNs);
    }

    private final class Need {
        @Nullable
        PeerCall call;

        private long notBeforeNs;
        private int calls;

        boolean isFree(long nowNs) {
            return call == null && nowNs >= notBeforeNs && !parts.sequencer().isDiverged();
        }

        /** The next call goes at once, and to the same peer. */
        void onSuccess() {
            if (call == null && notBeforeNs > 0) {
                notBeforeNs = 0;
                calls--;
            }
        }

        Site nextPeer() {
            return peerInTurn(parts, calls++);
        }

        long work(long nowNs) {
            if (call == null) {
                return Long.MAX_VALUE;
            }
            call.work(nowNs);
            if (call.isOver()) {
                call = null;
                notBeforeNs = nowNs + parts.timeouts().takeoverNs();
            }
            return nowNs + CALL_TURN_NS;
        }
    }
}
