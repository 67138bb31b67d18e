package halyard.replication;

import halyard.journal.Journal;
import halyard.journal.StateFile;
import halyard.orders.Site;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.Stream;
import halyard.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** A backup's job: choose whom to take batches from, learn what is final, and come out of recovering. */
final class Backing {
    private final Standing self;
    private final Journal journal;
    private final Peer[] peers;
    private final Intake intake;
    private final Pledges pledges;
    private final Timeouts timeouts;
    private final Loop loop;
    private final Recovery recovery;
    private final Detour detour;
    private @Nullable Peer checkpointSource;
    private @Nullable Site passedOver;

    Backing(Standing self, Peer[] peers, Intake intake, Pledges pledges, Timeouts timeouts, Loop loop) {
        this.pledges = pledges;
        this.self = self;
        this.peers = peers;
        this.intake = intake;
        this.timeouts = timeouts;
        this.loop = loop;
        journal = self.journal;
        detour = new Detour(self, timeouts, loop);
        recovery = new Recovery(self, peers, pledges);
    }

    @Nullable
    Site checkpointSource() {
        return checkpointSource == null ? null : checkpointSource.site;
    }

    void passOver(Site source) {
        passedOver = source;
    }

    @Nullable
    Peer followed() {
        if (self.role == Role.BACKUP && self.epoch == self.promised()) {
            for (Peer peer : peers) {
                if (peer.leads(self.epoch)) {
                    return peer;
                }
            }
        }
        return null;
    }

    void work(long nowNs) {
        if (self.role != Role.BACKUP) {
            return;
        }
        chooseSource(followed(), nowNs);
        advanceFinality();
        if (self.recovering && recovery.work()) {
            journal.state().setIncomplete(false);
            if (journal.state().isDurable()) {
                pledges.inherit();
                loop.log("has caught up, and backs epoch " + self.epoch);
                self.finishRecovery();
            }
        }
    }

    void advanceFinality() {
        Peer primary = followed();
        if (primary != null && intake.wantedFrom(primary) == Stream.LEAD) {
            Finality.advanceAsBackup(self, primary, intake.received());
        }
    }

    /** The primary if it can be heard, is fast enough and still has what is needed, and otherwise any peer that is further on. */
    private void chooseSource(@Nullable Peer primary, long nowNs) {
        Peer lastSource = checkpointSource;
        checkpointSource = null;
        Peer other = peers[0] == primary ? peers[1] : peers[0];
        Peer slow = primary != null && detour.isTaken(primary, other, nowNs) ? primary : null;
        boolean audible = primary != null && slow == null && self.silenceNs(nowNs) < timeouts.takeoverNs();
        if (primary != null && audible && primary.said.journalStart() <= neededFrom(primary)) {
            intake.want(Stream.LEAD, primary);
            return;
        }
        Peer current = null;
        for (Peer peer : peers) {
            if (!peer.heardWithin(nowNs, timeouts.takeoverNs()) || !self.sharesIncarnationWith(peer)) {
                continue;
            }
            if (peer.said.journalStart() > journal.knownFinal()) {
                boolean isBetter = checkpointSource == null
                        || doubtsAbout(peer, slow) < doubtsAbout(checkpointSource, slow) + (peer == lastSource ? 1 : 0);
                if (isBetter && !isStillContested(peer, nowNs)) {
                    checkpointSource = peer;
                }
            } else if (peer != slow && peer.said.knownFinal() > journal.knownFinal()) {
                checkpointSource = null;
                intake.want(Stream.FINAL, peer);
                return;
            } else if (peer != slow && intake.wantedFrom(peer) == Stream.FINAL) {
                current = peer;
            }
        }
        if (current != null) {
            intake.want(Stream.FINAL, current);
        } else if (primary != null && primary.said.journalStart() <= neededFrom(primary)) {
            intake.want(Stream.LEAD, primary); // A change would throw away all that is still on its way.
        } else if (!mayStillFeed(peers[0]) && !mayStillFeed(peers[1])) {
            intake.want(Stream.NONE, null);
        }
    }

    /** A source that has fallen silent is kept for as long as its link is, since there is no other. */
    private boolean mayStillFeed(Peer peer) {
        return intake.wantedFrom(peer) == Stream.FINAL
                && self.sharesIncarnationWith(peer)
                && peer.said.journalStart() <= journal.knownFinal()
                && checkpointSource == null;
    }

    /** Whether it lacks a checkpoint, and can't tell which of two that differed to take it from. */
    boolean awaitsVerdict(long nowNs) {
        for (Peer peer : peers) {
            if (peer.said.journalStart() > journal.knownFinal() && isStillContested(peer, nowNs)) {
                return checkpointSource == null;
            }
        }
        return false;
    }

    /** Whether it has copied one side of a dispute, so that it would settle that by chance if it served. */
    boolean hasTakenSides(long nowNs) {
        return journal.state().source() != StateFile.NO_SOURCE
                && self.waived == Standing.NO_SITE
                && (isStillContested(peers[0], nowNs) || isStillContested(peers[1], nowNs));
    }

    /** See {@link Replication#heldByPeers}. */
    long heldByPeers(long nowNs, long startNs) {
        if (self.recovering && (self.isOverriding() || pledges.voucher() != null)) {
            return Long.MAX_VALUE; // Waiting would give the old events a second copy no sooner.
        }
        long held = peers[0].followsOnly() && peers[1].followsOnly() ? Replication.NOT_HELD : Long.MAX_VALUE;
        for (Peer peer : peers) {
            boolean counts = peer.isSound()
                    && peer.heardWithin(nowNs, timeouts.deadLinkNs())
                    && self.sharesIncarnationWith(peer);
            boolean maySoon = !peer.heard && nowNs - startNs < timeouts.deadLinkNs();
            held = Math.min(held, counts || maySoon ? peer.said.matched() : Replication.NOT_HELD);
        }
        return held;
    }

    /** A copy agrees with its source, so it would settle a dispute by chance. Emptying one of the two settles it. */
    private boolean isStillContested(Peer source, long nowNs) {
        Peer other = peers[0] == source ? peers[1] : peers[0];
        boolean objects = other.isDisputed() && !other.isTwinOf(source);
        return source.isDisputed() && (objects || !other.heardWithin(nowNs, timeouts.takeoverNs()));
    }

    /** One that is still fetching its own older events could not pass them on. A slow link beats a stuck disk. */
    private int doubtsAbout(Peer source, @Nullable Peer slow) {
        boolean mayFail = source.site == passedOver || (slow != null && !source.isFit());
        return (source.followsOnly() ? 4 : 0) + (mayFail ? 2 : 0) + (source == slow ? 1 : 0);
    }

    private long neededFrom(Peer primary) {
        return intake.wantedFrom(primary) == Stream.LEAD ? intake.received() : journal.knownFinal();
    }
}
