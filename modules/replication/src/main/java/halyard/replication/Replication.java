package halyard.replication;

import halyard.journal.Anchor;
import halyard.journal.Journal;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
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
    private final Recovery recovery;
    private final Leadership leadership;
    private final Outbox outbox;
    private final StateMarks marks = new StateMarks();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final StatusDecoder incomingStatus = new StatusDecoder();
    private final EntriesDecoder entries = new EntriesDecoder();
    private @Nullable Site checkpointSource;
    private String divergence = "";
    private long lastTurnNs;
    private long nextRelaxedSyncNs;
    private long matched;

    public Replication(Venue venue, Site site, int shard, Loop loop, Journal journal) {
        this.loop = loop;
        this.journal = journal;
        timeouts = new Timeouts(venue.tuning().takeoverTimeoutNs());
        self = new Standing(site, loop.random().nextLong() | 1, journal);
        peers = new Peer[] {new Peer(site.nearest()), new Peer(site == Site.WEST ? Site.NORTH : Site.WEST)};
        links = new PeerLinks(venue, self, shard, loop, peers, new Inbox());
        intake = new Intake(self);
        ballot = new Ballot(self, timeouts);
        campaign = new Campaign(self, peers, intake, timeouts, loop, venue.homeOf(shard));
        recovery = new Recovery(self, peers);
        leadership = new Leadership(self, peers, timeouts, venue.homeOf(shard));
        outbox = new Outbox(self, peers, timeouts, intake, ballot, campaign, leadership);
        lastTurnNs = loop.nanoTime();
    }

    /** Whether a link's first frame comes from another replica. */
    public static boolean isPeerHello(DirectBuffer frame) {
        var first = new MessageHeaderDecoder().wrap(frame, 0);
        return first.schemaId() == PeerHelloDecoder.SCHEMA_ID && first.templateId() == PeerHelloDecoder.TEMPLATE_ID;
    }

    /** Takes over a link that began with a peer's hello, or throws {@link MalformedDataException}. */
    public LinkHandler accept(Link link, DirectBuffer hello) {
        if (self.diverged) {
            throw new MalformedDataException("this replica has stopped serving");
        }
        return links.accept(link, hello);
    }

    /** The epoch that this replica leads, follows or last followed. */
    public int epoch() {
        return self.role == Role.PRIMARY || followed() != null ? self.epoch : journal.lastEpoch();
    }

    public boolean isPrimary() {
        return self.role == Role.PRIMARY;
    }

    /** Whether it leads, and a new entry can be expected to become final soon. */
    public boolean isConfirmedPrimary(long nowNs) {
        return isPrimary() && leadership.isConfirmed(nowNs);
    }

    public boolean hearsPrimary(long nowNs) {
        return followed() != null && self.silenceNs(nowNs) < timeouts.takeoverNs();
    }

    public boolean isRecovering() {
        return self.recovering;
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
        return checkpointSource;
    }

    /** Goes on from a peer's checkpoint, which is now on this disk. */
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
        if (successor == null || !leadership.isFit(successor, nowNs)) {
            return (to == null ? "each peer" : to) + " is down, recovering or behind";
        }
        handOverTo(successor, to != null, nowNs);
        return null;
    }

    /** The operator's override: lets a takeover go on without a site. Returns why it can't, or null. */
    public @Nullable String waive(Site missing, long nowNs) {
        if (missing == self.site || self.diverged) {
            return "this replica can't be one of the two that go on";
        }
        if (isConfirmedPrimary(nowNs) || (self.isSound() && hearsPrimary(nowNs))) {
            return "the shard has a primary";
        }
        self.waived = missing.ordinal();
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
            self.standDown();
            for (Peer peer : peers) {
                links.replace(peer, null);
            }
        }
    }

    /** For operators: what this replica is waiting for, or an empty text. */
    public String note(long nowNs) {
        if (self.diverged) {
            return divergence;
        }
        boolean served = isPrimary() ? leadership.isConfirmed(nowNs) : self.isSound() && hearsPrimary(nowNs);
        return served ? "" : Obstacles.describe(self, peers, campaign, nowNs, timeouts);
    }

    /** Moves the protocol on from what has arrived. {@code matchedOffset} is how far the matcher has come. */
    public void decide(long nowNs, long matchedOffset) {
        matched = matchedOffset;
        excuseOwnPause(nowNs);
        if (self.diverged) {
            return;
        }
        links.work(nowNs);
        if (isPrimary()) {
            lead(nowNs);
        }
        for (Peer peer : peers) {
            if (ballot.consider(peer, nowNs)) {
                loop.log("promises epoch " + ballot.epoch() + " to " + peer.site);
            }
        }
        ballot.work();
        if (self.role == Role.BACKUP) {
            back(nowNs);
        }
        if (!isPrimary() && campaign.work(nowNs)) {
            loop.log("leads epoch " + self.epoch + " from byte " + self.startRecordEnd);
            finishRecovery();
            leadership.begin(nowNs);
        }
        checkMarks(nowNs);
    }

    /** Ships and syncs what is waiting. Returns the next deadline. */
    public long act(long nowNs) {
        long deadline = nowNs + timeouts.heartbeatNs();
        Peer primary = followed();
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
        long silenceNs = self.silenceNs(nowNs);
        if (silenceNs >= timeouts.heartbeatNs() * 3 / 2 && silenceNs < timeouts.takeoverNs() * 2) {
            deadline = Math.min(deadline, nowNs + timeouts.takeoverNs() / 60); // A takeover may be due any moment.
        }
        return Math.min(deadline, outbox.send(nowNs, matched, marks));
    }

    /** Peers seem silent to a replica that wasn't running. */
    private void excuseOwnPause(long nowNs) {
        long pauseNs = nowNs - lastTurnNs - 2 * timeouts.heartbeatNs();
        lastTurnNs = nowNs;
        if (pauseNs > 0) {
            self.leaderHeardNs = Math.min(nowNs, self.leaderHeardNs + Math.min(pauseNs, timeouts.patienceNs()));
            links.excuse(Math.min(pauseNs, timeouts.patienceNs()));
            leadership.excuse(Math.min(pauseNs, timeouts.patienceNs()));
        }
    }

    private void lead(long nowNs) {
        Finality.advanceAsPrimary(self, peers[0], peers[1]);
        if (leadership.isUnanswered(nowNs)) {
            loop.log("stops leading epoch " + self.epoch + ": no backup answers");
            self.standDown();
            return;
        }
        Peer successor = leadership.work(nowNs, matched);
        if (successor != null) {
            handOverTo(successor, false, nowNs);
        }
    }

    private void handOverTo(Peer successor, boolean pinned, long nowNs) {
        loop.log("hands epoch " + self.epoch + " over to " + successor.site);
        self.standDown();
        self.successor = successor.site.ordinal();
        self.pinned = pinned;
        campaign.holdOff(nowNs + timeouts.patienceNs());
    }

    private void back(long nowNs) {
        Peer primary = followed();
        chooseSource(primary, nowNs);
        if (primary != null && intake.wantedFrom(primary) == Stream.LEAD) {
            Finality.advanceAsBackup(self, primary, intake.received());
        }
        if (self.recovering && recovery.work()) {
            journal.state().setIncomplete(false);
            if (journal.state().isDurable()) {
                loop.log("has caught up, and backs epoch " + self.epoch);
                finishRecovery();
            }
        }
    }

    /** The primary if it can be heard and still has what is needed, and otherwise any peer that is further on. */
    private void chooseSource(@Nullable Peer primary, long nowNs) {
        checkpointSource = null;
        boolean audible = primary != null && self.silenceNs(nowNs) < timeouts.takeoverNs();
        if (primary != null && audible && primary.said.journalStart() <= neededFrom(primary)) {
            intake.want(Stream.LEAD, primary);
            return;
        }
        Peer current = null;
        for (Peer peer : peers) {
            if (!peer.heardWithin(nowNs, timeouts.takeoverNs())) {
                continue;
            }
            if (peer.said.journalStart() > journal.knownFinal()) {
                checkpointSource = checkpointSource == null ? peer.site : checkpointSource;
            } else if (peer.said.knownFinal() > journal.knownFinal()) {
                checkpointSource = null;
                intake.want(Stream.FINAL, peer);
                return;
            } else if (intake.wantedFrom(peer) == Stream.FINAL) {
                current = peer;
            }
        }
        intake.want(current == null ? Stream.NONE : Stream.FINAL, current);
    }

    private long neededFrom(Peer primary) {
        return intake.wantedFrom(primary) == Stream.LEAD ? intake.received() : journal.knownFinal();
    }

    private @Nullable Peer followed() {
        if (self.role == Role.BACKUP && self.epoch == self.promised()) {
            for (Peer peer : peers) {
                if (peer.leads(self.epoch)) {
                    return peer;
                }
            }
        }
        return null;
    }

    private void finishRecovery() {
        self.recovering = false;
        self.waived = Standing.NO_SITE;
    }

    /** The odd one out stops. When only two are left and they differ, neither can be trusted. */
    private void checkMarks(long nowNs) {
        for (int i = 0; i < peers.length; i++) {
            Peer other = peers[1 - i];
            boolean noThirdOpinion = !other.heard && nowNs - other.heardNs > timeouts.deadLinkNs();
            if (marks.differsFrom(peers[i]) && (marks.differsFrom(other) || noThirdOpinion)) {
                diverge("its state differs from " + peers[i].site + "'s at the same position");
            }
        }
    }

    private void onStatus(Peer peer, long nowNs) {
        marks.onStatus(peer);
        int epoch = peer.said.epoch();
        if (self.role != Role.BACKUP && peer.said.promised() > self.epoch) {
            loop.log("leaves epoch " + self.epoch + ": " + peer.site + " has promised " + peer.said.promised());
            self.standDown();
        }
        if (peer.said.role() == Role.PRIMARY && epoch >= self.promised()) {
            self.promise(epoch);
            self.epoch = epoch;
            self.successor = Standing.NO_SITE;
            if (self.isSound()) {
                self.waived = Standing.NO_SITE;
            }
        }
        if (isPrimary()) {
            leadership.onStatus(peer, nowNs);
        } else if (self.role == Role.BACKUP && peer.site == Site.owning(self.promised())) {
            boolean inCharge = peer.said.role() != Role.BACKUP && epoch == self.promised();
            self.leaderHeardNs = inCharge ? nowNs : -Timeouts.FOREVER_NS;
        }
    }

    /** After an operator's override, only an empty folder may replace the one that was left out. */
    private boolean isOfThisIncarnation(StatusDecoder status) {
        int own = journal.state().incarnation();
        if (status.incarnation() > own) {
            boolean tookPart = self.waived != Standing.NO_SITE && self.promised() == status.incarnation();
            if (!tookPart && journal.end() > 0) {
                diverge("an operator let the shard go on without it");
                return false;
            }
            journal.state().setIncarnation(status.incarnation());
        }
        return status.incarnation() >= own || status.journalEnd() == 0 || status.waived() != Standing.NO_SITE;
    }

    private final class Inbox implements PeerLinks.Listener {
        @Override
        public void onFrame(Peer peer, DirectBuffer frame) {
            int body = MessageHeaderDecoder.ENCODED_LENGTH;
            int template = frame.capacity() >= body ? header.wrap(frame, 0).templateId() : 0;
            long nowNs = loop.nanoTime();
            if (template == StatusDecoder.TEMPLATE_ID && frame.capacity() >= body + StatusDecoder.BLOCK_LENGTH) {
                if (isOfThisIncarnation(incomingStatus.wrapAndApplyHeader(frame, 0, header))) {
                    peer.remember(frame, body, nowNs);
                    onStatus(peer, nowNs);
                    if (self.role == Role.BACKUP) {
                        back(nowNs); // Batches may be right behind.
                    }
                }
            } else if (template == EntriesDecoder.TEMPLATE_ID && Intake.isWellFormed(frame)) {
                if (!intake.take(peer, entries.wrapAndApplyHeader(frame, 0, header), frame)) {
                    diverge("its journal doesn't lead up to " + peer.site + "'s");
                }
            } else {
                throw new MalformedDataException("it sent a frame that no replica sends");
            }
        }

        @Override
        public void onLinkChanged(Peer peer) {
            if (peer.heard && peer.site == Site.owning(self.promised())) {
                self.leaderHeardNs = -Timeouts.FOREVER_NS; // A process that died closes its links.
            }
            peer.forget();
            marks.forget(peer);
            outbox.onLinkChanged(peer);
        }
    }
}
