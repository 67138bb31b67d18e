package halyard.replication;

import halyard.journal.Journal;
import halyard.journal.StateFile;
import halyard.orders.Site;
import halyard.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Stops a replica whose state or journal differs from its peers'. */
final class Divergence {
    static final String SET_IT_ASIDE =
            "; its folder may have the only copy of acked actions, so move it away and keep it,"
                    + " with a copy of the node's commit-log, before starting it again";

    private final Standing self;
    private final Peer[] peers;
    private final StateMarks marks;
    private final Journal journal;
    private final Timeouts timeouts;
    private final Loop loop;
    private final Runnable leavePeers;
    private String alarm = "";
    private @Nullable String dispute;
    private long lastMarkBeforeCopy;
    private long disputeStopsNs;

    Divergence(
            Standing self,
            Peer[] peers,
            StateMarks marks,
            Journal journal,
            Timeouts timeouts,
            Loop loop,
            Runnable leavePeers) {
        this.self = self;
        this.peers = peers;
        this.marks = marks;
        this.journal = journal;
        this.timeouts = timeouts;
        this.loop = loop;
        this.leavePeers = leavePeers;
    }

    /** Why it stopped, or an empty text. */
    String alarm() {
        return alarm;
    }

    /** This is stored, and so lasts as long as the folder. */
    void stopForGood(String why) {
        journal.state().markDiverged();
        stop(why + SET_IT_ASIDE);
    }

    /** This is not stored: the fault may be the peer's, and otherwise each start finds it again before it serves. */
    void stop(String why) {
        if (!self.diverged) {
            alarm = "stopped serving: " + why;
            loop.log("ALARM: " + alarm);
            self.diverged = true;
            journal.witness().erase();
            leavePeers.run();
        }
    }

    void onCopied(Site source) {
        journal.state().setSource(source.ordinal());
        lastMarkBeforeCopy = marks.lastComparable();
    }

    /** Of two that differ, one is sound, and may be the only one left. So that verdict must not be for good. */
    void judgeOwnState(long nowNs, long startNs) {
        if (dispute != null) {
            if (nowNs >= disputeStopsNs) {
                stop(dispute);
            }
            return;
        }
        reviewSource(peers[0], peers[1]);
        reviewSource(peers[1], peers[0]);
        // Just after a start, a peer that has not been heard may well be there.
        long goneSinceNs = nowNs - timeouts.deadLinkNs();
        Peer witness = marks.witnessAgainst(self, peers, goneSinceNs > startNs ? goneSinceNs : Long.MIN_VALUE);
        if (witness == null) {
            if (self.isDisputed() && (isClearedBy(peers[0]) || isClearedBy(peers[1]))) {
                loop.log("a peer's state agrees with its own again");
                journal.state().setDisputedPosition(0);
            }
        } else if (marks.differsFromBoth(peers) && !peers[0].isTwinOf(peers[1])) {
            stopForGood(differenceFrom(witness.site));
        } else {
            // It answers nobody from now on, but keeps its links until the peer has heard its digest too.
            journal.state().setDisputedPosition(marks.position());
            dispute = differenceFrom(witness.site) + ", and " + lackOfJudge(witness);
            disputeStopsNs = nowNs + timeouts.takeoverNs();
        }
    }

    /** A copy has an opinion of its own once the third has agreed with it, or its source has not. */
    private void reviewSource(Peer source, Peer third) {
        if (journal.state().source() == source.site.ordinal()
                && (marks.agreedPosition(third) > lastMarkBeforeCopy || marks.differsFrom(source))) {
            journal.state().setSource(StateFile.NO_SOURCE);
        }
    }

    private boolean isClearedBy(Peer peer) {
        return peer.heard
                && !self.isTwinOf(peer)
                && marks.agreedPosition(peer) >= journal.state().disputedPosition();
    }

    private String lackOfJudge(Peer witness) {
        Peer third = peers[peers[0] == witness ? 1 : 0];
        if (self.isTwinOf(third) || witness.isTwinOf(third)) {
            return third.site + " and " + (self.isTwinOf(third) ? self.site : witness.site)
                    + " count as one, since one copied the other; find out which side is wrong before emptying any";
        }
        return "the third is away or too far behind to judge; bring that back, and then restart this replica";
    }

    private static String differenceFrom(Site peer) {
        return "its state differs from " + peer + "'s at the same position";
    }
}
