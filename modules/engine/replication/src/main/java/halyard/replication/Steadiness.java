package halyard.replication;

import halyard.journal.Journal;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a replica only carries batches: it leads or backs an established epoch, as it did when it last decided. Deciding may then
 * wait for a heartbeat, and a short Advance stands for a Status. To the peers that is as if the rest had been held up.
 */
final class Steadiness {
    private final Standing self;
    private final Journal journal;
    private final Peer[] peers;
    private final Intake intake;
    private final Timeouts timeouts;

    private boolean wasSteady;
    private Role role = Role.BACKUP;
    private int epoch;
    private int rewinds;
    private boolean holdsActions;

    Steadiness(Standing self, Peer[] peers, Intake intake, Timeouts timeouts) {
        this.self = self;
        this.peers = peers;
        this.intake = intake;
        this.timeouts = timeouts;
        journal = self.journal;
    }

    /** Call it after deciding. */
    void review(boolean isSettled, @Nullable Peer followed, long nowNs) {
        role = self.role;
        epoch = self.epoch;
        rewinds = intake.rewinds();
        holdsActions = journal.holdsActions();
        boolean isEstablished = role == Role.PRIMARY
                ? self.proposedTo == null && journal.knownFinal() >= self.startRecordEnd
                : followed != null
                        && intake.wantedFrom(followed) == Stream.LEAD
                        && self.isBacking()
                        && journal.synced() >= followed.said.startRecordEnd();
        wasSteady = isSettled
                && isEstablished
                && self.isSound()
                && !sendsParcels(peers[0], nowNs)
                && !sendsParcels(peers[1], nowNs)
                && isUnchanged(nowNs);
    }

    boolean holds(long nowNs) {
        return wasSteady && isUnchanged(nowNs);
    }

    private boolean isUnchanged(long nowNs) {
        return self.role == role
                && self.epoch == epoch
                && self.promised() == epoch
                && intake.rewinds() == rewinds
                && journal.holdsActions() == holdsActions
                && journal.state().isDurableButForNotes()
                && self.silenceNs(nowNs) < timeouts.pollNs();
    }

    /** Only a Status makes room for more of them. */
    private boolean sendsParcels(Peer peer, long nowNs) {
        return peer.parcelsArrived != peer.parcelsTaken || nowNs - peer.parcelNs < timeouts.takeoverNs();
    }
}
