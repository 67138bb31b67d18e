package halyard.replication;

import halyard.replication.sbe.Role;

/**
 * The ordinary way out of recovering: hear afresh from both peers, adopt the highest promise, and copy that epoch's
 * primary up to where it ended then. A peer that holds its {@linkplain Pledges pledge} speaks for both. The other ways are to win a {@link Campaign} with all three, and to resume a
 * {@link Life}.
 */
final class Recovery {
    private final Standing self;
    private final Peer[] peers;
    private final Pledges pledges;
    private int epoch;
    private long target;

    Recovery(Standing self, Peer[] peers, Pledges pledges) {
        this.pledges = pledges;
        this.self = self;
        this.peers = peers;
    }

    /** Returns true when the replica has caught up. */
    boolean work() {
        if (epoch != self.promised() || epoch == 0) {
            aim();
        }
        if (epoch > 0) {
            self.runs.begin();
        }
        return epoch == self.epoch
                && hasDisownedFormerLives()
                && epoch == self.promised()
                && self.role == Role.BACKUP
                && self.holdsStartRecord()
                && self.journal.synced() >= target;
    }

    private boolean hasDisownedFormerLives() {
        Peer voucher = pledges.voucher();
        if (voucher != null) {
            return self.runs.isStoredBy(voucher);
        }
        return self.hasDisownedFormerFolders(peers) && !pledges.isOwed();
    }

    private void aim() {
        Peer voucher = pledges.voucher();
        if (voucher != null) {
            if (voucher.leads(self.promised())) {
                aimAt(voucher);
            }
            return;
        }
        boolean anyPrimary = false;
        int highest = 0;
        for (Peer peer : peers) {
            // A replica that an operator left out can never take part again with what it has promised.
            if (!isFresh(peer) && !self.hasLeftOut(peer)) {
                return;
            }
            anyPrimary |= peer.said.role() == Role.PRIMARY;
            highest = Math.max(highest, peer.said.promised());
        }
        // Without a primary a takeover is due, and adopting its epoch would only spoil this replica's vote.
        if (!anyPrimary) {
            return;
        }
        // Two empty disks may have deposed that primary, and then forgotten it.
        if (self.isVouchedForByOne(peers) && !self.isOverriding()) {
            return;
        }
        self.promise(highest);
        for (Peer peer : peers) {
            boolean mayTrustAlone = peer.said.incarnation() == peer.said.epoch() && isFresh(peer);
            if (peer.leads(self.promised()) && ((isFresh(peers[0]) && isFresh(peers[1])) || mayTrustAlone)) {
                aimAt(peer);
            }
        }
    }

    private void aimAt(Peer primary) {
        epoch = primary.said.epoch();
        target = primary.said.journalEnd();
    }

    private boolean isFresh(Peer peer) {
        return self.life.isKnownTo(peer) && !peer.isSuperseded;
    }
}
