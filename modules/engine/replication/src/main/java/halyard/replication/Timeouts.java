package halyard.replication;

import halyard.venue.Tuning;

/** Every wait in replication, as a multiple of the takeover timeout. Safety depends on none of them. */
public record Timeouts(long takeoverNs) {
    /** Stands for a silence that needs no more waiting. Safe to add to a time. */
    static final long FOREVER_NS = Long.MAX_VALUE / 4;

    /**
     * What others listen for comes no less often than under the default timeout. They judge it by their own, which is
     * still the old one while a rolling restart raises it.
     */
    private long paceNs() {
        return Math.min(takeoverNs, Tuning.DEFAULT.takeoverTimeoutNs());
    }

    public long heartbeatNs() {
        return paceNs() / 6;
    }

    /** Between the heartbeats of a slow link that has yet to send what it has. Its peer still hears two in each timeout. */
    long queuedHeartbeatNs() {
        return paceNs() / 2;
    }

    /** Between the statuses that gateways get. */
    public long statusNs() {
        return paceNs() / 4;
    }

    /** A sequencer's thread that has taken no turn for this long is held up, and so is a status that is this late. */
    long overdueNs() {
        return paceNs() / 3;
    }

    /** How long its {@link Sentry} then speaks for it. Gateways keep their links a little longer. */
    long heldUpNs() {
        return paceNs() * 4;
    }

    /** Between the questions that keepers of pledges get. */
    long keeperBeatNs() {
        return paceNs() * 2;
    }

    /** A peer that reports this much silence will agree by the time that a request reaches it. */
    long pollNs() {
        return takeoverNs * 2 / 5;
    }

    long agreeNs() {
        return takeoverNs * 3 / 4;
    }

    /** How long a primary leads without an answer, and how long a quiet peer still counts as alive. */
    long unansweredNs() {
        return takeoverNs * 3;
    }

    /** How long a campaign, a fetch or a primary's own work may go without progress that no slow disk explains. */
    public long patienceNs() {
        return takeoverNs * 4;
    }

    /** How long finality may stand still. An order that joined a longer wait could not be acked in time. */
    long stalledNs() {
        return takeoverNs * 8;
    }

    /** A handover to a disk this slow would stop acks for longer than a site's loss does. */
    long slowDiskNs() {
        return takeoverNs * 2;
    }

    /** A backup that is further behind is no successor. West needs a round trip, a relaxed sync and a heartbeat. */
    long lagNs() {
        return takeoverNs * 2;
    }

    /** The most that a step takes on a disk with this wait: the write under way and its own, each of state and batches. */
    static long diskStepNs(long diskWaitNs) {
        return diskWaitNs * 4;
    }

    /** Whether a pair of replicas would do clearly better without a third. Never true of two of the three at once. */
    boolean holdsBack(long diskWaitNs, long secondWaitNs, long thirdWaitNs) {
        return diskWaitNs > takeoverNs + diskStepNs(Math.max(secondWaitNs, thirdWaitNs));
    }

    /** How long West, or a recovering replica, leaves the first try to the others. */
    long lastResortNs() {
        return takeoverNs * 6;
    }

    /** A link this quiet is replaced, because TCP's own retries grow too far apart. */
    public long deadLinkNs() {
        return takeoverNs * 8;
    }

    /** The same for a link with a {@link Transit#delayNs delay}, where each lost packet holds the rest up for longer. */
    long deadLinkNs(long delayNs) {
        return deadLinkNs() + 4 * Math.min(delayNs, 6 * takeoverNs);
    }

    long redialNs() {
        return takeoverNs / 2;
    }

    /** How long a sync may wait when finality doesn't need it. */
    long relaxedSyncNs() {
        return paceNs() / 6;
    }

    /** How long a home site must be well before it gets its shard back. */
    long settleNs() {
        return takeoverNs * 40;
    }
}
