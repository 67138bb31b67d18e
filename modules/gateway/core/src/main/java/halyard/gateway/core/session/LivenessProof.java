package halyard.gateway.core.session;

import halyard.gateway.core.AwakeClock;

/**
 * When a connection's input reached this gateway, and how much of it is known to be from a client that is still there. Bytes
 * that the network held up look like fresh ones, but a client that has left has its close right behind them.
 */
public final class LivenessProof {
    /** Longer than a round trip between any two sites, by which a close may trail retransmitted bytes. */
    static final long PROOF_NS = 100_000_000;

    /** When its session began. Like the other times that it gives, this is on the loop's clock. */
    public final long openedNs;

    private final AwakeClock clock;
    private boolean begun;
    private boolean ended;
    private long logonNs;
    private long latestNs;
    private long latestReadNs;
    private long provenNs;
    // The oldest input that is not proven, if it is later than provenNs.
    private long pendingNs;
    private long pendingReadNs;

    LivenessProof(AwakeClock clock, long nowNs) {
        this.clock = clock;
        openedNs = nowNs;
        startAt(nowNs);
    }

    /** The first is the logon. */
    void onRead(long sinceNs) {
        if (!begun) {
            begun = true;
            startAt(sinceNs);
            latestReadNs = clock.nowNs();
        } else if (sinceNs > latestNs) {
            if (provenNs() == latestNs) {
                pendingNs = sinceNs;
                pendingReadNs = clock.nowNs();
            }
            latestNs = sinceNs;
            latestReadNs = clock.nowNs();
        } else {
            // The socket has not been empty since, so a close may be waiting behind what is still unread.
            latestReadNs = clock.nowNs();
            pendingReadNs = pendingNs == latestNs ? latestReadNs : pendingReadNs;
        }
    }

    /** A session that many callers share has no connection of its own, and so no input. */
    public boolean hasBegun() {
        return begun;
    }

    /** Its logon came no earlier than this. */
    public long logonNs() {
        return logonNs;
    }

    public boolean hasEnded() {
        return ended;
    }

    void end() {
        provenNs = provenNs();
        ended = true;
    }

    /** The latest input that may yet be proven came no earlier than this. */
    public long latestNs() {
        return ended ? provenNs : latestNs;
    }

    /** The same for the latest of all, even if it can no longer be proven. */
    public long lastNs() {
        return latestNs;
    }

    /** When its latest input was read, on the {@link AwakeClock}. */
    long lastReadNs() {
        return latestReadNs;
    }

    /** The connection brought input after this, and was still open a while later. */
    public long provenNs() {
        while (!ended && pendingNs > provenNs && clock.since(pendingReadNs) >= PROOF_NS) {
            provenNs = pendingNs;
            pendingNs = latestNs;
            pendingReadNs = latestReadNs;
        }
        return provenNs;
    }

    private void startAt(long sinceNs) {
        logonNs = sinceNs;
        latestNs = sinceNs;
        provenNs = sinceNs;
        pendingNs = sinceNs;
    }
}
