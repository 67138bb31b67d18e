package halyard.replication;

import halyard.journal.Journal;
import halyard.orders.FeatureLevel;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.sbe.AdvanceDecoder;
import halyard.replication.sbe.EntriesDecoder;
import halyard.replication.sbe.ErrandDecoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.PledgeDecoder;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusDecoder;
import halyard.replication.sbe.Stream;
import halyard.runtime.Loop;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Acts on what the peers send: their statuses and their batches. */
final class Inbox implements PeerLinks.Listener {
    /** The jobs that hear of it. {@code stop} stops the replica, with the reason, and {@code fence} drops former tenants. */
    record Readers(
            Intake intake,
            Ballot ballot,
            Backing backing,
            Leadership leadership,
            StateMarks marks,
            Outbox outbox,
            Errands errands,
            Pledges pledges,
            Consumer<String> stop,
            Runnable fence) {}

    /** Where a status of {@link FeatureLevel#OLDEST_PEER} ends. */
    private static final int SHORTEST_STATUS =
            StatusDecoder.tenanciesEncodingOffset() + StatusDecoder.tenanciesEncodingLength();

    private final Standing self;
    private final Peer[] peers;
    private final Journal journal;
    private final Loop loop;
    private final Timeouts timeouts;
    private final Readers readers;

    /** By then a peer that is in reach has answered this start. */
    private final long peersDueNs;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final StatusDecoder incomingStatus = new StatusDecoder();
    private final AdvanceDecoder advance = new AdvanceDecoder();
    private final EntriesDecoder entries = new EntriesDecoder();

    Inbox(Standing self, Peer[] peers, Loop loop, Timeouts timeouts, Readers readers) {
        peersDueNs = loop.nanoTime() + timeouts.patienceNs();
        this.peers = peers;
        this.self = self;
        this.loop = loop;
        this.timeouts = timeouts;
        this.readers = readers;
        journal = self.journal;
    }

    @Override
    public void onFrame(Peer peer, DirectBuffer frame) {
        int body = MessageHeaderDecoder.ENCODED_LENGTH;
        int template = frame.capacity() >= body ? header.wrap(frame, 0).templateId() : 0;
        long nowNs = loop.nanoTime();
        if (template == AdvanceDecoder.TEMPLATE_ID && frame.capacity() >= body + AdvanceDecoder.BLOCK_LENGTH) {
            if (peer.isAmendable && self.sharesIncarnationWith(peer)) {
                peer.amend(advance.wrapAndApplyHeader(frame, 0, header), nowNs);
                noteLeadership(peer, nowNs);
            }
        } else if (template == StatusDecoder.TEMPLATE_ID
                && header.blockLength() >= SHORTEST_STATUS
                && frame.capacity() >= body + header.blockLength()) {
            if (header.version() < journal.state().format()) {
                throw new MalformedDataException("its release doesn't know the shard's feature level");
            }
            peer.isAmendable = false;
            requireKnownCodes(incomingStatus.wrapAndApplyHeader(frame, 0, header));
            if (header.blockLength() > StatusDecoder.getsParcelsEncodingOffset()) {
                peer.transit.onStatus(incomingStatus, nowNs); // Even one that is not taken has crossed.
            }
            if (isOfPresentTenants(peer, incomingStatus)
                    && readers.pledges.admitsStatus(peer, incomingStatus, nowNs)
                    && isOfThisIncarnation(incomingStatus)) {
                peer.remember(frame, header, nowNs);
                if (self.isSound() && self.runs.isOutrunAt(peer)) {
                    readers.stop.accept("it went on from a folder that it had left, as " + peer.site
                            + " knows; keep this one, and run the engine only on the one that it last started on");
                    return;
                }
                onStatus(peer, nowNs);
                readers.ballot.considerProposal(peer, nowNs);
                readers.backing.work(nowNs); // Batches may be right behind.
            }
        } else if (template == EntriesDecoder.TEMPLATE_ID && Intake.isWellFormed(frame)) {
            if (!readers.intake.take(peer, entries.wrapAndApplyHeader(frame, 0, header), frame)) {
                readers.stop.accept("its journal doesn't lead up to " + peer.site + "'s" + Divergence.SET_IT_ASIDE);
            }
        } else if (template == ErrandDecoder.TEMPLATE_ID) {
            readers.errands.take(peer, frame);
        } else if (template == PledgeDecoder.TEMPLATE_ID && header.schemaId() == PledgeDecoder.SCHEMA_ID) {
            readers.pledges.onMessage(peer, frame, nowNs);
        } else if (!isOnlyOfLaterRelease(template)) {
            throw new MalformedDataException("it sent a frame that no replica sends");
        }
    }

    private boolean isOnlyOfLaterRelease(int template) {
        return template > PledgeDecoder.TEMPLATE_ID && header.version() > FeatureLevel.CURRENT;
    }

    @Override
    public void onParcel(Peer peer, long nowNs) {
        peer.parcelNs = nowNs;
        onHeldUp(peer, nowNs);
    }

    /** A primary whose statuses don't get through is kept only until the third replica would vote for another. */
    @Override
    public void onBacklog(Peer peer, long nowNs) {
        peer.transit.backlogCameNs = nowNs;
        Peer third = otherThan(peer);
        boolean hasAlternative = readers.backing.followed() == peer
                && third.isSound()
                && third.heardWithin(nowNs, timeouts.takeoverNs())
                && third.said.silenceNs() >= timeouts.pollNs();
        if (!hasAlternative) {
            onHeldUp(peer, nowNs);
        }
    }

    @Override
    public void onHeldUp(Peer peer, long nowNs) {
        if (peer.isAmendable && self.sharesIncarnationWith(peer)) {
            peer.heardNs = nowNs;
            if (self.role == Role.PRIMARY) {
                readers.leadership.onHeldUp(peer, nowNs);
            } else {
                noteLeadership(peer, nowNs);
            }
        }
    }

    @Override
    public void onLinkChanged(Peer peer) {
        if (peer.heard && peer.site == Site.owning(self.promised())) {
            self.leaderHeardNs = -Timeouts.FOREVER_NS; // A process that died closes its links.
        }
        peer.forget();
        readers.pledges.onLinkChanged(peer);
        readers.marks.forget(peer, otherThan(peer));
        readers.outbox.onLinkChanged(peer);
    }

    private Peer otherThan(Peer peer) {
        return peers[peers[0] == peer ? 1 : 0];
    }

    /** The decoder would throw only when the field is used, where that stops the replica. */
    private static void requireKnownCodes(StatusDecoder status) {
        int flags = status.recoveringRaw()
                | status.incompleteRaw()
                | status.holdsActionsRaw()
                | status.relaxedRaw()
                | status.voteRecoveringRaw()
                | status.pinnedRaw();
        if (flags > 1 || status.roleRaw() > Role.PRIMARY.value() || status.wantedRaw() > Stream.FINAL.value()) {
            throw new MalformedDataException("its status has an unknown code");
        }
    }

    private void onStatus(Peer peer, long nowNs) {
        Peer other = otherThan(peer);
        boolean wasIncomplete = journal.state().isIncomplete();
        if (self.runs.onStatus(peer, other, self.life.isKnownTo(peer)) && !wasIncomplete) {
            loop.log("its folder is old, since " + peer.site + " knows that it has run on a later one");
            self.life.giveUpClaim();
        }
        boolean claimed = self.life.isClaimed();
        if (self.life.onStatus(peer, other, nowNs >= peersDueNs)) {
            loop.log("goes on by its witness, which " + peer.site + " confirms");
            self.finishRecovery();
        } else if (claimed && !self.life.isClaimed()) {
            loop.log("needs both peers, since they don't confirm its witness");
        }
        readers.marks.onStatus(peer);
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
        noteLeadership(peer, nowNs);
    }

    private void noteLeadership(Peer peer, long nowNs) {
        if (self.role == Role.PRIMARY) {
            readers.leadership.onStatus(peer, nowNs);
        } else if (self.role == Role.BACKUP && peer.site == Site.owning(self.promised())) {
            boolean inCharge = peer.said.role() != Role.BACKUP && peer.said.epoch() == self.promised();
            self.leaderHeardNs = inCharge ? nowNs : -Timeouts.FOREVER_NS;
        }
    }

    /** Whether neither end of the link has been replaced, by all that the two know. */
    private boolean isOfPresentTenants(Peer peer, StatusDecoder status) {
        self.tenancies.hear(status);
        readers.fence.run();
        if (self.tenancies.isFormer(peer.site, status.tenancy())) {
            throw new MalformedDataException("it is a former tenant of that seat");
        }
        return !self.tenancies.hasLostSeat();
    }

    /** After an operator's override, only an empty folder may replace the one that was left out. */
    private boolean isOfThisIncarnation(StatusDecoder status) {
        int own = journal.state().incarnation();
        if (status.incarnation() > own) {
            // Its journal shows that too, if the state file was lost since.
            boolean tookPart = journal.state().promisedInOverride() == status.incarnation()
                    || journal.lastEpoch() >= status.incarnation();
            if (!tookPart && journal.end() > 0) {
                readers.stop.accept("an operator let the shard go on without it" + Divergence.SET_IT_ASIDE);
                return false;
            }
            self.enterIncarnation(status.incarnation());
        }
        return status.incarnation() >= own || status.journalEnd() == 0 || status.waived() != Standing.NO_SITE;
    }
}
