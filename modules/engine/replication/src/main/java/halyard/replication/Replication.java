package halyard.replication;

import halyard.journal.Anchor;
import halyard.journal.Journal;
import halyard.orders.Era;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.PeerHelloDecoder;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.Stream;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in keeping a shard's journal the same in three sites. It has no thread, socket, clock or disk of
 * its own. Each turn the engine calls {@link #decide}, appends what it may, and calls {@link #act}.
 */
public final class Replication {
    private final Loop loop;
    private final Journal journal;
    private final Timeouts timeouts;
    private final Standing self;
    private final Peer[] peers;
    private final PeerLinks links;
    private final Intake intake;
    private final Ballot ballot;
    private final Campaign campaign;
    private final Backing backing;
    private final Leadership leadership;
    private final Outbox outbox;
    private final Chronicle chronicle;
    private final ReadBarrier readBarrier;
    private final StateMarks marks = new StateMarks();
    private String divergence = "";
    private long lastTurnNs;
    private long nextRelaxedSyncNs;
    private long endAtRecovery = Long.MAX_VALUE;
    private boolean caughtUp;
    private boolean resting;

    public Replication(Venue venue, Site site, int shard, Loop loop, Journal journal) {
        this.loop = loop;
        this.journal = journal;
        timeouts = new Timeouts(venue.tuning().takeoverTimeoutNs());
        self = new Standing(site, loop.random().nextLong() | 1, journal, timeouts);
        peers = new Peer[] {new Peer(site.nearest()), new Peer(site == Site.WEST ? Site.NORTH : Site.WEST)};
        intake = new Intake(self);
        ballot = new Ballot(self, timeouts, loop);
        campaign = new Campaign(self, peers, intake, timeouts, loop, venue.homeOf(shard));
        backing = new Backing(self, peers, intake, timeouts, loop);
        leadership = new Leadership(self, peers, timeouts, venue.homeOf(shard));
        outbox = new Outbox(self, peers, timeouts, intake, ballot, campaign, leadership);
        chronicle = new Chronicle(self, peers, timeouts, loop);
        readBarrier = new ReadBarrier(self, peers, timeouts);
        var readers = new Inbox.Readers(intake, ballot, backing, leadership, marks, outbox, this::diverge);
        links = new PeerLinks(venue, self, shard, loop, peers, new Inbox(self, loop, readers));
        lastTurnNs = loop.nanoTime();
    }

    /** Whether a link's first frame comes from another replica. */
    public static boolean isPeerHello(DirectBuffer frame) {
        var first = new MessageHeaderDecoder().wrap(frame, 0);
        return first.schemaId() == PeerHelloDecoder.SCHEMA_ID && first.templateId() == PeerHelloDecoder.TEMPLATE_ID;
    }

    /** Takes over a link that began with a peer's hello, or throws {@link MalformedDataException}. */
    public LinkHandler accept(Link link, DirectBuffer hello) {
        if (standsAside()) {
            throw new MalformedDataException("this replica has stopped serving");
        }
        return links.accept(link, hello);
    }

    /** The epoch that this replica leads, follows or last followed. */
    public int epoch() {
        return self.role == Role.PRIMARY || backing.followed() != null ? self.epoch : journal.lastEpoch();
    }

    public boolean isPrimary() {
        return self.role == Role.PRIMARY;
    }

    /** Whether it leads, and a new entry can be expected to become final soon. */
    public boolean isConfirmedPrimary(long nowNs) {
        return isPrimary() && leadership.isConfirmed(nowNs);
    }

    /** Tells the peers too, so that the shard is led from a disk with room. */
    public void setDiskLow(boolean low) {
        self.diskLow = low;
    }

    /** Such a replica votes and confirms like any other, but stands in no election and is no successor. */
    public void setFollowsOnly(boolean only) {
        self.followsOnly = only;
    }

    /** Such a replica would keep orders waiting, so it leads only while no peer can. */
    public void setUnfit(boolean unfit) {
        self.unfit = unfit;
    }

    public Capacities capacities() {
        return self.capacities;
    }

    /** A resting replica takes nothing in. To its peers, it is as if it were cut off. */
    public void setResting(boolean rests) {
        resting = rests;
        if (rests) {
            self.standDown();
            links.closeAll();
        }
    }

    /** Whether it rests or has diverged. */
    public boolean standsAside() {
        return resting || self.diverged;
    }

    /** Tells the peers too, so that the shard isn't moved out of the gateways' reach. */
    public void setGateways(int linked) {
        self.gateways = linked;
    }

    /** Whether it leads, and must keep what is left of the disks for cancels. */
    public boolean lacksTwoDisksWithRoom() {
        return isPrimary() && leadership.lacksTwoDisksWithRoom(lastTurnNs);
    }

    public boolean hearsPrimary(long nowNs) {
        return backing.followed() != null && self.silenceNs(nowNs) < timeouts.takeoverNs();
    }

    /** Whether acks wait for this replica to sync a backlog. Matching it meanwhile would only slow that down. */
    public boolean isBeingFilled(long nowNs) {
        Peer primary = backing.followed();
        return primary != null
                && self.isFarBehind(primary)
                && journal.synced() < primary.said.startRecordEnd()
                && nowNs - primary.parcelNs < timeouts.takeoverNs();
    }

    /** Whether it has recovered, and matched all that was acked before it started. Until then its answers would be stale. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    public ReadBarrier readBarrier() {
        return readBarrier;
    }

    public boolean isDiverged() {
        return self.diverged;
    }

    /** Whether it stopped leading on purpose, so that the next primary is only moments away. */
    public boolean hasHandedOver() {
        return self.successor != Standing.NO_SITE;
    }

    /** The furthest that any journal is known to reach. */
    public long furthestEnd() {
        return Math.max(journal.end(), Math.max(peers[0].said.journalEnd(), peers[1].said.journalEnd()));
    }

    /** The offset from which a peer may still need this journal. */
    public long neededByPeersFrom() {
        long needed = Long.MAX_VALUE;
        for (Peer peer : peers) {
            needed = peer.lastKnownFinal >= journal.start() ? Math.min(needed, peer.lastKnownFinal) : needed;
        }
        return needed;
    }

    /** The peer to copy a checkpoint from, when none still has the batches that this journal lacks. */
    public @Nullable Site checkpointSource() {
        return backing.checkpointSource();
    }

    /** Goes on from a peer's checkpoint, which is now on this disk or which the journal already reaches. */
    public void adopt(Anchor checkpoint) {
        if (checkpoint.offset() > journal.knownFinal()) {
            if (self.role != Role.BACKUP) {
                self.standDown();
            }
            self.promise(checkpoint.epoch());
            journal.adopt(checkpoint);
            intake.want(Stream.NONE, null);
        }
    }

    /** Records the matched state's digest at a position that every replica marks. */
    public void mark(long position, long digest) {
        marks.add(position, digest);
    }

    /** Passes the shard to a site, or with null to the best one. Returns why it can't, or null. */
    public @Nullable String handOver(@Nullable Site to, long nowNs) {
        if (!isPrimary()) {
            return "this replica is not the primary";
        }
        if (to == self.site) {
            self.pinned = true;
            return null;
        }
        Peer successor = to == null ? leadership.fittest(nowNs) : peers[peers[0].site == to ? 0 : 1];
        if (successor == null || !leadership.couldLead(successor, nowNs)) {
            return (to == null ? "each peer" : to) + " is down, recovering or behind";
        }
        if (to != null && successor.isDiskLow() && !self.diskLow) {
            return to + "'s disk is nearly full";
        }
        handOverTo(successor, to != null, to == null ? "the node is stopping" : "an operator asked", nowNs);
        return null;
    }

    /** The operator's override: lets a takeover go on without a site, in a new era. Returns why it can't, or null. */
    public @Nullable String waive(Site missing, int leastEra, long nowNs) {
        if (leastEra > Era.of(Integer.MAX_VALUE)) {
            return "the shard has used up its eras";
        }
        if (missing == self.site || standsAside()) {
            return "this replica can't be one of the two that go on";
        }
        if (isConfirmedPrimary(nowNs) || (self.isSound() && hearsPrimary(nowNs))) {
            return "the shard has a primary";
        }
        self.waived = missing.ordinal();
        self.leastEra = leastEra;
        if (isPrimary()) {
            self.standDown();
        }
        loop.log("may go on without " + missing + ", by an operator's command");
        return null;
    }

    /** Stops taking part for good, because its answers can't be trusted. */
    public void diverge(String why) {
        if (!self.diverged) {
            divergence = "stopped serving: " + why + "; empty this replica's folder and start it again";
            loop.log("ALARM: " + divergence);
            self.diverged = true;
            journal.witness().erase();
            self.standDown();
            links.closeAll();
        }
    }

    /** For operators: what this replica is waiting for, or an empty text. */
    public String note(long nowNs) {
        if (self.diverged) {
            return divergence;
        }
        boolean served = isPrimary() ? leadership.isConfirmed(nowNs) : self.isSound() && hearsPrimary(nowNs);
        return served ? "" : Obstacles.describe(self, peers, nowNs, timeouts);
    }

    /** Moves the protocol on from what has arrived. {@code matchedOffset} is how far the matcher has come. */
    public void decide(long nowNs, long matchedOffset) {
        self.matched = matchedOffset;
        excuseOwnPause(nowNs);
        self.disk.watch(nowNs, self.proposedTo != null);
        if (standsAside()) {
            return;
        }
        links.work(nowNs);
        self.capacities.hear(peers, self.recovering, nowNs - timeouts.unansweredNs());
        chronicle.watchPeers(nowNs, backing.followed());
        if (self.proposedTo != null) {
            campaign.settleProposal(self.proposedTo);
        }
        if (isPrimary()) {
            lead(nowNs);
        }
        for (Peer peer : peers) {
            ballot.consider(peer, nowNs);
        }
        ballot.work();
        backing.work(nowNs);
        if (!isPrimary() && campaign.work(nowNs)) {
            self.finishRecovery();
            leadership.begin(nowNs);
        }
        if (!caughtUp && !self.recovering) {
            // A witness shows that nothing was lost, but not what was acked while the process was down.
            endAtRecovery = Math.min(endAtRecovery, self.life.isResumed() ? readBarrier.freshOffset(0) : journal.end());
            caughtUp = Math.min(self.matched, journal.synced()) >= endAtRecovery;
        }
        Peer witness = marks.witnessAgainstSelf(peers, nowNs - timeouts.deadLinkNs());
        if (witness != null) {
            diverge("its state differs from " + witness.site + "'s at the same position");
        }
    }

    /** Ships and syncs what is waiting. Returns the next deadline. */
    public long act(long nowNs) {
        long deadline = nowNs + timeouts.heartbeatNs();
        Peer primary = backing.followed();
        boolean relaxed = primary != null
                && primary.said.relaxed() == Bool.YES
                && self.isSound()
                && journal.end() - journal.synced() < journal.appendLimit() - journal.end();
        if (!relaxed || nowNs >= nextRelaxedSyncNs) {
            nextRelaxedSyncNs = journal.isDurable() ? nextRelaxedSyncNs : nowNs + timeouts.relaxedSyncNs();
            journal.sync();
        } else if (!journal.isDurable()) {
            deadline = nextRelaxedSyncNs;
        }
        self.disk.watch(nowNs, self.proposedTo != null);
        deadline = Math.min(deadline, nowNs + untilSilenceMatters(self.silenceNs(nowNs)));
        return Math.min(deadline, outbox.send(nowNs, self.matched, marks));
    }

    /** Each step that a silence brings is taken on the dot, since acks wait for it. */
    private long untilSilenceMatters(long silenceNs) {
        if (silenceNs < timeouts.pollNs()) {
            return timeouts.pollNs() - silenceNs;
        }
        if (silenceNs >= timeouts.takeoverNs() * 2) {
            return Timeouts.FOREVER_NS;
        }
        long lookNs = timeouts.takeoverNs() / 60;
        return silenceNs < timeouts.takeoverNs() ? Math.min(lookNs, timeouts.takeoverNs() - silenceNs) : lookNs;
    }

    /** Peers seem silent to a replica that wasn't running. */
    private void excuseOwnPause(long nowNs) {
        long pauseNs = nowNs - lastTurnNs - 2 * timeouts.heartbeatNs();
        lastTurnNs = nowNs;
        if (pauseNs > 0) {
            self.leaderHeardNs = Math.min(nowNs, self.leaderHeardNs + Math.min(pauseNs, timeouts.patienceNs()));
            self.disk.excuse(pauseNs);
            links.excuse(Math.min(pauseNs, timeouts.patienceNs()));
            leadership.excuse(Math.min(pauseNs, timeouts.patienceNs()));
        }
    }

    private void lead(long nowNs) {
        Finality.advanceAsPrimary(self, peers[0], peers[1]);
        chronicle.watchFinality(nowNs);
        if (leadership.isUnanswered(nowNs)) {
            loop.log("stops leading epoch " + self.epoch + ": no backup answers");
            self.standDown();
            return;
        }
        Peer successor = leadership.work(nowNs, self.matched);
        if (successor != null) {
            handOverTo(successor, false, leadership.reasonToLeave(successor, nowNs), nowNs);
        }
    }

    private void handOverTo(Peer successor, boolean pinned, String why, long nowNs) {
        loop.log("hands epoch " + self.epoch + " over to " + successor.site + ": " + why);
        self.standDown();
        self.successor = successor.site.ordinal();
        self.pinned = pinned;
        campaign.holdOff(nowNs + timeouts.patienceNs());
    }
}
