package halyard.engine;

import halyard.history.History;
import halyard.history.IdState;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.replication.Replication;
import halyard.runtime.Loop;
import org.agrona.concurrent.UnsafeBuffer;

/** On the primary: looks an action's IDs up, and appends it to the journal with what the lookups found. */
final class Sequencer {
    private static final int SHORTEST_ENTRY = 6;

    private final Loop loop;
    private final Journal journal;
    private final JournalReader tail;
    private final History history;
    private final ShardMatcher matcher;
    private final Replication replication;
    private final Repeats repeats;
    private final InFlightIds inFlight;
    private final Lookahead lookahead;
    private final Guards guards = new Guards();
    private final SweepRoom sweepRoom;
    private final Room room;
    private final int maxInFlightBytes;
    private final UnsafeBuffer batch;
    private final ByteWriter out = new ByteWriter();
    private final ByteReader inherited = new ByteReader();
    private final Action inheritedAction = new Action();
    private int epoch;
    private long idsKnownUpTo;
    private boolean ready;
    private boolean shedding;

    Sequencer(ReplicaParts parts, Repeats repeats, Room room) {
        this.room = room;
        this.repeats = repeats;
        loop = parts.loop();
        journal = parts.journal();
        history = parts.history();
        matcher = parts.matcher();
        replication = parts.replication();
        tail = journal.newReader();
        maxInFlightBytes = parts.settings().maxInFlightBytes();
        inFlight = new InFlightIds(maxInFlightBytes / 16, loop.random().nextLong());
        lookahead = new Lookahead(parts, inFlight);
        sweepRoom = new SweepRoom(matcher);
        batch = new UnsafeBuffer(new byte[journal.maxBatch()]);
        out.wrap(batch, Batch.HEADER_LENGTH);
    }

    Lookahead lookahead() {
        return lookahead;
    }

    Guards guards() {
        return guards;
    }

    SweepRoom sweepRoom() {
        return sweepRoom;
    }

    /** Whether it leads this epoch, and its lookups cover the whole journal. */
    boolean isReadyIn(int wantedEpoch) {
        return ready && wantedEpoch == epoch && leadsStill();
    }

    /** Cancels can't pass what waits for the matcher, so under overload less may. Otherwise a whole burst must fit. */
    void setShedding(boolean shedding) {
        this.shedding = shedding;
    }

    /** Follows the replica's role. Call it after {@link #seal}. */
    void work() {
        if (epoch != 0 && !leadsStill()) {
            epoch = 0;
            ready = false;
            out.wrap(batch, Batch.HEADER_LENGTH);
            repeats.onEpochEnded();
        }
        if (epoch == 0 && replication.isPrimary()) {
            epoch = replication.epoch();
            inFlight.clear();
            sweepRoom.clear();
            idsKnownUpTo = 0;
        }
        room.refresh();
        inFlight.forgetBefore(matcher.offset());
        if (epoch != 0 && !ready) {
            learnInheritedIds();
        }
    }

    /**
     * The last eighth of the room is kept for cancels and reduces. While the matcher is behind, attempts wait where
     * they can still be rejected.
     */
    boolean hasRoom(boolean urgent) {
        long batchEnd = journal.end() + out.offset() + Action.MAX_ENCODED_LENGTH + Batch.HEADER_LENGTH;
        return batchEnd <= journal.appendLimit()
                && batchEnd - matcher.offset() <= maxInFlightBytes - (urgent ? 0 : maxInFlightBytes / 8)
                && journal.knownFinal() - matcher.offset()
                        <= maxInFlightBytes / (shedding ? 128 : 32) * (urgent ? 2L : 1L)
                && inFlight.free() >= (urgent ? 2 : inFlight.capacity() / 8);
    }

    /** Sequences an attempt or passes it on as a repeat. Returns false if that must wait for a disk read. */
    boolean offer(Attempt attempt) {
        Action action = attempt.action;
        if (awaitsFirstAttempt(attempt)) {
            return true;
        }
        IdState own = history.lookUp(action.account, action.instrument, action.clientId);
        if (own == IdState.SEQUENCED) {
            repeats.lookUp(attempt, RejectCause.OVERLOAD);
            return true;
        }
        if (MassCancel.isStandIn(action)) {
            return offerMassCancel(attempt, own);
        }
        IdState named = action.kind == ActionKind.CANCEL ? lookUpRef(action) : IdState.SEQUENCED;
        if (own == IdState.PENDING || named == IdState.PENDING) {
            return false;
        }
        if (lacksRoom(attempt, named == IdState.SEQUENCED)) {
            return true;
        }
        action.reservation = action.kind == ActionKind.NEW
                ? own == IdState.RESERVED || inFlight.isReserved(action, action.clientId)
                : named != IdState.SEQUENCED;
        if (attempt.graceMs != 0 || !guards.isEmpty()) {
            guard(attempt);
        }
        makeRoomInBatch();
        action.write(out);
        inFlight.add(action, journal.end());
        return true;
    }

    /** Needs {@link #hasRoom}. Returns the offset of the control's batch. */
    long append(Control control) {
        makeRoomInBatch();
        control.write(out);
        note(control, journal.end());
        return journal.end();
    }

    /** If the attempt's ID is in flight, has it answered as a repeat once that is final, and returns true. */
    boolean awaitsFirstAttempt(Attempt attempt) {
        long firstBatch =
                isReadyIn(epoch) ? inFlight.batchOf(attempt.action, attempt.action.clientId) : InFlightIds.ABSENT;
        if (firstBatch != InFlightIds.ABSENT) {
            repeats.await(attempt, firstBatch);
        }
        return firstBatch != InFlightIds.ABSENT;
    }

    /** Appends what has been sequenced as one batch. */
    void seal() {
        if (out.offset() > Batch.HEADER_LENGTH && leadsStill()) {
            journal.stampAndAppend(batch, out.offset(), epoch, loop.wallMicros());
        }
        out.wrap(batch, Batch.HEADER_LENGTH);
    }

    private void makeRoomInBatch() {
        if (out.offset() + Action.MAX_ENCODED_LENGTH > batch.capacity()) {
            seal();
        }
    }

    /** The guard goes first, so that no order is ever final without it. Both fit in the room of the longest action. */
    private void guard(Attempt attempt) {
        Action action = attempt.action;
        if (action.kind == ActionKind.NEW && !guards.hear(action.session, attempt.graceMs)) {
            append(new Setting.Guard(action.session, attempt.graceMs));
        }
    }

    private boolean offerMassCancel(Attempt attempt, IdState own) {
        Action standIn = attempt.action;
        if (own == IdState.PENDING) {
            return false;
        }
        if (matcher.state().sweeps.has(standIn)) {
            repeats.lookUp(attempt, RejectCause.OVERLOAD);
        } else if (!sweepRoom.admitsMassCancel(SessionKey.firm(standIn.session))) {
            attempt.reject(RejectCause.OVERLOAD);
        } else if (!lacksRoom(attempt, true)) {
            append(new Control.StartMassCancel(standIn.session, MassCancel.fromStandIn(standIn)));
        }
        return true;
    }

    /** Rejects the attempt if so. */
    private boolean lacksRoom(Attempt attempt, boolean targetIsKnown) {
        RejectCause cause = room.refusal(attempt.action, targetIsKnown);
        if (cause != null) {
            attempt.reject(cause);
        }
        return cause != null;
    }

    private void note(Control control, long batchOffset) {
        guards.note(control);
        sweepRoom.note(control, batchOffset);
        if (control instanceof Control.StartMassCancel start) {
            var standIn = new Action();
            start.request().toStandIn(start.session(), standIn);
            inFlight.add(standIn, batchOffset);
        }
    }

    private boolean leadsStill() {
        return replication.isPrimary() && replication.epoch() == epoch;
    }

    private IdState lookUpRef(Action cancel) {
        boolean seen = cancel.refId.equals(cancel.clientId)
                || matcher.state().books.isOpen(cancel.account, cancel.instrument, cancel.refId)
                || inFlight.batchOf(cancel, cancel.refId) != InFlightIds.ABSENT;
        return seen ? IdState.SEQUENCED : history.lookUp(cancel.account, cancel.instrument, cancel.refId);
    }

    /** What is final reaches the history by being matched. The rest, which is bounded, is read here. */
    private void learnInheritedIds() {
        if (matcher.offset() < journal.knownFinal() || !matcher.hasWholeHistory()) {
            return;
        }
        if (idsKnownUpTo <= matcher.offset()) {
            idsKnownUpTo = matcher.offset();
            guards.reset(matcher.state().books.rules());
        }
        while (idsKnownUpTo < journal.end()) {
            int at = tail.find(idsKnownUpTo);
            int length = at < 0 ? 0 : Batch.length(tail.buffer(), at);
            if (at < 0 || inFlight.free() < 2 * length / SHORTEST_ENTRY) {
                return;
            }
            inherited.wrap(tail.buffer(), at + Batch.HEADER_LENGTH, length - Batch.HEADER_LENGTH);
            while (inherited.hasMore()) {
                if (Control.isNext(inherited)) {
                    note(Control.read(inherited), idsKnownUpTo);
                } else {
                    inheritedAction.read(inherited);
                    inFlight.add(inheritedAction, idsKnownUpTo);
                }
            }
            idsKnownUpTo += length;
        }
        ready = true;
    }
}
