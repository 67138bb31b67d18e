package halyard.replication;

import halyard.journal.Journal;
import halyard.runtime.Loop;

/**
 * Notices that the link from the primary is too slow for the journal, though it is not dead. The backup then takes final
 * batches from the other backup, and still takes whichever of the primary's come first.
 */
final class Detour {
    private static final long NEVER = Long.MAX_VALUE;

    private final Standing self;
    private final Journal journal;
    private final Timeouts timeouts;
    private final Loop loop;
    private final long leastGap;
    private boolean taken;
    private long gapBefore;
    private long judgeAtNs = NEVER;

    Detour(Standing self, Timeouts timeouts, Loop loop) {
        this.self = self;
        this.timeouts = timeouts;
        this.loop = loop;
        journal = self.journal;
        leastGap = self.farBehindBytes / 8;
    }

    /** Whether to take batches from the other backup now. */
    boolean isTaken(Peer primary, Peer other, long nowNs) {
        long gap = other.said.knownFinal() - journal.end();
        if (!taken && gap <= leastGap) {
            judgeAtNs = NEVER;
            return false;
        }
        if (!canFeed(other, nowNs) || (taken && deliversFirst(primary, other))) {
            taken = false;
            judgeAtNs = NEVER;
        } else if (!taken && hasGrown(gap, nowNs)) {
            loop.log("takes the journal by way of " + other.site + ": the link from " + primary.site + " is too slow");
            taken = true;
        }
        return taken;
    }

    private boolean canFeed(Peer other, long nowNs) {
        return other.follows(self.epoch)
                && other.heardWithin(nowNs, timeouts.takeoverNs())
                && other.said.journalStart() <= journal.knownFinal();
    }

    /** The primary's news is no older than the other's, and its batches are here too. */
    private boolean deliversFirst(Peer primary, Peer other) {
        return primary.said.journalEnd() >= other.said.knownFinal() && journal.end() >= primary.said.journalEnd();
    }

    /** A replica that is catching up closes the gap, and one whose own disk is the cause has little room. */
    private boolean hasGrown(long gap, long nowNs) {
        if (journal.appendLimit() - journal.end() < self.farBehindBytes) {
            judgeAtNs = NEVER;
            return false;
        }
        if (judgeAtNs != NEVER && nowNs < judgeAtNs) {
            return false;
        }
        boolean hasGrown = judgeAtNs != NEVER && gap > gapBefore;
        gapBefore = gap;
        judgeAtNs = nowNs + timeouts.lagNs();
        return hasGrown;
    }
}
