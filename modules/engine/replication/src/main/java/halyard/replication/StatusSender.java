package halyard.replication;

import halyard.journal.Journal;
import halyard.replication.sbe.AdvanceEncoder;
import halyard.replication.sbe.Bool;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.Role;
import halyard.replication.sbe.StatusDecoder;
import halyard.replication.sbe.StatusEncoder;
import halyard.runtime.Link;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/** Tells one peer this replica's standing: at once when something that it acts on changes, and as a heartbeat. See {@link Steadiness}. */
final class StatusSender {
    private static final int LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + StatusEncoder.BLOCK_LENGTH;
    private static final int ADVANCE_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH + AdvanceEncoder.BLOCK_LENGTH;
    private static final int MAX_BACKLOG = 1 << 20;
    private static final int MAX_BACKLOG_FOR_ROUNDS = 4 * LENGTH;

    private final Standing self;
    private final Peer peer;
    private final Timeouts timeouts;
    private final long parcelRoom;
    private final UnsafeBuffer next = new UnsafeBuffer(new byte[LENGTH]);
    private final UnsafeBuffer last = new UnsafeBuffer(new byte[LENGTH]);
    private final UnsafeBuffer whole = new UnsafeBuffer(new byte[LENGTH]);
    private final StatusEncoder triggers = new StatusEncoder().wrapAndApplyHeader(next, 0, new MessageHeaderEncoder());
    private final StatusEncoder rest = new StatusEncoder().wrap(whole, MessageHeaderEncoder.ENCODED_LENGTH);
    private final UnsafeBuffer compared = new UnsafeBuffer(new byte[LENGTH]);
    private final StatusEncoder comparedFields =
            new StatusEncoder().wrap(compared, MessageHeaderEncoder.ENCODED_LENGTH);
    private final StatusDecoder told = new StatusDecoder()
            .wrap(last, MessageHeaderEncoder.ENCODED_LENGTH, StatusEncoder.BLOCK_LENGTH, StatusEncoder.SCHEMA_VERSION);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final AdvanceEncoder advance = new AdvanceEncoder();
    private long dueNs;
    private long repeatDueNs;
    private boolean hasSpoken;
    private boolean isCurrent;
    private boolean toldRelaxed;
    private long finalToAnnounce;
    private long toldFinal;
    private long toldSynced;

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

    /** Says that more than offsets may have changed. */
    void doubt() {
        isCurrent = false;
    }

    /** Whether {@link #advance} will do, in place of {@link #begin} and {@link #send}. */
    boolean isCurrent(boolean relaxed, long nowNs) {
        return isCurrent && relaxed == toldRelaxed && nowNs < dueNs;
    }

    long dueNs() {
        return dueNs;
    }

    /** Fills in the fields whose change is worth a message. The caller adds its own, and then calls {@link #send}. */
    StatusEncoder begin(long nowNs, Role shownRole, boolean relaxed) {
        Journal journal = self.journal;
        toldRelaxed = relaxed;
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
                .relaxed(flag(relaxed))
                .startRecordEnd(self.startRecordEnd)
                .campaign(self.campaign)
                .successor((short) self.successor)
                .pinned(flag(self.pinned))
                .diskLow(flag(self.diskLow))
                .diskStuck(flag(self.diskStuck))
                .followsOnly(flag(self.followsOnly))
                .unfit(flag(self.unfit))
                .disputed(flag(self.isDisputed()))
                .copiedFrom((short) (journal.state().source() + 1))
                .waived((short) self.waived);
    }

    void send(Link link, long nowNs, long offeredFrom, long received, boolean isSteady, StateMarks marks) {
        boolean isSame = Arrays.equals(next.byteArray(), last.byteArray());
        isCurrent = isSame && nowNs < dueNs;
        if (!haveOffsetsMoved() && isCurrent) {
            return;
        }
        if (isCurrent && isSteady) {
            advance(link, received);
            return;
        }
        // Queries can begin rounds faster than a slow link carries them, and a vote would wait behind them all.
        if (link.backlog() > MAX_BACKLOG_FOR_ROUNDS && nowNs < dueNs && !haveOffsetsMoved() && isSameButForRounds()) {
            return;
        }
        dueNs = nowNs + heartbeatGapNs(link, nowNs);
        if (link.backlog() > MAX_BACKLOG) {
            return;
        }
        isCurrent = true;
        last.putBytes(0, next, 0, LENGTH);
        whole.putBytes(0, next, 0, LENGTH);
        rest.isHeartbeat(flag(isSame && isSteady && hasSpoken))
                .silenceNs(self.silenceNs(nowNs))
                .journalStart(offeredFrom)
                .diskWaitNs(self.disk.waitNs())
                .gateways(self.gateways)
                .warming(flag(self.warming || self.journal.folderWaitNs() > timeouts.slowDiskNs()))
                .parcelsTaken(peer.parcelsTaken)
                .parcelsArrived(peer.parcelsArrived)
                .parcelLimit(self.journal.appendLimit() + parcelRoom)
                .markPosition(marks.position())
                .markDigest(marks.digest())
                .restDigest(marks.restDigest());
        self.capacities.describe(rest);
        describeOffsets(received);
        write(link, nowNs);
    }

    /** Sends only the offsets, if one that the peer acts on has moved. */
    void advance(Link link, long received) {
        if (hasSpoken && haveOffsetsMoved() && link.backlog() <= MAX_BACKLOG) {
            describeOffsets(received);
            advance.wrapAndApplyHeader(link.claim(ADVANCE_LENGTH), 0, header)
                    .journalEnd(self.journal.end())
                    .knownFinal(self.journal.knownFinal())
                    .synced(toldSynced)
                    .received(received)
                    .appendLimit(self.journal.appendLimit())
                    .matched(self.matched);
            link.commit(ADVANCE_LENGTH);
        }
    }

    /** A slow way may carry fewer than the usual heartbeats. They would pile up, and every vote and ack wait behind them. */
    private long heartbeatGapNs(Link link, long nowNs) {
        if (isHeardByBacklog(nowNs)) {
            return timeouts.unansweredNs() / 2;
        }
        boolean isQueueing = peer.transit.delayNs(timeouts) > 0 && link.backlog() > 0;
        return isQueueing ? timeouts.queuedHeartbeatNs() : timeouts.heartbeatNs();
    }

    /** Heartbeats would then only take a slow link's bandwidth from that. */
    private boolean isHeardByBacklog(long nowNs) {
        return peer.lanes.isUnderWay() && nowNs - peer.transit.lanesDeliveredNs() < timeouts.takeoverNs();
    }

    private boolean isSameButForRounds() {
        compared.putBytes(0, next, 0, LENGTH);
        comparedFields.readRound(told.readRound()).readRoundHeard(told.readRoundHeard());
        return Arrays.equals(compared.byteArray(), last.byteArray());
    }

    private boolean haveOffsetsMoved() {
        // A backup works out for itself what is final on its own disk and the primary's.
        if (leadsOpenly() && Math.min(peer.said.synced(), self.countedSync()) < self.journal.knownFinal()) {
            finalToAnnounce = self.journal.knownFinal();
        }
        return finalToAnnounce != toldFinal || syncedToTell() != toldSynced;
    }

    private void describeOffsets(long received) {
        toldFinal = finalToAnnounce;
        toldSynced = syncedToTell();
        rest.journalEnd(self.journal.end())
                .knownFinal(self.journal.knownFinal())
                .synced(toldSynced)
                .received(received)
                .appendLimit(self.journal.appendLimit())
                .matched(self.matched);
    }

    private long syncedToTell() {
        return leadsOpenly() || peer.leads(self.epoch) ? self.countedSync() : 0;
    }

    private boolean leadsOpenly() {
        return self.role == Role.PRIMARY && self.proposedTo == null;
    }

    /** Says again what it last said on this link, if a heartbeat is overdue. The peer fares as if that had been held up. */
    void repeatIfOverdue(Link link, long nowNs) {
        if (hasSpoken && nowNs >= Math.max(dueNs, repeatDueNs) && link.backlog() <= MAX_BACKLOG) {
            repeatDueNs = nowNs + timeouts.heartbeatNs();
            write(link, nowNs);
            link.flush();
        }
    }

    private void write(Link link, long nowNs) {
        hasSpoken = true;
        long latelyNs = nowNs - timeouts.takeoverNs();
        peer.transit.describe(rest.sentNs(nowNs), peer.parcelNs > latelyNs, latelyNs);
        rest.wallMicros(self.clock.ownMicros())
                .agreedMicros(self.clock.agreedMicros())
                .witnessedMicros(self.clock.witnessedMicros());
        link.claim(LENGTH).putBytes(0, whole, 0, LENGTH);
        link.commit(LENGTH);
    }

    static Bool flag(boolean value) {
        return value ? Bool.YES : Bool.NO;
    }
}
