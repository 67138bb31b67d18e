package halyard.replication;

import halyard.journal.Journal;
import halyard.orders.Site;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.Stream;

/** How long a replica that could win a takeover lets the others go first. Safety doesn't depend on it. */
final class Precedence {
    private final Standing self;
    private final Journal journal;
    private final Peer[] peers;
    private final Intake intake;
    private final Pledges pledges;
    private final Timeouts timeouts;
    private final Site home;
    private long copiedEnd;
    private long copyMovedNs;

    Precedence(Standing self, Peer[] peers, Intake intake, Pledges pledges, Timeouts timeouts, Site home) {
        this.pledges = pledges;
        this.self = self;
        this.peers = peers;
        this.intake = intake;
        this.timeouts = timeouts;
        this.home = home;
        journal = self.journal;
    }

    /**
     * Whether one replica is getting final batches from the other, of which this is one. If the pair is all that is left,
     * nothing can become final before that ends, and a request would only interrupt the batches. A replica that is far
     * ahead doesn't wait, since it will send the rest as the primary.
     */
    boolean awaitsCopy(long nowNs) {
        Peer only = peers[0].heardWithin(nowNs, timeouts.takeoverNs()) ? peers[0] : peers[1];
        boolean pair = only.heardWithin(nowNs, timeouts.takeoverNs())
                && (only == peers[1] || !peers[1].heardWithin(nowNs, timeouts.takeoverNs()));
        boolean takes = intake.wantedFrom(only) == Stream.FINAL && only.said.knownFinal() > journal.end();
        boolean gives = only.said.wanted() == Stream.FINAL && journal.knownFinal() > only.said.journalEnd();
        long end = !pair ? 0 : takes ? journal.end() : gives ? only.said.journalEnd() : 0;
        if (end != copiedEnd) {
            copiedEnd = end;
            copyMovedNs = nowNs;
        }
        long movedNs = Math.max(copyMovedNs, takes ? only.backlogCameNs() : only.transit.backlogDeliveredNs());
        return end > 0
                && nowNs - movedNs < timeouts.patienceNs() + only.delayNs(nowNs, timeouts)
                && !isFarAheadOfAll(nowNs);
    }

    /**
     * Whether its campaign would wait for a stuck disk, and keep a peer that can lead from standing. One that heals by its
     * pledge could win only with the third's vote.
     */
    boolean standsAside(long nowNs) {
        return pledges.voucher() != null
                || (self.diskStuck
                        && self.role != Role.PRIMARY
                        && (canLead(peers[0], nowNs) || canLead(peers[1], nowNs)));
    }

    private boolean canLead(Peer peer, long nowNs) {
        return peer.isSound() && peer.isUsable(nowNs, timeouts.takeoverNs()) && !peer.followsOnly();
    }

    /**
     * The home site goes first, then the other near one. West, and a replica less sound or fit than a peer, go last. But one
     * that is far behind gives way: a backup need only sync its backlog, and a primary must match it too.
     */
    long delayNs(long nowNs) {
        if (namesAnother(peers[0]) || namesAnother(peers[1])) {
            return timeouts.patienceNs();
        }
        if (self.unfit && (couldServe(peers[0], nowNs) || couldServe(peers[1], nowNs))) {
            return timeouts.lastResortNs();
        }
        if (isFarAheadOfAll(nowNs) || isOnlyOneToLead(nowNs)) {
            return 0;
        }
        if (self.isFar || (self.recovering && (peers[0].isSound() || peers[1].isSound()))) {
            return timeouts.lastResortNs();
        }
        if (holdsPeersBack(nowNs)) {
            return timeouts.patienceNs();
        }
        for (Peer peer : peers) {
            if (peer.heardWithin(nowNs, timeouts.takeoverNs()) && self.isFarBehind(peer)) {
                return timeouts.patienceNs();
            }
        }
        for (Peer peer : peers) {
            boolean homeCanGo = peer.site == home
                    && isRival(peer)
                    && peer.heardWithin(nowNs, timeouts.takeoverNs())
                    && (peer.isSound() || self.recovering);
            if (homeCanGo) {
                return timeouts.takeoverNs() / 2;
            }
        }
        // West's longer tail is on its way, and would allow a proposal.
        return peers[1].follows(self.epoch) && peers[1].said.journalEnd() > journal.end() ? timeouts.heartbeatNs() : 0;
    }

    /**
     * Whether a peer that is syncing its own promise is left to finish. Outbidding it starts the wait again, so that is
     * only for a pair that can do without its disk.
     */
    boolean awaitsRival(Peer rival, long nowNs) {
        Peer third = peers[0] == rival ? peers[1] : peers[0];
        return rival.isPreparing()
                && !(self.isSound()
                        && canVote(third, nowNs)
                        && timeouts.holdsBack(rival.said.diskWaitNs(), self.disk.waitNs(), third.said.diskWaitNs()));
    }

    /** Whether the peers could elect one of themselves, and much sooner than this replica's disk allows. */
    boolean holdsPeersBack(long nowNs) {
        return canVote(peers[0], nowNs)
                && canVote(peers[1], nowNs)
                && timeouts.holdsBack(self.disk.waitNs(), peers[0].said.diskWaitNs(), peers[1].said.diskWaitNs());
    }

    private boolean canVote(Peer peer, long nowNs) {
        return peer.isSound() && peer.heardWithin(nowNs, timeouts.takeoverNs());
    }

    /** A named successor goes before all, and its request may have to come from West. */
    private boolean namesAnother(Peer peer) {
        return peer.heard && peer.said.successor() != Standing.NO_SITE && peer.said.epoch() == self.promised();
    }

    private boolean isOnlyOneToLead(long nowNs) {
        boolean heard = false;
        for (Peer peer : peers) {
            if (peer.heardWithin(nowNs, timeouts.takeoverNs())) {
                if (isRival(peer)) {
                    return false;
                }
                heard = true;
            }
        }
        return heard;
    }

    /** Whether a peer would serve no worse than this replica. */
    private boolean isRival(Peer peer) {
        return !pledges.vouchesFor(peer) && (self.unfit ? !peer.followsOnly() : peer.isFit());
    }

    private boolean couldServe(Peer peer, long nowNs) {
        return canVote(peer, nowNs) && peer.isFit();
    }

    private boolean isFarAheadOfAll(long nowNs) {
        for (Peer peer : peers) {
            if (peer.heardWithin(nowNs, timeouts.takeoverNs()) && !self.isFarAheadOf(peer)) {
                return false;
            }
        }
        return true;
    }
}
