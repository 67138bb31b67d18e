package halyard.replication;

import halyard.journal.Anchor;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.Stream;
import halyard.runtime.Loop;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A takeover, from the candidate's side: poll, promise, ask, fetch the better journal, write the start record.
 *
 * <p>When only West can vote, a <i>proposal</i> saves a round trip. The candidate leads at once, but keeps the new
 * entries off its own disk and shows them only to West. West takes them only if it promises and its own journal is no
 * better, which is the election, counted there.
 *
 * <p>Waiting for a disk is no reason to give up, since the next try would need the same disk again.
 */
final class Campaign {
    private static final long NEVER = Long.MAX_VALUE;

    private final Standing self;
    private final Journal journal;
    private final Peer[] peers;
    private final Intake intake;
    private final Pledges pledges;
    private final Timeouts timeouts;
    private final Loop loop;
    private final Precedence precedence;
    private long agreedSinceNs = NEVER;
    private long notBeforeNs;
    private long giveUpNs;
    private @Nullable Peer source;
    private Anchor target = Anchor.ORIGIN;
    private long lastReceived;
    private boolean asked;

    /** Whether its own promise and journal are on disk. No vote counts before that. */
    private boolean prepared;
    /** Whether the election counts on a folder that may have forgotten a later epoch, and what that one acked. */
    private boolean isLossy;

    /** The {@link ReadBarrier}'s round that began once both peers had voted, or 0. */
    private long recount;

    /** Where its last proposal began. One that failed is not tried again from there. */
    private long proposedFrom;

    Campaign(Standing self, Peer[] peers, Intake intake, Pledges pledges, Timeouts timeouts, Loop loop, Site home) {
        this.pledges = pledges;
        this.self = self;
        this.peers = peers;
        this.intake = intake;
        this.timeouts = timeouts;
        this.loop = loop;
        precedence = new Precedence(self, peers, intake, pledges, timeouts, home);
        journal = self.journal;
    }

    /** Whether the peers may hear of the campaign. */
    boolean hasAsked() {
        return asked;
    }

    void holdOff(long untilNs) {
        notBeforeNs = untilNs;
    }

    /** Returns true when this replica has just become the primary. */
    boolean work(long nowNs) {
        if (self.role != Role.FETCHING && self.waived == Standing.NO_SITE && precedence.standsAside(nowNs)) {
            if (self.role == Role.CANDIDATE) {
                giveUp(nowNs, self.diskStuck ? "its disk is stuck" : "its pledge's holder can lead");
            }
            return false;
        }
        if (self.role == Role.BACKUP) {
            poll(nowNs);
        } else {
            agreedSinceNs = NEVER;
        }
        if (self.role == Role.CANDIDATE) {
            countVotes(nowNs);
        }
        return self.role == Role.PRIMARY || (self.role == Role.FETCHING && fetch(nowNs));
    }

    /** Ends a proposal that has been answered. */
    void settleProposal(Peer voter) {
        if (voter.follows(self.epoch) && voter.said.synced() >= self.startRecordEnd) {
            journal.release();
            self.proposedTo = null;
            logElection();
        } else if (hasVoted(peers[0]) || hasVoted(peers[1])) {
            // Gateways have sent attempts in this epoch, and only a later one tells them that those are dead.
            loop.log("withdraws its proposal of epoch " + self.epoch + ": a voter may have a better journal");
            stand(null);
        }
    }

    private void logElection() {
        loop.log("leads epoch " + self.epoch + " from byte " + self.startRecordEnd);
    }

    private void poll(long nowNs) {
        if (self.life.isClaimed()
                || self.followsOnly
                || precedence.awaitsCopy(nowNs)
                || self.silenceNs(nowNs) < timeouts.takeoverNs()
                || !couldWin(nowNs)) {
            agreedSinceNs = NEVER;
            return;
        }
        agreedSinceNs = Math.min(agreedSinceNs, nowNs);
        Peer predecessor = predecessor();
        if (predecessor == null && (nowNs < notBeforeNs || nowNs - agreedSinceNs < precedence.delayNs(nowNs))) {
            return;
        }
        stand(predecessor);
    }

    private void stand(@Nullable Peer predecessor) {
        int epoch = nextOwnEpoch();
        self.promise(epoch);
        if (self.recovering && peers[0].heard && peers[1].heard) {
            self.runs.begin(); // So the voters store it with their promises.
        }
        intake.want(Stream.NONE, null);
        self.role = Role.CANDIDATE;
        self.epoch = epoch;
        self.campaign = loop.random().nextLong() | 1;
        self.pinned = predecessor != null && predecessor.said.pinned() == Bool.YES;
        self.successor = Standing.NO_SITE;
        asked = false;
        prepared = false;
        recount = 0;
        loop.log("asks for epoch " + epoch + (predecessor == null ? "" : ", handed over by " + predecessor.site));
    }

    private int nextOwnEpoch() {
        int epoch = Math.max(self.promised(), Math.max(peers[0].said.promised(), peers[1].said.promised())) + 1;
        if (self.waived != Standing.NO_SITE && !self.isOverriding()) {
            // Not counted from the promises, or each failed try would use an era up.
            int overridden = Math.max(peers[0].said.incarnation(), peers[1].said.incarnation());
            int reached = Math.max(journal.lastEpoch(), journal.state().incarnation());
            epoch = Math.max(epoch, Era.firstEpochAfter(Math.max(overridden, reached)));
            while (Era.of(epoch) < self.leastEra) {
                epoch = Era.firstEpochAfter(epoch);
            }
        }
        while (Site.owning(epoch) != self.site) {
            epoch++;
        }
        return epoch;
    }

    private @Nullable Peer predecessor() {
        for (Peer peer : peers) {
            if (peer.heard && peer.said.successor() == self.site.ordinal() && peer.said.epoch() == self.promised()) {
                return peer;
            }
        }
        return null;
    }

    /** The poll. It is only advice, so it reads the peers' heartbeats instead of asking. */
    private boolean couldWin(long nowNs) {
        int agreeing = 0;
        int sound = 0;
        for (Peer peer : peers) {
            if (!peer.heardWithin(nowNs, timeouts.takeoverNs())) {
                continue;
            }
            if (peer.isTakingOver()
                    || precedence.awaitsRival(peer, nowNs)
                    || peer.said.journalStart() > journal.knownFinal()) {
                return false;
            }
            if (peer.said.silenceNs() >= timeouts.pollNs()) {
                agreeing |= 1 << peer.site.ordinal();
                sound += makesPair(peer) ? 1 : 0;
            }
        }
        return isQuorum(agreeing, sound);
    }

    private boolean makesPair(Peer peer) {
        return peer.isSound() || pledges.vouchesFor(peer);
    }

    /** Two sound replicas, or a holder and the giver of its pledge, or all three, or the two that an operator has allowed. */
    private boolean isQuorum(int peerMask, int soundPeers) {
        if (self.hasUnusedWaiver()) {
            return isWaived(peerMask); // Its epoch begins an era, which only a stored override may do.
        }
        if (soundPeers + (self.isSound() ? 1 : 0) >= 2) {
            return true;
        }
        return (Integer.bitCount(peerMask) == 2 && !self.isVouchedForByOne(peers)) || isWaived(peerMask);
    }

    private boolean isWaived(int peerMask) {
        for (Peer peer : peers) {
            if ((peerMask >> peer.site.ordinal() & 1) != 0
                    && self.waived != Standing.NO_SITE
                    && peer.said.waived() == self.waived) {
                return true;
            }
        }
        return false;
    }

    private void countVotes(long nowNs) {
        if (!prepared && journal.isDurable()) {
            boolean proposes = !asked && mayPropose(peers[0], peers[1], nowNs);
            prepared = true;
            ask(nowNs);
            if (proposes) {
                propose(peers[1]);
                return;
            }
        }
        if (!prepared) {
            awaitOwnDisk(nowNs);
            return;
        }
        int voters = 0;
        int sound = 0;
        for (Peer peer : peers) {
            if (hasVoted(peer)) {
                voters |= 1 << peer.site.ordinal();
                sound += peer.said.voteRecovering() == Bool.NO || pledges.vouchesFor(peer) ? 1 : 0;
            }
        }
        recount = Integer.bitCount(voters) == 2 ? recount : 0;
        boolean isPair = sound + (self.isSound() ? 1 : 0) >= 2;
        boolean forced = self.hasUnusedWaiver() || (!isPair && isWaived(voters));
        if (isQuorum(voters, sound) && (isPair || forced || areVotesStanding(nowNs))) {
            if (forced) {
                self.enterIncarnation(self.epoch);
            }
            isLossy = forced && hasIncompleteVoter();
            chooseJournal();
            self.role = Role.FETCHING;
            self.startRecordEnd = 0;
            giveUpNs = nowNs + timeouts.patienceNs();
        } else if (expectsQuorum(nowNs)) {
            giveUpNs = nowNs + timeouts.patienceNs();
        } else if (hasWaitedEnough(nowNs)) {
            giveUp(nowNs, "too few promises");
        }
    }

    /**
     * A voter that recovers by its pledge forgets its vote, and tells the candidate nothing. So an election that needs all three
     * counts only votes that still stand after the last has come.
     */
    private boolean areVotesStanding(long nowNs) {
        if (recount == 0) {
            recount = ++self.readRound;
            giveUpNs = nowNs + timeouts.patienceNs();
        }
        return ReadBarrier.hasEchoed(self, peers[0], recount) && ReadBarrier.hasEchoed(self, peers[1], recount);
    }

    private void ask(long nowNs) {
        asked = true;
        giveUpNs = nowNs + timeouts.patienceNs();
    }

    /** On a slow disk it asks before its own promise is synced, so that the voters sync theirs meanwhile. */
    private void awaitOwnDisk(long nowNs) {
        boolean holdsPeersBack = precedence.holdsPeersBack(nowNs);
        if (!asked && !holdsPeersBack && self.disk.waitNs() > timeouts.slowDiskNs()) {
            ask(nowNs);
        } else if (asked && holdsPeersBack && nowNs >= giveUpNs) {
            giveUp(nowNs, "its disk is much slower than its peers'");
        }
    }

    /** Whether votes that wait only for their disks will be enough, and a new request would not bring another. */
    private boolean expectsQuorum(long nowNs) {
        int voters = 0;
        int sound = 0;
        for (Peer peer : peers) {
            if (peer.said.promised() != self.epoch || !peer.heardWithin(nowNs, timeouts.takeoverNs())) {
                continue;
            }
            if (!peer.owesVote() && !hasVoted(peer)) {
                return false;
            }
            voters |= 1 << peer.site.ordinal();
            sound += makesPair(peer) ? 1 : 0;
        }
        return isQuorum(voters, sound) && (peers[0].owesVote() || peers[1].owesVote());
    }

    /** Not after a long silence: behind a cut link the primary may be well, and would never hear of it. */
    private boolean mayPropose(Peer near, Peer far, long nowNs) {
        return far.isFar
                && !near.heardWithin(nowNs, timeouts.takeoverNs())
                && nowNs - near.heardNs < timeouts.unansweredNs()
                && self.isSound()
                && far.isSound()
                && self.waived == Standing.NO_SITE
                && far.said.journalEnd() <= journal.end()
                && far.said.knownFinal() >= journal.start()
                && journal.end() != proposedFrom;
    }

    private void propose(Peer voter) {
        proposedFrom = journal.end();
        journal.hold();
        appendStartRecord(0);
        self.proposedTo = voter;
        self.role = Role.PRIMARY;
        loop.log("proposes epoch " + self.epoch + " to " + voter.site);
    }

    private void appendStartRecord(int positionsInDoubt) {
        int level = self.levelOfStartRecord(peers);
        MutableDirectBuffer record =
                Batch.newStartRecord(level, positionsInDoubt, self.waived != Standing.NO_SITE && self.waiverBarsOrders);
        journal.stampAndAppend(record, record.capacity(), self.epoch, self.stamps.beginEpoch(loop.nanoTime()));
        self.startRecordEnd = journal.end();
    }

    private boolean hasIncompleteVoter() {
        return journal.state().isIncomplete()
                || (hasVoted(peers[0]) && peers[0].isIncomplete())
                || (hasVoted(peers[1]) && peers[1].isIncomplete());
    }

    /** The end that is not known to be final is kept, as it may have been acked. But it may also have been replaced. */
    private int positionsInDoubt() {
        long votersFinal = 0;
        for (Peer peer : peers) {
            votersFinal = Math.max(votersFinal, hasVoted(peer) ? peer.said.knownFinal() : 0);
        }
        return isLossy ? new PositionCounter().inOpenTail(journal, votersFinal) : 0;
    }

    private boolean hasVoted(Peer peer) {
        return peer.said.promised() == self.epoch && peer.said.voteCampaign() == self.campaign;
    }

    private void chooseJournal() {
        source = null;
        target = journal.tip();
        for (Peer peer : peers) {
            var offered = new Anchor(peer.said.voteEnd(), peer.said.voteChecksum(), peer.said.voteEpoch());
            if (hasVoted(peer) && offered.beats(target.epoch(), target.offset())) {
                source = peer;
                target = offered;
            }
        }
        if (source != null) {
            loop.log("fetches the better journal from " + source.site);
        }
        intake.want(source == null ? Stream.NONE : Stream.VOTE, source);
    }

    private boolean fetch(long nowNs) {
        if (self.startRecordEnd == 0 && hasReachedTarget()) {
            intake.want(Stream.NONE, null);
            appendStartRecord(positionsInDoubt());
        }
        // The state is written ahead of the journal, so it must not say this any sooner.
        if (self.startRecordEnd > 0 && journal.synced() >= self.startRecordEnd) {
            journal.state().setIncomplete(false);
        }
        // A recovering winner is sound only once the journal that won is on its disk.
        if (self.startRecordEnd > 0
                && (self.isSound()
                        || (journal.isDurable() && self.hasDisownedFormerFolders(peers) && !pledges.isOwed()))) {
            self.role = Role.PRIMARY;
            logElection();
            return true;
        }
        boolean awaitsOwnDisk = !journal.isDurable() && !precedence.holdsPeersBack(nowNs);
        boolean isArriving = source != null && nowNs - source.backlogCameNs() < timeouts.takeoverNs();
        if (intake.received() != lastReceived || isArriving || awaitsOwnDisk) {
            lastReceived = intake.received();
            giveUpNs = nowNs + timeouts.patienceNs();
        } else if (hasWaitedEnough(nowNs)) {
            giveUp(nowNs, "the better journal did not arrive");
        }
        return false;
    }

    private boolean hasWaitedEnough(long nowNs) {
        return nowNs >= giveUpNs + Peer.longestDelayNs(peers, nowNs, timeouts);
    }

    private boolean hasReachedTarget() {
        return journal.end() == target.offset()
                && journal.lastChecksum() == target.checksum()
                && journal.end() + Batch.MAX_START_RECORD_LENGTH <= journal.appendLimit();
    }

    private void giveUp(long nowNs, String why) {
        loop.log("gives up epoch " + self.epoch + ": " + why);
        self.standDown();
        notBeforeNs = nowNs + timeouts.takeoverNs() + loop.random().nextLong(timeouts.takeoverNs());
    }
}
