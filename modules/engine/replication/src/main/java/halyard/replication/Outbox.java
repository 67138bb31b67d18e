package halyard.replication;

import halyard.orders.Site;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusEncoder;
import halyard.replication.sbe.Stream;
import halyard.runtime.Link;

/** All that this replica sends to its peers in a turn: its status, and then whichever batches each is owed. */
final class Outbox {
    private static final long BACKLOG_RETRY_NS = 500_000;
    private static final long MAX_TAIL_BYTES = 1 << 20;
    /** A peer that finality isn't waiting for gets fewer, larger writes. */
    private static final long SPARED_SEND_INTERVAL_NS = 1_000_000;

    private final Standing self;
    private final Peer[] peers;
    private final Timeouts timeouts;
    private final Intake intake;
    private final Ballot ballot;
    private final Campaign campaign;
    private final Leadership leadership;
    private final Pledges pledges;
    private final StatusSender[] statuses = new StatusSender[Site.COUNT];
    private final Shipper[] shippers = new Shipper[Site.COUNT];
    private long nextSparedSendNs;
    private long usualStart;

    Outbox(
            Standing self,
            Peer[] peers,
            Timeouts timeouts,
            Intake intake,
            Ballot ballot,
            Campaign campaign,
            Leadership leadership,
            Pledges pledges,
            Parcels parcels,
            BacklogMemory backlogs) {
        this.pledges = pledges;
        this.self = self;
        this.peers = peers;
        this.timeouts = timeouts;
        this.intake = intake;
        this.ballot = ballot;
        this.campaign = campaign;
        this.leadership = leadership;
        for (Peer peer : peers) {
            statuses[peer.site.ordinal()] = new StatusSender(self, peer, timeouts, backlogs);
            shippers[peer.site.ordinal()] = new Shipper(self, peer, timeouts, parcels, backlogs);
        }
    }

    /** See {@link Replication#keepsOnlyForAcksBefore}. */
    void setUsualStart(long offset) {
        usualStart = offset;
    }

    void onLinkChanged(Peer peer) {
        statuses[peer.site.ordinal()].onLinkChanged();
        shippers[peer.site.ordinal()].stop();
    }

    void repeatOverdueStatuses(long nowNs) {
        for (Peer peer : peers) {
            if (peer.link != null) {
                statuses[peer.site.ordinal()].repeatIfOverdue(peer.link, nowNs);
            }
        }
    }

    /** Follows whatever may have changed more than offsets. */
    void review(long nowNs) {
        for (Peer peer : peers) {
            statuses[peer.site.ordinal()].doubt();
            shippers[peer.site.ordinal()].prepare(nowNs);
        }
    }

    /** Returns the next deadline. */
    long send(long nowNs, boolean isSteady, StateMarks marks) {
        long deadline = Long.MAX_VALUE;
        for (Peer peer : peers) {
            Link link = peer.link;
            if (link == null || !link.isOpen() || !self.tenancies.maySpeakTo(peer.site)) {
                continue;
            }
            boolean spared = self.role == Role.PRIMARY && leadership.canSpare(peer, nowNs);
            if (spared && nowNs < nextSparedSendNs) {
                deadline = Math.min(deadline, nextSparedSendNs);
                continue;
            }
            if (!pledges.tell(peer, link, nowNs)) {
                continue;
            }
            StatusSender status = statuses[peer.site.ordinal()];
            if (isSteady && status.isCurrent(spared, nowNs)) {
                status.advance(link, intake.received());
            } else {
                sendStatus(peer, link, spared, isSteady, marks, nowNs);
            }
            deadline = Math.min(deadline, Math.min(status.dueNs(), ship(peer, link, nowNs)));
            if (spared && link.backlog() > 0) {
                // A crew's shards send in the same turn.
                nextSparedSendNs = (nowNs / SPARED_SEND_INTERVAL_NS + 1) * SPARED_SEND_INTERVAL_NS;
            }
            link.flush();
        }
        return deadline;
    }

    private void sendStatus(Peer peer, Link link, boolean spared, boolean isSteady, StateMarks marks, long nowNs) {
        StatusSender status = statuses[peer.site.ordinal()];
        Peer third = peers[peer == peers[0] ? 1 : 0];
        StatusEncoder fields = status.begin(nowNs, shownRole(), spared)
                .proposedAfterEpoch(peer == self.proposedTo ? self.journal.tip().epoch() : 0)
                .preparing(StatusSender.flag(self.role == Role.CANDIDATE && !campaign.hasAsked()))
                .wanted(intake.wantedFrom(peer))
                .hearsThird(StatusSender.flag(third.isUsable(nowNs, timeouts.unansweredNs())))
                .rewinds(intake.rewinds());
        ballot.describe(fields, peer);
        self.tenancies.describe(fields);
        status.send(link, nowNs, offeredFrom(peer, nowNs), intake.received(), isSteady, marks);
    }

    private Role shownRole() {
        if (self.proposedTo != null) {
            return Role.CANDIDATE;
        }
        return self.role == Role.CANDIDATE && !campaign.hasAsked() ? Role.BACKUP : self.role;
    }

    /** A silent primary's last batches may have reached only one backup. The other is about to need them. */
    private boolean owesTail(Peer peer, long nowNs) {
        long lacking = self.journal.end() - peer.said.journalEnd();
        return self.isBacking()
                && self.silenceNs(nowNs) >= timeouts.pollNs()
                && peer.follows(self.epoch)
                && peer.said.nonceHeard() == self.nonce // On a new link it is about to ask for what is final.
                && lacking > 0
                && lacking <= MAX_TAIL_BYTES;
    }

    /** Whether acks wait for this peer's copy. Any other leaves the network and the disks to the live orders. */
    private boolean isAwaited(Peer peer, long nowNs) {
        return self.role == Role.PRIMARY
                ? !leadership.goesOnWithout(peer, nowNs)
                : self.silenceNs(nowNs) >= timeouts.pollNs();
    }

    private long offeredFrom(Peer peer, long nowNs) {
        long start = self.journal.start();
        return usualStart <= start || isAwaited(peer, nowNs) ? start : usualStart;
    }

    private long ship(Peer peer, Link link, long nowNs) {
        Shipper shipper = shippers[peer.site.ordinal()];
        Stream stream;
        int epoch = 0;
        long limit;
        // Whatever a peer last asked for, it wants this once it has the status that goes just ahead.
        if (peer.heard && self.role == Role.PRIMARY && (self.proposedTo == null || self.proposedTo == peer)) {
            stream = Stream.LEAD;
            epoch = self.epoch;
            limit = self.journal.end();
        } else if (peer.said.wanted() == Stream.VOTE && ballot.isCastFor(peer)) {
            stream = Stream.VOTE;
            epoch = ballot.epoch();
            limit = ballot.end();
        } else if (peer.said.wanted() == Stream.FINAL) {
            stream = Stream.FINAL;
            limit = self.journal.knownFinal();
        } else if (owesTail(peer, nowNs)) {
            stream = Stream.LEAD;
            epoch = self.epoch;
            limit = self.journal.end();
        } else {
            shipper.stop();
            return Long.MAX_VALUE;
        }
        if (shipper.ship(link, stream, epoch, limit, isAwaited(peer, nowNs), nowNs)) {
            return nowNs;
        }
        return (link.backlog() > 0 || peer.lanes.isBackedUp()) && shipper.isBehind(limit)
                ? nowNs + BACKLOG_RETRY_NS
                : Long.MAX_VALUE;
    }
}
