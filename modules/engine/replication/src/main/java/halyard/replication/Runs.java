package halyard.replication;

import halyard.journal.StateFile;
import halyard.orders.Site;
import halyard.replication.sbe.StatusEncoder;
import java.util.Arrays;

/**
 * Numbers the runs of each site's replica. All three store the highest numbers that they have heard. A folder whose own
 * is lower is one that its replica has left, however sound it looks.
 *
 * <p>A start takes its number when it sets out to recover, and counts only once both peers have stored that. One that
 * finds the shard halted takes none, so the folder that it stood in for stays good.
 */
final class Runs {
    private final Site site;
    private final StateFile state;
    /** The numbers as the disk has them. Peers must not rely on one that a crash could take back. */
    private final int[] stored = new int[Site.COUNT];

    /** It went on by its witness, and takes its number only once both peers have said which they know of. */
    private boolean awaitsPeers;

    private boolean hasNumber;
    /** By site. It outlasts a link, so that a peer may go away during a long catch-up. */
    private final boolean[] hasStoredNumber = new boolean[Site.COUNT];

    Runs(Site site, StateFile state) {
        this.site = site;
        this.state = state;
        noteStored();
    }

    void begin() {
        awaitsPeers = false;
        if (!hasNumber) {
            hasNumber = true;
            Arrays.fill(hasStoredNumber, false);
            state.noteRun(site.ordinal(), latestOf(site) + 1);
        }
    }

    /** Whether either peer alone could expose an earlier folder. */
    boolean isStoredBy(Peer[] peers) {
        return isStoredBy(peers[0]) && isStoredBy(peers[1]);
    }

    boolean isStoredBy(Peer peer) {
        return hasNumber && hasStoredNumber[peer.site.ordinal()];
    }

    /** A number that it took now could be the very one that a later folder has had, and would hide that. */
    void beginOnceBothAreHeard() {
        awaitsPeers = true;
    }

    /** Whether, as this peer knows, its replica has run on another folder since this one was its own. */
    boolean isOutrunAt(Peer peer) {
        return peer.said.runHeard() > latestOf(site);
    }

    /**
     * Returns true if the status shows that this replica has run on a later folder than the one it is recovering on. A peer's
     * word counts only once it knows this life too, or it would still confirm the last one's witness.
     */
    boolean onStatus(Peer peer, Peer other, boolean isLifeKnown) {
        state.noteRun(peer.site.ordinal(), peer.said.run());
        state.noteRun(other.site.ordinal(), peer.said.thirdsRun());
        judge(peer);
        judge(other);
        if (!isOutrunAt(peer)) {
            hasStoredNumber[peer.site.ordinal()] |= isLifeKnown && peer.runStored() == latestOf(site);
            if (awaitsPeers && other.heard) {
                begin();
            }
            return false;
        }
        state.noteRun(site.ordinal(), peer.said.runHeard());
        hasNumber = false;
        state.setIncomplete(true); // In the same write as the number, which would hide the loss.
        return true;
    }

    void describe(StatusEncoder status, Peer to) {
        if (state.isDurableButForNotes()) {
            noteStored();
        }
        int third = Site.COUNT - site.ordinal() - to.site.ordinal();
        status.run(stored[site.ordinal()])
                .runStored(stored[to.site.ordinal()])
                .runHeard(latestOf(to.site))
                .thirdsRun(state.latestRun(third));
    }

    private void noteStored() {
        for (int each = 0; each < Site.COUNT; each++) {
            stored[each] = state.latestRun(each);
        }
    }

    /** An election must not count on a former folder while the news is still on its way there. */
    private void judge(Peer peer) {
        boolean isOutrun = peer.heard && peer.said.run() < latestOf(peer.site);
        peer.isOnFormerFolder = isOutrun && !peer.isSound();
        peer.isSuperseded = isOutrun && peer.isSound();
    }

    private int latestOf(Site whose) {
        return state.latestRun(whose.ordinal());
    }
}
