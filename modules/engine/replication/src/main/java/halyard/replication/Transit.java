package halyard.replication;

import halyard.replication.sbe.StatusDecoder;
import halyard.replication.sbe.StatusEncoder;

/**
 * What has crossed the link to one peer, and how long that takes. Each status has its sender's time, and echoes the last
 * that came the other way. So a wait for an answer can leave out the network's part, whether that is distance or a queue.
 */
final class Transit {
    /** When the link last brought bytes that statuses had to wait for. */
    long backlogCameNs = -Timeouts.FOREVER_NS;

    private long linkedNs;
    private long theirSentNs;
    private long echoedNs;
    private long roundTripNs;
    private long linkDeliveredNs = -Timeouts.FOREVER_NS;
    private long lanesDeliveredNs = -Timeouts.FOREVER_NS;

    /** Until a status has come, the dial stands for a round trip. */
    void onLinked(long dialTookNs, long nowNs) {
        linkedNs = nowNs;
        theirSentNs = 0;
        echoedNs = nowNs;
        roundTripNs = dialTookNs;
    }

    void onStatus(StatusDecoder status, long nowNs) {
        theirSentNs = status.sentNs();
        boolean isQueued = status.getsBacklogRaw() != 0;
        linkDeliveredNs = isQueued ? nowNs : linkDeliveredNs;
        lanesDeliveredNs = status.getsParcelsRaw() != 0 ? nowNs : lanesDeliveredNs;
        // An echo that stands still for no such reason is a cut, which says nothing about the way's length.
        if (status.sentNsHeard() > echoedNs || status.sentNsHeard() == 0 || isQueued) {
            echoedNs = Math.max(echoedNs, Math.min(nowNs, status.sentNsHeard()));
            roundTripNs = nowNs - echoedNs;
        }
    }

    void describe(StatusEncoder status, boolean getsParcels, long sinceNs) {
        status.sentNsHeard(theirSentNs)
                .getsBacklog(StatusSender.flag(backlogCameNs > sinceNs))
                .getsParcels(StatusSender.flag(getsParcels));
    }

    long linkedNs() {
        return linkedNs;
    }

    /** What the round trip takes beyond the longest that the timeouts allow for. It is 0 on a sound network. */
    long delayNs(Timeouts timeouts) {
        return Math.max(0, roundTripNs - timeouts.takeoverNs());
    }

    /** Whether the peer has had all that was put on the link up to a time, as far as it tells. */
    boolean hasDelivered(long sentNs) {
        return theirSentNs == 0 || echoedNs > sentNs;
    }

    /** When the peer last said that the lanes bring it bytes. */
    long lanesDeliveredNs() {
        return lanesDeliveredNs;
    }

    /** When it last said that they or the link bring it a backlog. */
    long backlogDeliveredNs() {
        return Math.max(linkDeliveredNs, lanesDeliveredNs);
    }
}
