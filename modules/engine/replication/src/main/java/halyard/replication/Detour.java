package halyard.replication;

import halyard.journal.Journal;
import halyard.replication.sbe.Stream;
import halyard.runtime.Loop;

/**
 * Notices that the link from the primary is too slow for the journal, though it is not dead. The backup then takes final
 * batches from the other backup, and still takes whichever of the primary's come first.
 */
final class Detour {
    private static final long NEVER = Long.MAX_VALUE;
    /** One stall of this replica's own makes the gap grow once. */
    private static final int GROWTHS_IN_A_ROW = 2;

    private final Standing self;
    private final Journal journal;
    private final Timeouts timeouts;
    private final Loop loop;
    private final long leastGap;
    private boolean taken;
    private long gapBefore;
    private int growths;
    private long judgeAtNs = NEVER;

    Detour(Standing self, Timeouts timeouts, Loop loop) {
        this.self = self;
        this.timeouts = timeouts;
        this.loop = loop;
        journal = self.journal;
        leastGap = self.farBehindBytes / 8;
    }

    /** Whether to take batches, or a checkpoint, from the other backup now. */
    boolean isTaken(Peer primary, Peer other, long nowNs) {
        long gap = other.said.knownFinal() - journal.end();
        if (!taken && (gap <= leastGap || primary.said.journalStart() > journal.knownFinal())) {
            judgeAtNs = NEVER;
            return false;
        }
        if (!canFeed(other, nowNs) || (taken && (deliversFirst(primary, other) || runsAhead(primary)))) {
            taken = false;
            judgeAtNs = NEVER;
        } else if (!taken && keepsGrowing(gap, nowNs)) {
            loop.log("takes the journal by way of " + other.site + ": the link from " + primary.site + " is too slow");
            taken = true;
        }
        return taken;
    }

    /** It must take the primary's batches itself, or nothing would become final. */
    private boolean canFeed(Peer other, long nowNs) {
        return other.follows(self.epoch)
                && other.said.wanted() == Stream.NONE
                && other.said.silenceNs() < timeouts.takeoverNs()
                && other.heardWithin(nowNs, timeouts.takeoverNs());
    }

    /** The primary's news is no older than the other's, and its batches are here too. */
    private boolean deliversFirst(Peer primary, Peer other) {
        long end = primary.said.journalEnd();
        return end >= other.said.knownFinal() && Math.max(journal.end(), primary.sentUpTo) >= end;
    }

    /** The primary sends only what there is room for. So far behind, its news would never be reached if the other stalled. */
    private boolean runsAhead(Peer primary) {
        return primary.sentUpTo - journal.end() > self.farBehindBytes;
    }

    /** A replica that is catching up closes the gap, and one whose own disk is the cause has little room. */
    private boolean keepsGrowing(long gap, long nowNs) {
        if (journal.appendLimit() - journal.end() < self.farBehindBytes) {
            judgeAtNs = NEVER;
            return false;
        }
        if (judgeAtNs != NEVER && nowNs < judgeAtNs) {
            return false;
        }
        growths = judgeAtNs != NEVER && gap > gapBefore ? growths + 1 : 0;
        gapBefore = gap;
        judgeAtNs = nowNs + timeouts.lagNs();
        return growths >= GROWTHS_IN_A_ROW;
    }
}
