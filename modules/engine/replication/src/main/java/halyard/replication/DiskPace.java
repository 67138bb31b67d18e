package halyard.replication;

import halyard.journal.Journal;

/** How long this replica's disk keeps it waiting. The peers hear of it, and so can tell a slow replica from a lost one. */
final class DiskPace {
    private static final long IDLE = Long.MAX_VALUE;

    private final Journal journal;
    private final Timeouts timeouts;
    private long waitingSinceNs = IDLE;
    private long stuckSinceNs = IDLE;
    private long lastSynced;
    private long lastWaitNs;
    private long peakWaitNs;
    private long peakEndsNs;
    private long waitNs;
    private boolean compared;

    DiskPace(Journal journal, Timeouts timeouts) {
        this.journal = journal;
        this.timeouts = timeouts;
    }

    /** The longest of the present wait, the last one and any recent one. */
    long waitNs() {
        return waitNs;
    }

    /** {@code holding} says that the journal's end is kept off the disk on purpose. */
    void watch(long nowNs, boolean holding) {
        boolean waiting = holding ? !journal.state().isDurable() : !journal.isDurable();
        if (waitingSinceNs != IDLE && (!waiting || journal.synced() != lastSynced)) {
            lastWaitNs = nowNs - waitingSinceNs;
            waitingSinceNs = IDLE;
            if (lastWaitNs >= peakWaitNs || nowNs >= peakEndsNs) {
                peakWaitNs = lastWaitNs;
                peakEndsNs = nowNs + timeouts.settleNs() / 2;
            }
        }
        lastSynced = journal.synced();
        waitNs = nowNs < peakEndsNs ? peakWaitNs : lastWaitNs;
        if (waiting) {
            waitingSinceNs = Math.min(waitingSinceNs, nowNs);
            waitNs = Math.max(waitNs, nowNs - waitingSinceNs);
        }
    }

    /** Whether a disk has been stuck for as long as a lost site is silent, and is not merely as slow as the peers' are. */
    boolean isLost(boolean isStuck, Peer[] peers, long nowNs) {
        stuckSinceNs = isStuck ? Math.min(stuckSinceNs, nowNs) : IDLE;
        long stuckNs = isStuck ? nowNs - stuckSinceNs : 0;
        return stuckNs >= timeouts.deadLinkNs()
                && timeouts.holdsBack(
                        Journal.HUNG_AFTER_NS + stuckNs, peers[0].said.diskWaitNs(), peers[1].said.diskWaitNs());
    }

    /** A candidate with a slow disk is outbid only by faster ones, and an idle disk's last wait may be long out of date. */
    void measureBesideSlowCandidate(Peer[] peers) {
        boolean wasCompared = compared;
        compared = isSlowCandidate(peers[0]) || isSlowCandidate(peers[1]);
        if (compared && !wasCompared && journal.isDurable()) {
            journal.state().touch();
        }
    }

    private boolean isSlowCandidate(Peer peer) {
        return peer.isPreparing() && peer.said.diskWaitNs() > timeouts.takeoverNs() / 2;
    }

    /** Time in which this replica didn't run says nothing about its disk. */
    void excuse(long pauseNs) {
        if (waitingSinceNs != IDLE) {
            waitingSinceNs += pauseNs;
        }
    }
}
