package halyard.replication;

import halyard.journal.Witness;
import halyard.replication.sbe.StatusEncoder;

/**
 * A replica's time from one recovery with both peers to the next, through any restarts that its {@link Witness} covers.
 *
 * <p>A witness can't know that the replica has since run on another machine or from another folder. But that run began
 * a new life, and both peers heard of it before it counted. So a start only <i>claims</i> its witness's life, and is
 * sound once either peer says that it knows of no later one.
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

    /** Returns true if the status upholds the claim. One that doesn't begins a new life. */
    boolean onStatus(Peer peer) {
        boolean upheld = claimed && isKnownTo(peer);
        if (claimed && !upheld && peer.said.nonceHeard() == nonce) {
            witness.erase();
            id = nonce;
            claimed = false;
        }
        if (peer.said.lifeClaimedRaw() == 0) {
            witness.setPeerLife(peer.site.ordinal(), peer.said.life());
        }
        return upheld;
    }

    void onRecovered() {
        claimed = false;
        witness.vouchFor(id);
    }

    void describe(StatusEncoder status, Peer to) {
        status.life(id).lifeClaimed(StatusSender.flag(claimed)).lifeHeard(witness.peerLife(to.site.ordinal()));
    }
}
