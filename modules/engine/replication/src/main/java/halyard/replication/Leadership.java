package halyard.replication;

import halyard.journal.Journal;
import halyard.orders.Site;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A primary's watch over its own fitness: when it may take actions, when it must stop, and when to hand over. */
final class Leadership {
    private static final int MAX_BACKOFF_DOUBLINGS = 6;
    /** Several times what a step or a fill of an uncross takes. */
    private static final long VENUE_WORK_NS = 10_000;

    private static final long NEVER = Long.MAX_VALUE;

    private final Standing self;
    private final Journal journal;
    private final Peer[] peers;
    private final Timeouts timeouts;
    private final Site home;
    private final Lag[] lags = new Lag[Site.COUNT];
    private final Lag ownLag;
    private long beganNs;
    private long answeredNs;
    private long finalMovedNs;
    private long lastFinal;
    private long wasFitNs;
    private long homeWellSinceNs = NEVER;
    private long hadRoomNs;
    private long lastReturnNs = -Timeouts.FOREVER_NS;
    private int recentReturns;
    private long venueWork;

    Leadership(Standing self, Peer[] peers, Timeouts timeouts, Site home) {
        this.self = self;
        this.peers = peers;
        this.timeouts = timeouts;
        this.home = home;
        journal = self.journal;
        ownLag = new Lag(timeouts.lagNs());
        Arrays.setAll(lags, unused -> new Lag(timeouts.lagNs()));
    }

    void begin(long nowNs) {
        beganNs = nowNs;
        answeredNs = nowNs;
        finalMovedNs = nowNs;
        ownLag.begin(0, nowNs);
        wasFitNs = nowNs;
        hadRoomNs = nowNs;
        homeWellSinceNs = NEVER;
        for (Peer peer : peers) {
            peer.answeredNs =
                    peer.said.promised() == self.epoch || peer == self.proposedTo ? nowNs : -Timeouts.FOREVER_NS;
            lagOf(peer).begin(self.startRecordEnd, nowNs);
        }
    }

    /** Time in which this replica didn't run says nothing about the others. */
    void excuse(long pauseNs) {
        answeredNs += pauseNs;
        finalMovedNs += pauseNs;
        ownLag.excuse(pauseNs);
        for (Peer peer : peers) {
            lagOf(peer).excuse(pauseNs);
        }
    }

    /** One entry may uncross a whole book. Every replica takes as long over that, so it is no reason to hand over. */
    void onVenueWork(long total, long nowNs) {
        ownLag.excuseAtMost((total - venueWork) * VENUE_WORK_NS, nowNs);
        venueWork = total;
    }

    void onStatus(Peer peer, long nowNs) {
        if (peer.follows(self.epoch) && peer.said.silenceNs() < timeouts.takeoverNs()) {
            peer.answeredNs = nowNs;
            answeredNs = nowNs;
        }
    }

    /** A backup that is held up takes nothing meanwhile, but a new epoch would not help it. */
    void onHeldUp(Peer peer, long nowNs) {
        answeredNs = peer.follows(self.epoch) ? nowNs : answeredNs;
    }

    boolean isUnanswered(long nowNs) {
        return nowNs - answeredNs > timeouts.unansweredNs() + Peer.longestDelayNs(peers, nowNs, timeouts)
                && !hasNobodyElse(peers[0], nowNs)
                && !hasNobodyElse(peers[1], nowNs);
    }

    /** Such a backup could elect no other, so a new epoch would only repeat what is under way. It may since have found the third, and hear only us. */
    private boolean hasNobodyElse(Peer backup, long nowNs) {
        return backup.heardWithin(nowNs, timeouts.deadLinkNs(backup.transit.delayNs(timeouts)))
                && backup.follows(self.epoch)
                && backup.said.hearsThirdRaw() == 0;
    }

    /** Whether a new entry can be expected to become final soon. */
    boolean isConfirmed(long nowNs) {
        return hasBackupInReach(nowNs) && nowNs - finalMovedNs < timeouts.stalledNs();
    }

    /** Whether new orders would fill a disk that finality can't do without. Then even cancels would stop. */
    boolean lacksTwoDisksWithRoom(long nowNs) {
        int low = self.diskLow ? 1 : 0;
        int withRoom = 1 - low;
        for (Peer peer : peers) {
            // West's first answer comes 70 ms after a takeover's start.
            if (isAnswering(peer, nowNs) || (peer.isSound() && nowNs - beganNs < timeouts.unansweredNs())) {
                low += peer.isDiskLow() ? 1 : 0;
                withRoom += peer.isDiskLow() ? 0 : 1;
            }
        }
        return low > 0 && withRoom < 2;
    }

    /** Whether finality is going on without West, which may then sync in larger batches. */
    boolean canSpare(Peer peer, long nowNs) {
        return peer.isFar && goesOnWithout(peer, nowNs);
    }

    boolean goesOnWithout(Peer peer, long nowNs) {
        Peer other = peers[0] == peer ? peers[1] : peers[0];
        return isBacking(other, nowNs) && other.said.synced() >= peer.said.synced();
    }

    /** Whether a peer could take over at once. */
    boolean couldLead(Peer peer, long nowNs) {
        return isBacking(peer, nowNs) && lagOf(peer).keepsUp(nowNs) && peer.isFit();
    }

    private boolean isBacking(Peer peer, long nowNs) {
        return peer.isSound()
                && peer.follows(self.epoch)
                && peer.wantsLead()
                && nowNs - peer.answeredNs < timeouts.pollNs()
                && peer.said.synced() >= self.startRecordEnd;
    }

    private Lag lagOf(Peer peer) {
        return lags[peer.site.ordinal()];
    }

    /** The peer that should lead instead, or null. */
    @Nullable
    Peer work(long nowNs, long matched) {
        if (journal.knownFinal() != lastFinal || lastFinal == journal.end() || isFillingABackup(nowNs)) {
            lastFinal = journal.knownFinal();
            finalMovedNs = nowNs;
        }
        for (Peer peer : peers) {
            lagOf(peer).watch(Math.min(peer.said.synced(), peer.said.matched()), journal.knownFinal(), nowNs);
        }
        ownLag.watch(Math.min(journal.synced(), matched), journal.knownFinal(), nowNs);
        if (!self.unfit) {
            wasFitNs = nowNs;
        }
        if (!self.diskLow || lacksTwoDisksWithRoom(nowNs)) {
            hadRoomNs = nowNs;
        }
        boolean mustLeave = isUnfit(nowNs) || isStuck(nowNs) || isOnlyLowDisk(nowNs);
        return mustLeave ? fittest(nowNs) : betterPlaced(nowNs);
    }

    /** Why {@link #work} named a successor. */
    String reasonToLeave(Peer successor, long nowNs) {
        if (isUnfit(nowNs)) {
            return journal.hasHungDevice() ? "one of its disks is stuck" : "its ID index is not whole";
        }
        if (isStuck(nowNs)) {
            return "its disk or matcher is stuck, or too slow";
        }
        return isOnlyLowDisk(nowNs) ? "its peers have more room on disk" : successor.site + " is better placed";
    }

    /** Disks fill at one pace, so it first gives the peers time to say that theirs are low too. */
    private boolean isOnlyLowDisk(long nowNs) {
        return nowNs - hadRoomNs > timeouts.patienceNs();
    }

    /** A small index is whole again sooner than a handover would end. */
    private boolean isUnfit(long nowNs) {
        return nowNs - wasFitNs > timeouts.takeoverNs();
    }

    /** Measured against the disks that would take its place: a matcher is replaced by one peer, and a disk by both. */
    private boolean isStuck(long nowNs) {
        long first = peers[0].said.diskWaitNs();
        long second = peers[1].said.diskWaitNs();
        long theirsNs = self.matched < journal.synced() ? Math.min(first, second) : Math.max(first, second);
        return self.followsOnly || ownLag.waitNs(nowNs) > timeouts.patienceNs() + Timeouts.diskStepNs(theirsNs);
    }

    /** A peer that could take over at once, or null. Room on disk counts first, then being ready, then home. */
    @Nullable
    Peer fittest(long nowNs) {
        Peer best = null;
        for (Peer peer : peers) {
            if (couldLead(peer, nowNs) && (best == null || isPreferred(peer, best))) {
                best = peer;
            }
        }
        return best;
    }

    private boolean isPreferred(Peer peer, Peer other) {
        if (peer.isDiskLow() != other.isDiskLow()) {
            return other.isDiskLow();
        }
        return isReady(peer) == isReady(other) ? peer.site == home : isReady(peer);
    }

    /** Whether a handover would hardly be felt: it is warm, its disk is prompt, and as many gateways reach it as reach this one. */
    private boolean isReady(Peer peer) {
        return peer.said.warmingRaw() == 0 && !isSlow(peer) && peer.said.gateways() >= self.gateways;
    }

    private boolean isSlow(Peer peer) {
        return peer.said.diskWaitNs() > timeouts.slowDiskNs();
    }

    /** Whether a backup answers, and lacks no more than it can take in one go. */
    private boolean hasBackupInReach(long nowNs) {
        for (Peer peer : peers) {
            if (isAnswering(peer, nowNs) && peer.said.appendLimit() >= journal.knownFinal()) {
                return true;
            }
        }
        return false;
    }

    private boolean isFillingABackup(long nowNs) {
        return !hasBackupInReach(nowNs) && (isAnswering(peers[0], nowNs) || isAnswering(peers[1], nowNs));
    }

    private boolean isAnswering(Peer peer, long nowNs) {
        return peer.isSound() && nowNs - peer.answeredNs < timeouts.unansweredNs();
    }

    /** Each return that didn't last doubles the wait for the next, so a sick home site can't make the shard flap. */
    private @Nullable Peer betterPlaced(long nowNs) {
        Peer best = self.site == home || self.pinned ? null : fittest(nowNs);
        if (best == null || best.isDiskLow() || !isReady(best) || (best.site != home && !self.isFar)) {
            if (!isHomeAnswering(nowNs)) {
                homeWellSinceNs = NEVER;
            }
            return null;
        }
        homeWellSinceNs = Math.min(homeWellSinceNs, nowNs);
        if (nowNs - lastReturnNs > timeouts.settleNs() << (recentReturns + 2)) {
            recentReturns = 0;
        }
        if (nowNs - homeWellSinceNs < timeouts.settleNs() << recentReturns) {
            return null;
        }
        lastReturnNs = nowNs;
        recentReturns = Math.min(recentReturns + 1, MAX_BACKOFF_DOUBLINGS);
        return best;
    }

    private boolean isHomeAnswering(long nowNs) {
        for (Peer peer : peers) {
            if ((peer.site == home || self.isFar)
                    && isAnswering(peer, nowNs)
                    && peer.isFit()
                    && !peer.isDiskLow()
                    && !isSlow(peer)) {
                return true;
            }
        }
        return false;
    }
}
