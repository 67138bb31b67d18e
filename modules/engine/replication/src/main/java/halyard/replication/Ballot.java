package halyard.replication;

import halyard.journal.Anchor;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusEncoder;
import halyard.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** This replica's promise to a candidate. It is shown only once the promise and all that it describes are on disk. */
final class Ballot {
    private final Standing self;
    private final Pledges pledges;
    private final Timeouts timeouts;
    private final Loop loop;
    private @Nullable Peer candidate;
    private long campaign;
    private int epoch;
    private boolean cast;
    private boolean recovering;
    private long rewrites;
    private long lastProposal;
    private Anchor end = Anchor.ORIGIN;

    Ballot(Standing self, Pledges pledges, Timeouts timeouts, Loop loop) {
        this.pledges = pledges;
        this.loop = loop;
        this.self = self;
        this.timeouts = timeouts;
    }

    /** Promises a strictly higher epoch, and only if this replica too has lost the primary. */
    boolean consider(Peer peer, long nowNs) {
        return self.silenceNs(nowNs) >= timeouts.agreeNs() && promise(peer, nowNs);
    }

    private boolean promise(Peer peer, long nowNs) {
        if (peer.said.role() != Role.CANDIDATE
                || self.life.isClaimed()
                || peer.said.epoch() <= self.promised()
                || !peer.heardWithin(nowNs, timeouts.takeoverNs())) {
            return false;
        }
        candidate = peer;
        campaign = peer.said.campaign();
        epoch = peer.said.epoch();
        cast = false;
        self.promise(epoch);
        fillIn();
        if (self.waived != Standing.NO_SITE) {
            self.journal.state().setPromisedInOverride(epoch);
        }
        self.leaderHeardNs = nowNs;
        loop.log("promises epoch " + epoch + " to " + peer.site);
        return true;
    }

    /**
     * Follows a proposer in place of voting for it. Only its first status counts, because the batches come right behind
     * that. The promise reaches the disk before they do.
     *
     * <p>It promises even if the primary has been heard again since this replica reported it lost. Gateways have already
     * sent attempts to the proposer, and only a later epoch can answer those.
     */
    void considerProposal(Peer peer, long nowNs) {
        int afterEpoch = peer.said.proposedAfterEpoch();
        if (afterEpoch == 0 || peer.said.campaign() == lastProposal) {
            return;
        }
        lastProposal = peer.said.campaign();
        if (promise(peer, nowNs)
                && self.isSound()
                && !pledges.isBoundAgainst(peer)
                && !self.journal.tip().beats(afterEpoch, peer.said.startRecordEnd() - Batch.MAX_START_RECORD_LENGTH)) {
            candidate = null;
            self.epoch = epoch;
            peer.electedCampaign = campaign;
        }
    }

    void work() {
        Journal journal = self.journal;
        if (self.promised() != epoch || (cast && rewrites != journal.rewrites())) {
            candidate = null;
        } else if (!cast) {
            if (rewrites != journal.rewrites()) {
                fillIn();
            }
            cast = journal.synced() >= end.offset() && journal.state().isDurable();
        }
    }

    /** Final batches may go on arriving for as long as a backlog lasts. The vote leaves them out, and so need not wait for them. */
    private void fillIn() {
        recovering = self.recovering;
        rewrites = self.journal.rewrites();
        end = self.journal.tip();
    }

    boolean isCastFor(Peer peer) {
        return cast && candidate == peer;
    }

    int epoch() {
        return epoch;
    }

    long end() {
        return end.offset();
    }

    void describe(StatusEncoder status, Peer to) {
        status.voteCampaign(isCastFor(to) ? campaign : 0)
                .voteOwed(StatusSender.flag(!cast && candidate == to))
                .voteEnd(end.offset())
                .voteChecksum(end.checksum())
                .voteEpoch(end.epoch())
                .voteRecovering(StatusSender.flag(recovering || pledges.isBoundAgainst(to)));
    }
}
