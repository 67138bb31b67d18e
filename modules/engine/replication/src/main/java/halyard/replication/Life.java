package halyard.replication;

import halyard.journal.Witness;
import halyard.replication.sbe.StatusEncoder;

/**
 * A replica's time from one recovery to the next, through any restarts that its {@link Witness} covers.
 *
 * <p>A witness can't know that the replica has since run on another machine or from another folder. But that run began
 * a new life, and both peers heard of it before it counted. So a start only <i>claims</i> its witness's life, and is
 * sound once either peer says that it knows of no later one. Under a {@linkplain Pledges pledge} only the holder need have
 * heard, so only the holder is asked.
 */
final class Life {
    private final Witness witness;
    private final long nonce;
    private long id;
    private boolean claimed;

    Life(Witness witness, long nonce) {
        this.witness = witness;
        this.nonce = nonce;
        claimed = witness.life() != Witness.NO_LIFE;
        id = claimed ? witness.life() : nonce;
    }

    long id() {
        return id;
    }

    /** Until a peer has answered the claim, the replica neither votes nor asks for votes. */
    boolean isClaimed() {
        return claimed;
    }

    /** Whether it began with an earlier process. */
    boolean isResumed() {
        return id != nonce;
    }

    /** Whether a peer has heard this very process, and takes this life for the latest. */
    boolean isKnownTo(Peer peer) {
        return peer.heard && peer.said.nonceHeard() == nonce && peer.said.lifeHeard() == id;
    }

    /**
     * Returns true if the status upholds the claim. A peer that names no life has only lost its own witness, so the other
     * may still confirm. Two that only claim their lives may both be on machines that they had left, so they first give the
     * third time to object.
     */
    boolean onStatus(Peer peer, Peer other, boolean otherIsOverdue) {
        boolean confirmed = claimed && isKnownTo(peer);
        boolean upheld = confirmed && (peer.said.lifeClaimedRaw() == 0 || hasAnswered(other) || otherIsOverdue);
        if (!confirmed && hasAnswered(peer) && (!isForgottenBy(peer) || isForgottenBy(other))) {
            giveUpClaim();
        }
        // A link's first status may have been held up since an earlier life. One that echoes this process came behind
        // it.
        if (peer.said.lifeClaimedRaw() == 0 && hasAnswered(peer)) {
            witness.setPeerLife(peer.site.ordinal(), peer.said.life());
        }
        return upheld;
    }

    /** Begins a new life, unless it has no claim. */
    void giveUpClaim() {
        if (claimed) {
            witness.erase();
            id = nonce;
            claimed = false;
        }
    }

    /** Whether this replica's claim or the peer's is open, and the other of the two can settle it. */
    boolean isBeingSettledWith(Peer peer) {
        return (claimed && !isForgottenBy(peer))
                || (peer.said.lifeClaimedRaw() != 0 && witness.peerLife(peer.site.ordinal()) != Witness.NO_LIFE);
    }

    private boolean hasAnswered(Peer peer) {
        return peer.heard && peer.said.nonceHeard() == nonce;
    }

    boolean isForgottenBy(Peer peer) {
        return hasAnswered(peer) && peer.said.lifeHeard() == Witness.NO_LIFE;
    }

    void onRecovered() {
        claimed = false;
        witness.vouchFor(id);
    }

    void describe(StatusEncoder status, Peer to) {
        status.life(id).lifeClaimed(StatusSender.flag(claimed)).lifeHeard(witness.peerLife(to.site.ordinal()));
    }
}
