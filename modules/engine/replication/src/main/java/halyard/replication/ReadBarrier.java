package halyard.replication;

/**
 * Finds a journal offset that covers all that was acked, anywhere, before a question was asked.
 *
 * <p>What was acked is in two sound journals for good, so one of any two holds it. The further end of this journal and
 * a peer's, both seen after the question, therefore covers it. That needs no primary, no epoch and no clock. A round's
 * number travels in the statuses, and its echo shows that the peer spoke after the round began.
 */
public final class ReadBarrier {
    /** No matcher ever reaches it. */
    public static final long UNCONFIRMED = Long.MAX_VALUE;

    private final Standing self;
    private final Peer[] peers;
    private final Timeouts timeouts;

    ReadBarrier(Standing self, Peer[] peers, Timeouts timeouts) {
        this.self = self;
        this.peers = peers;
        this.timeouts = timeouts;
    }

    /** Returns the round for a question that has just come. One status carries all the rounds of a turn. */
    public long begin() {
        return ++self.readRound;
    }

    /**
     * An offset that covers all that was acked before a round began, or {@link #UNCONFIRMED}. Every answer stays good,
     * so keep the lowest: later ones grow with the journal, and shrink when a deposed primary's tail is cut.
     */
    public long freshOffset(long round) {
        long offset = UNCONFIRMED;
        for (Peer peer : peers) {
            if (self.isSound() && peer.isSound() && hasEchoed(self, peer, round)) {
                offset = Math.min(offset, Math.max(self.journal.end(), peer.said.journalEnd()));
            }
        }
        return offset;
    }

    /** Whether no peer can be expected to confirm a round. */
    public boolean isAlone(long nowNs) {
        for (Peer peer : peers) {
            if (peer.isSound() && peer.heardWithin(nowNs, timeouts.unansweredNs())) {
                return false;
            }
        }
        return true;
    }

    /** Rounds count from 1 again at each start, so an echo must be of this process's. */
    static boolean hasEchoed(Standing self, Peer peer, long round) {
        return peer.said.nonceHeard() == self.nonce && peer.said.readRoundHeard() >= round;
    }
}
