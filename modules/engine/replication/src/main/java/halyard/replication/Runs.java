package halyard.replication;

import halyard.journal.StateFile;
import halyard.orders.Site;
import halyard.replication.sbe.StatusEncoder;

/**
 * Numbers the runs of each site's replica, a run being a start that has recovered. All three store the highest numbers
 * that they have heard. A folder whose own is lower is one that its replica has left, however sound it looks.
 *
 * <p>A start that never recovers takes no number, so the folder that it stood in for stays good.
 */
final class Runs {
    private final Site site;
    private final StateFile state;
    /** Its own number as the disk has it. Peers must not hear one that a crash could take back. */
    private int stored;

    /** It went on by its witness, and takes its number only once both peers have said which they know of. */
    private boolean awaitsPeers;

    Runs(Site site, StateFile state) {
        this.site = site;
        this.state = state;
        stored = latestOf(site);
    }

    void begin() {
        awaitsPeers = false;
        state.noteRun(site.ordinal(), latestOf(site) + 1);
    }

    /** A number that it took now could be the very one that a later folder has had, and would hide that. */
    void beginOnceBothAreHeard() {
        awaitsPeers = true;
    }

    /** Whether it went on by the witness of a folder that, as this peer knows, it had left. */
    boolean isExposedBy(Peer peer) {
        return awaitsPeers && peer.said.runHeard() > latestOf(site);
    }

    /** Returns true if the status shows that this replica has run on a later folder than the one it is recovering on. */
    boolean onStatus(Peer peer, Peer other, boolean recovering) {
        state.noteRun(peer.site.ordinal(), peer.said.run());
        state.noteRun(other.site.ordinal(), peer.said.thirdsRun());
        judge(peer);
        judge(other);
        if (peer.said.runHeard() <= latestOf(site)) {
            if (awaitsPeers && other.heard) {
                begin();
            }
            return false;
        }
        state.noteRun(site.ordinal(), peer.said.runHeard());
        if (recovering) {
            state.setIncomplete(true); // In the same write as the number, which would hide the loss.
        } else {
            begin();
        }
        return recovering;
    }

    void describe(StatusEncoder status, Peer to) {
        if (state.isDurable()) {
            stored = latestOf(site);
        }
        int third = Site.COUNT - site.ordinal() - to.site.ordinal();
        status.run(stored).runHeard(latestOf(to.site)).thirdsRun(state.latestRun(third));
    }

    /** An election must not count on a former folder while the news is still on its way there. */
    private void judge(Peer peer) {
        peer.isOnFormerFolder = peer.heard && !peer.isSound() && peer.said.run() < latestOf(peer.site);
    }

    private int latestOf(Site whose) {
        return state.latestRun(whose.ordinal());
    }
}
