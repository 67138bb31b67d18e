package halyard.replication;

import halyard.journal.Anchor;
import halyard.journal.Journal;
import halyard.journal.StateFile;
import halyard.orders.Era;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.sbe.AdvanceDecoder;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.EntriesDecoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.PeerHelloDecoder;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusDecoder;
import halyard.replication.sbe.Stream;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.KeeperHelloDecoder;
import halyard.venue.Geography;
import halyard.venue.Venue;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in keeping a shard's journal the same in three sites. It has no thread, socket, clock or disk of
 * its own. Each turn the engine calls {@link #decide}, appends what it may, and calls {@link #act}.
 */
public final class Replication {
    /** See {@link #heldByPeers}. */
    public static final long NOT_HELD = -1;

    private final Loop loop;
    private final Journal journal;
    private final Timeouts timeouts;
    private final Standing self;
    private final Peer[] peers;
    private final PeerLinks links;
    private final Intake intake;
    private final Steadiness steadiness;
    private final Ballot ballot;
    private final Campaign campaign;
    private final Backing backing;
    private final Leadership leadership;
    private final Outbox outbox;
    private final Errands errands;
    private final Chronicle chronicle;
    private final ReadBarrier readBarrier;
    private final Levels levels;
    private final StateMarks marks = new StateMarks();
    private final Divergence divergence;
    private final Waiver waiver;
    private final KeeperLinks keepers;
    private final Recall recall;
    private final Pledges pledges;
    private final Inbox inbox;
    private final long startNs;
    private long lastTurnNs;
    private long nextRelaxedSyncNs;
    private long endAtRecovery = Long.MAX_VALUE;
    private boolean caughtUp;
    private boolean resting;
    private boolean hasTakenSides;

    public Replication(Venue venue, Site site, int shard, Loop loop, Journal journal, BacklogMemory backlogs) {
        this.loop = loop;
        this.journal = journal;
        timeouts = new Timeouts(venue.tuning().takeoverTimeoutNs());
        Geography geography = venue.geography();
        peers = new Peer[] {
            new Peer(geography.nearestTo(site), geography), new Peer(geography.furthestFrom(site), geography)
        };
        var tenancies = new Tenancies(venue, site, shard, journal.state(), loop);
        self = new Standing(
                site,
                geography.isFar(site),
                loop.random().nextLong() | 1,
                journal,
                tenancies,
                timeouts,
                new AgreedClock(loop, peers, journal.witness()));
        intake = new Intake(self);
        steadiness = new Steadiness(self, peers, intake, timeouts);
        keepers = new KeeperLinks(venue.id(), shard, loop, timeouts);
        recall = new Recall(self, keepers, venue);
        pledges = new Pledges(self, peers, keepers, recall, timeouts, loop, this::hangUp);
        ballot = new Ballot(self, pledges, timeouts, loop);
        campaign = new Campaign(self, peers, intake, pledges, timeouts, loop, venue.homeOf(shard));
        backing = new Backing(self, peers, intake, pledges, timeouts, loop);
        leadership = new Leadership(self, peers, timeouts, venue.homeOf(shard));

        errands = new Errands(backing);
        // One worker unpacks more slowly than a good disk writes.
        var parcels = new Parcels(
                List.of(loop.promptWorker("parcels-0"), loop.promptWorker("parcels-1")),
                Shipper.maxParcelContents(self));
        outbox = new Outbox(self, peers, timeouts, intake, ballot, campaign, leadership, pledges, parcels, backlogs);
        chronicle = new Chronicle(self, peers, timeouts, loop);
        readBarrier = new ReadBarrier(self, peers, timeouts);
        levels = new Levels(journal.state(), peers);
        divergence = new Divergence(self, peers, marks, journal, timeouts, loop, this::leavePeers);
        waiver = new Waiver(self, pledges, timeouts, loop);
        var readers = new Inbox.Readers(
                intake,
                ballot,
                backing,
                leadership,
                marks,
                outbox,
                errands,
                pledges,
                divergence::stop,
                this::fenceFormerTenants);
        inbox = new Inbox(self, peers, loop, timeouts, readers);
        links = new PeerLinks(venue, self, shard, loop, peers, parcels, inbox);
        startNs = loop.nanoTime();
        lastTurnNs = startNs;
    }

    /** Whether a link's first frame comes from another replica. */
    public static boolean isPeerHello(DirectBuffer frame) {
        var first = new MessageHeaderDecoder().wrap(frame, 0);
        return first.schemaId() == PeerHelloDecoder.SCHEMA_ID && first.templateId() == PeerHelloDecoder.TEMPLATE_ID;
    }

    /** Whether a frame has only a peer's batches, offsets or heartbeat, and so needs no {@link #decide}. */
    public static boolean isRoutine(DirectBuffer frame) {
        if (frame.capacity() < MessageHeaderDecoder.ENCODED_LENGTH
                || frame.getShort(MessageHeaderDecoder.schemaIdEncodingOffset()) != EntriesDecoder.SCHEMA_ID) {
            return false;
        }
        int template = frame.getShort(MessageHeaderDecoder.templateIdEncodingOffset());
        if (template == StatusDecoder.TEMPLATE_ID) {
            int at = MessageHeaderDecoder.ENCODED_LENGTH + StatusDecoder.isHeartbeatEncodingOffset();
            return at < frame.capacity() && frame.getByte(at) != 0;
        }
        return template == EntriesDecoder.TEMPLATE_ID || template == AdvanceDecoder.TEMPLATE_ID;
    }

    /** Takes over a link that began with a peer's hello, or throws {@link MalformedDataException}. */
    public LinkHandler accept(Link link, DirectBuffer hello) {
        if (standsAside()) {
            throw new MalformedDataException("this replica has stopped serving");
        }
        return links.accept(link, hello);
    }

    /** The same for a link that began with a keeper's. */
    public LinkHandler accept(Link link, KeeperHelloDecoder hello) {
        return keepers.accept(link, hello);
    }

    List<SentryLink> sentryLinks() {
        return links.sentryLinks();
    }

    public Pledges pledges() {
        return pledges;
    }

    private void hangUp(Peer peer) {
        if (peer.link != null) {
            peer.link.close();
        }
        inbox.onLinkChanged(peer);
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

    /** If that lasts, its peers pledge to each other as if it were lost, since it can store no promise. */
    public void setDiskStuck(boolean stuck, long nowNs) {
        self.diskStuck = self.disk.isLost(stuck, peers, nowNs);
    }

    /** Such a replica votes and confirms like any other, but stands in no election and is no successor. */
    public void setFollowsOnly(boolean only) {
        hasTakenSides = backing.hasTakenSides(lastTurnNs);
        self.followsOnly = only || self.isDisputed() || hasTakenSides;
    }

    /** Takes a count of the steps and fills that the matcher has made beyond its entries' own. */
    public void onVenueWork(long total, long nowNs) {
        leadership.onVenueWork(total, nowNs);
    }

    /** Such a replica would keep orders waiting, so it leads only while no peer can. One with a hung device always is. */
    public void setUnfit(boolean unfit) {
        self.unfit = unfit || journal.hasHungDevice();
    }

    /** Such a replica would serve a spike badly, so no shard comes home to it. It takes over like any other. */
    public void setWarming(boolean warming) {
        self.warming = warming;
    }

    public boolean isWarming() {
        return self.warming;
    }

    /** For tests of old histories: start records name this level, so that matching goes as an earlier release's did. */
    public void writeAtLevel(int level) {
        self.heldLevel = level;
    }

    public Errands errands() {
        return errands;
    }

    public Levels levels() {
        return levels;
    }

    public Capacities capacities() {
        return self.capacities;
    }

    /** A resting replica takes nothing in. To its peers, it is as if it were cut off. */
    public void setResting(boolean rests) {
        resting = rests;
        if (rests) {
            leavePeers();
        }
    }

    private void leavePeers() {
        self.standDown();
        links.closeAll();
    }

    /** Whether it is one of the shard's copies. */
    public boolean counts() {
        return self.isSound() && !standsAside();
    }

    public Tenancies tenancies() {
        return self.tenancies;
    }

    /** Takes the tenancies of a changed venue file. */
    public void follow(Venue changed) {
        self.tenancies.follow(changed);
        recall.follow(changed);
        fenceFormerTenants();
    }

    private void fenceFormerTenants() {
        if (self.tenancies.hasLostSeat()) {
            leavePeers();
        } else {
            links.dropFormerTenants();
        }
    }

    /** Whether it rests, has diverged or has been replaced. */
    public boolean standsAside() {
        return resting || self.diverged || self.tenancies.hasLostSeat();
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
        return caughtUp && !self.isDisputed() && !hasTakenSides;
    }

    /** For the batches of the epoch that it leads. */
    public StampClock stamps() {
        return self.stamps;
    }

    public AgreedClock clock() {
        return self.clock;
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

    /**
     * Offers the journal before an offset only to a peer that acks wait for. Any other is whole sooner by a checkpoint,
     * since it need not match what it missed.
     */
    public void keepsOnlyForAcksBefore(long offset) {
        outbox.setUsualStart(offset);
    }

    /** The peer to copy a checkpoint from, when none still has the batches that this journal lacks. */
    public @Nullable Site checkpointSource() {
        return backing.checkpointSource();
    }

    /**
     * The journal offset up to which this replica may count as a copy without having the events: what both peers have
     * matched, or any under an operator's override. It is {@link #NOT_HELD} while a peer is away or recovering.
     */
    public long heldByPeers() {
        return backing.heldByPeers(lastTurnNs, startNs);
    }

    /** Whether one link to a peer has lasted for so long, and still brings news of it. */
    public boolean hasBeenLinkedTo(Site site, long periodNs) {
        Peer peer = peerIn(site);
        return lastTurnNs - peer.transit.linkedNs() >= periodNs
                && peer.heardWithin(lastTurnNs, timeouts.patienceNs() + peer.transit.delayNs(timeouts));
    }

    /** Prefers the other peer's checkpoints from now on. */
    public void passOver(Site source) {
        backing.passOver(source);
    }

    public int promised() {
        return self.promised();
    }

    /** See {@link StateFile#incarnation}. */
    public int incarnation() {
        return journal.state().incarnation();
    }

    /** Whether a peer is known not to have been left out by an operator. */
    public boolean isOfThisIncarnation(Site peer) {
        return self.sharesIncarnationWith(peerIn(peer));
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

    /** Says that the matched state is now a peer's. */
    public void onStateCopied(Site source) {
        divergence.onCopied(source);
    }

    /** Records the matched state's digest at a position that every replica marks. */
    public void mark(long position, long digest) {
        marks.add(position, digest);
    }

    /** The same after a start record, and wherever the shard falls quiet, so that a dispute can end without trading. */
    public void markRest(long position, long digest) {
        marks.setRest(position, digest);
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
        Peer successor = to == null ? leadership.fittest(nowNs) : peerIn(to);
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
    public @Nullable String waive(OverrideTerms terms, long nowNs) {
        if (terms.leastEra() > Era.of(Integer.MAX_VALUE)) {
            return "the shard has used up its eras";
        }
        if (terms.missing() == self.site || standsAside()) {
            return "this replica can't be one of the two that go on";
        }
        if (hasPrimary(nowNs)) {
            return "the shard has a primary";
        }
        if (terms.leastEra() == 0 && journal.state().isIncomplete()) {
            return "its folder was emptied, restored or damaged, so it can't know which eras have been used, and eras/"
                    + " beside the venue file has no record of them. Bring that folder, or add --era N, with N above every"
                    + " era that the shard has had: 1 if it has never been resumed or restored";
        }
        String wiser = keepers.oneThatKnowsALaterTenant(nowNs);
        if (wiser != null) {
            return wiser + " knows of a later tenant than this engine does, so give it the latest venue file";
        }
        List<String> unreached = pledges.unreachedKeepers(terms, nowNs);
        if (!unreached.isEmpty()) {
            return "it can't reach " + String.join(" and ", unreached) + ", which may keep a pledge";
        }
        waiver.accept(terms, nowNs);
        return null;
    }

    private boolean hasPrimary(long nowNs) {
        return isConfirmedPrimary(nowNs) || (self.isSound() && hearsPrimary(nowNs));
    }

    /** Whether an override may yet begin an era here, or {@link #incarnation} may not be on the disk yet. */
    public boolean isOverridePending() {
        return ((self.hasUnusedWaiver() || waiver.awaitsRecall()) && !self.diverged)
                || !journal.state().isDurable();
    }

    /** Ends an override that has not begun its era. This replica then can't begin one. */
    public void withdrawWaiver() {
        waiver.withdraw();
    }

    /** Stops taking part for as long as its folder lasts, because its answers can't be trusted. */
    public void diverge(String why) {
        divergence.stopForGood(why);
    }

    /** Stops taking part until its next start, and raises an alarm. */
    public void stop(String why) {
        divergence.stop(why);
    }

    /** For operators: what this replica is waiting for, or an empty text. */
    public String note(long nowNs) {
        if (self.diverged) {
            return divergence.alarm();
        }
        String ofSeats = self.tenancies.note();
        if (!ofSeats.isEmpty()) {
            return ofSeats;
        }
        if (self.isDisputed()) {
            return "its state differed from its only peer's, so it answers nobody until a peer's agrees with it";
        }
        if (hasTakenSides) {
            return "halted: its peers' states differed, and its own is a copy of "
                    + Site.at(journal.state().source()) + "'s, so it can't judge";
        }
        if (backing.awaitsVerdict(nowNs)) {
            return "halted: its peers' states differed, and it is too far behind to judge which to copy."
                    + " Move the wrong one's folder away and keep it, and start that replica again";
        }
        boolean served = isPrimary() ? leadership.isConfirmed(nowNs) : self.isSound() && hearsPrimary(nowNs);
        return served ? "" : Obstacles.describe(self, peers, pledges, nowNs, startNs, timeouts);
    }

    /** Moves the protocol on from what has arrived. {@code matchedOffset} is how far the matcher has come. */
    public void decide(long nowNs, long matchedOffset) {
        self.matched = matchedOffset;
        if (!self.diverged && journal.state().hasDiverged()) {
            diverge("it raised a divergence alarm before this start");
        }
        excuseOwnPause(nowNs);
        lastTurnNs = nowNs;
        self.clock.compare(nowNs);
        self.disk.watch(nowNs, self.proposedTo != null);
        outbox.review(nowNs);
        if (standsAside()) {
            journal.deferNotes(false);
            keepers.work(nowNs);
            return;
        }
        links.work(nowNs);
        if (waiver.awaitsRecall()) {
            waiver.grantOnceRecalled(hasPrimary(nowNs), nowNs);
        }
        if (self.hasUnusedWaiver()) {
            waiver.review(peerIn(Site.at(self.waived)), nowNs);
        }
        pledges.work(nowNs);
        self.disk.measureBesideSlowCandidate(peers);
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
        divergence.judgeOwnState(nowNs, startNs);
        boolean elects = isElectionUnderWay(nowNs);
        journal.deferNotes(elects);
        steadiness.review(caughtUp && !elects, backing.followed(), nowNs);
    }

    /** See {@link Steadiness}. */
    public boolean isSteady(long nowNs) {
        return steadiness.holds(nowNs) && !standsAside();
    }

    /** All that {@link #decide} must do in every turn, while it {@linkplain #isSteady is steady}. */
    public void advanceFinality(long matchedOffset) {
        self.matched = matchedOffset;
        if (isPrimary()) {
            Finality.advanceAsPrimary(self, peers[0], peers[1]);
        } else {
            backing.advanceFinality();
        }
    }

    private boolean isElectionUnderWay(long nowNs) {
        for (Peer peer : peers) {
            if (peer.isTakingOver() && peer.heardWithin(nowNs, timeouts.takeoverNs())) {
                return true;
            }
        }
        return self.role == Role.CANDIDATE || self.role == Role.FETCHING;
    }

    private Peer peerIn(Site site) {
        return peers[peers[0].site == site ? 0 : 1];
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
            if (relaxed) {
                journal.syncAtLeisure();
            } else {
                journal.sync();
            }
        } else if (!journal.isDurable()) {
            deadline = nextRelaxedSyncNs;
        }
        self.disk.watch(nowNs, self.proposedTo != null);
        deadline = Math.min(deadline, nowNs + untilSilenceMatters(self.silenceNs(nowNs)));
        return Math.min(deadline, outbox.send(nowNs, isSteady(nowNs), marks));
    }

    /** For the middle of a long turn. It decides nothing. */
    public void repeatOverdueStatuses(long nowNs) {
        excuseOwnPause(nowNs); // Bit by bit, so all of it counts: its peers have not given it up.
        outbox.repeatOverdueStatuses(nowNs);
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
        if (pauseNs > 0) {
            lastTurnNs += pauseNs;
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
