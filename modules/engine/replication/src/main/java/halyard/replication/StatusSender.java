package halyard.replication;

import halyard.journal.Journal;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusEncoder;
import halyard.runtime.Link;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/** Tells one peer this replica's standing: at once when something that it acts on changes, and as a heartbeat. */
final class StatusSender {
    private static final int LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + StatusEncoder.BLOCK_LENGTH;
    private static final int MAX_BACKLOG = 1 << 20;

    private final Standing self;
    private final Peer peer;
    private final Timeouts timeouts;
    private final long parcelRoom;
    private final UnsafeBuffer next = new UnsafeBuffer(new byte[LENGTH]);
    private final UnsafeBuffer last = new UnsafeBuffer(new byte[LENGTH]);
    private final UnsafeBuffer whole = new UnsafeBuffer(new byte[LENGTH]);
    private final StatusEncoder triggers = new StatusEncoder().wrapAndApplyHeader(next, 0, new MessageHeaderEncoder());
    private final StatusEncoder rest = new StatusEncoder().wrap(whole, MessageHeaderEncoder.ENCODED_LENGTH);
    private long dueNs;
    private long repeatDueNs;
    private boolean hasSpoken;
    private long finalToAnnounce;

    StatusSender(Standing self, Peer peer, Timeouts timeouts, BacklogMemory backlogs) {
        parcelRoom = backlogs.roomBeyond(self.journal.memory());
        this.self = self;
        this.peer = peer;
        this.timeouts = timeouts;
    }

    void onLinkChanged() {
        hasSpoken = false;
        dueNs = 0;
    }

    long dueNs() {
        return dueNs;
    }

    /** Fills in the fields whose change is worth a message. The caller adds its own, and then calls {@link #send}. */
    StatusEncoder begin(long nowNs, Role shownRole) {
        Journal journal = self.journal;
        boolean leading = shownRole == Role.PRIMARY;
        // A backup works out for itself what is final on its own disk and the primary's.
        if (leading && Math.min(peer.said.synced(), self.countedSync()) < journal.knownFinal()) {
            finalToAnnounce = journal.knownFinal();
        }
        self.life.describe(triggers, peer);
        self.runs.describe(triggers, peer);
        return triggers.role(shownRole)
                .recovering(flag(self.recovering))
                .incomplete(flag(journal.state().isIncomplete()))
                .holdsActions(flag(self.knowsOfActions()))
                .promised(self.promised())
                .epoch(self.epoch)
                .incarnation(journal.state().incarnation())
                .silenceNs(self.silenceNs(nowNs) >= timeouts.pollNs() ? 1 : 0)
                .nonce(self.nonce)
                .nonceHeard(peer.said.nonce())
                .readRound(self.readRound)
                .readRoundHeard(peer.said.readRound())
                .knownFinal(finalToAnnounce)
                .synced(leading || peer.leads(self.epoch) ? self.countedSync() : 0)
                .startRecordEnd(self.startRecordEnd)
                .campaign(self.campaign)
                .successor((short) self.successor)
                .pinned(flag(self.pinned))
                .diskLow(flag(self.diskLow))
                .followsOnly(flag(self.followsOnly))
                .unfit(flag(self.unfit))
                .disputed(flag(self.isDisputed()))
                .copiedFrom((short) (journal.state().source() + 1))
                .waived((short) self.waived);
    }

    void send(Link link, long nowNs, long offeredFrom, long received, long matched, StateMarks marks) {
        if (nowNs < dueNs && Arrays.equals(next.byteArray(), last.byteArray())) {
            return;
        }
        dueNs = nowNs + timeouts.heartbeatNs();
        if (link.backlog() > MAX_BACKLOG) {
            return;
        }
        last.putBytes(0, next, 0, LENGTH);
        whole.putBytes(0, next, 0, LENGTH);
        rest.silenceNs(self.silenceNs(nowNs))
                .journalStart(offeredFrom)
                .journalEnd(self.journal.end())
                .knownFinal(self.journal.knownFinal())
                .received(received)
                .appendLimit(self.journal.appendLimit())
                .matched(matched)
                .diskWaitNs(self.disk.waitNs())
                .gateways(self.gateways)
                .parcelsTaken(peer.parcelsTaken)
                .parcelsArrived(peer.parcelsArrived)
                .parcelLimit(self.journal.appendLimit() + parcelRoom)
                .markPosition(marks.position())
                .markDigest(marks.digest())
                .restDigest(marks.restDigest());
        self.capacities.describe(rest);
        write(link);
    }

    /** Says again what it last said on this link, if a heartbeat is overdue. The peer fares as if that had been held up. */
    void repeatIfOverdue(Link link, long nowNs) {
        if (hasSpoken && nowNs >= Math.max(dueNs, repeatDueNs) && link.backlog() <= MAX_BACKLOG) {
            repeatDueNs = nowNs + timeouts.heartbeatNs();
            write(link);
            link.flush();
        }
    }

    private void write(Link link) {
        hasSpoken = true;
        rest.wallMicros(self.clock.ownMicros()).agreedMicros(self.clock.agreedMicros());
        link.claim(LENGTH).putBytes(0, whole, 0, LENGTH);
        link.commit(LENGTH);
    }

    static Bool flag(boolean value) {
        return value ? Bool.YES : Bool.NO;
    }
}
