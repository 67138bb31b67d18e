package halyard.engine.sequencer;

import halyard.engine.Census;
import halyard.engine.matcher.UncountedTime;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.Era;
import halyard.orders.GuardDecision;
import halyard.orders.LevelRaise;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.Setting;
import halyard.replication.Replication;
import halyard.runtime.Loop;
import org.agrona.concurrent.UnsafeBuffer;

/** On the primary: appends actions and controls to the journal in batches, and keeps note of all that it has appended. */
public final class Sequencer {
    private static final int SHORTEST_ENTRY = 6;
    /** For the generation and the guard that may go ahead of an action. */
    private static final int PREAMBLE_ROOM = 48;

    /** No batch is stamped longer than this after its first entry was judged, however long the process stalls. */
    private static final long MAX_BATCH_AGE_NS = 20_000_000;

    private final Loop loop;
    private final Journal journal;
    private final JournalReader tail;
    private final Replication replication;
    private final MatcherView matcher;
    private final KnownIds ids;
    private final MatchedIds matchedIds;
    private final Room room;
    private final UnmatchedBatches unmatched = new UnmatchedBatches();
    private final Members members = new Members();
    private final Guards guards = new Guards(members);
    private final Holders holders = new Holders(members);
    private final GuardEffects guardEffects = new GuardEffects(guards, holders);
    private final OldBands oldBands = new OldBands();
    private final SweepRoom sweepRoom;
    private final int maxInFlightBytes;
    private final UnsafeBuffer batch;
    private final ByteWriter out = new ByteWriter();
    private final ByteReader inherited = new ByteReader();
    private final Action inheritedAction = new Action();

    private long position;
    private int epoch;
    private int featureLevel;
    private State state = State.NOT_LEADING;
    private long idsKnownUpTo;
    private long inheritedMicros;
    private long uncountedMicros;
    /** Of the last inherited batch that takes a key or an account away. Only the matcher can tell from whom. */
    private long lastLossOffset;

    private int attemptsInBatch;
    private long writesBegun;
    private long clockNs;
    private long batchBeganNs;

    private enum State {
        NOT_LEADING,
        /** What is final reaches the history by being matched. */
        AWAITING_MATCHER,
        AWAITING_START,
        /** The rest of the journal, which is bounded, is read here. */
        INHERITING,
        /** No order is taken while a band doesn't bound its trades. */
        RENEWING_BANDS,
        READY
    }

    public Sequencer(
            Loop loop,
            Journal journal,
            Replication replication,
            MatcherView matcher,
            KnownIds ids,
            Room room,
            int maxInFlightBytes) {
        this.loop = loop;
        this.journal = journal;
        this.replication = replication;
        this.matcher = matcher;
        this.ids = ids;
        this.room = room;
        this.maxInFlightBytes = maxInFlightBytes;
        tail = journal.newReader();
        matchedIds = new MatchedIds(journal, ids);

        sweepRoom = new SweepRoom(matcher);
        batch = new UnsafeBuffer(new byte[journal.maxBatch()]);
        out.wrap(batch, Batch.HEADER_LENGTH);
    }

    KnownIds ids() {
        return ids;
    }

    Members members() {
        return members;
    }

    Holders holders() {
        return holders;
    }

    Guards guards() {
        return guards;
    }

    Census census() {
        return room.census();
    }

    /** As of the journal's end. */
    int featureLevel() {
        return featureLevel;
    }

    int era() {
        return Era.of(epoch);
    }

    SweepRoom sweepRoom() {
        return sweepRoom;
    }

    /** Whether it leads, and knows the IDs of the whole journal. */
    boolean isReady() {
        return state == State.READY && leadsStill();
    }

    boolean isReadyIn(int wantedEpoch) {
        return wantedEpoch == epoch && isReady();
    }

    /** Once the matcher is here, it has matched all that was appended so far. */
    long end() {
        return journal.end() + (out.offset() > Batch.HEADER_LENGTH ? 1 : 0);
    }

    /** The attempts that gateways may not have their credit back for. A quarter of the room is for the credit that is out. */
    public long backlog(long nowNs) {
        if (!isReady()) {
            return 0;
        }
        return journal.end() - matcher.offset() > maxInFlightBytes - maxInFlightBytes / 4
                ? Integer.MAX_VALUE
                : Credits.backlog(unmatched, nowNs);
    }

    /** Follows the replica's role and the matcher's progress. */
    public void work() {
        if (state != State.NOT_LEADING && !leadsStill()) {
            state = State.NOT_LEADING;
            epoch = 0;
            startBatch();
            matcher.lead(0);
        }

        if (state == State.NOT_LEADING && replication.isPrimary()) {
            state = State.AWAITING_MATCHER;
            epoch = replication.epoch();
        }
        if (state == State.AWAITING_MATCHER
                && matcher.offset() >= journal.knownFinal()
                && matcher.progress.hasWholeHistory) {
            state = State.AWAITING_START;
            matcher.lead(epoch);
        }
        MatcherView.Start start = matcher.start();
        if (state == State.AWAITING_START && start != null) {
            state = State.INHERITING;
            idsKnownUpTo = start.journalOffset();
            lastLossOffset = -1;
            position = start.position();
            featureLevel = start.featureLevel();
            inheritedMicros = start.journalMicros();
            uncountedMicros = start.uncountedMicros();
            matchedIds.endAt(start.journalOffset(), start.historyOffset());
            loop.log(ids.isEmpty() ? "knows no recent IDs yet" : "has kept the recent IDs");
            unmatched.restart(ids.nextNumber());
            guards.reset(start.guards());
            holders.reset(room.census().sessions(), Era.of(epoch));
            oldBands.reset(start.oldBands());
            sweepRoom.clear();
            room.restart();
        }
        if (state == State.INHERITING) {
            inherit();
        }
        if (state == State.RENEWING_BANDS) {
            renewBands();
        }
        if (state == State.READY) {
            followMatcher();
            followClock();
        }
    }

    /** A backup's part. No ack needs it, so it comes last in a turn. */
    public void followMatchedIds() {
        if (state == State.NOT_LEADING) {
            matchedIds.follow(matcher.offset(), matcher.progress.historyOffset);
        }
    }

    /** The last eighth of the room is kept for cancels and reduces. */
    boolean hasRoom(boolean urgent) {
        return hasRoom(urgent, Action.MAX_ENCODED_LENGTH);
    }

    boolean hasRoom(boolean urgent, int entryLength) {
        long batchEnd = journal.end() + out.offset() + entryLength + Batch.HEADER_LENGTH;
        return batchEnd <= journal.appendLimit()
                && batchEnd - matcher.offset() <= maxInFlightBytes - (urgent ? 0 : maxInFlightBytes / 8)
                && ids.hasRoom(urgent);
    }

    boolean hasRoomFor(Action action) {
        return hasRoom(action.kind.isUrgent(), PREAMBLE_ROOM + Action.MAX_ENCODED_LENGTH)
                && room.work().hasRoomFor(action);
    }

    boolean hasRoomForUncross() {
        return room.work().hasRoomForUncross();
    }

    /** Needs {@link #hasRoomFor}, and an ID that is known to be new. */
    void append(Attempt attempt) {
        Action action = attempt.action;
        if (attempt.standing == Holders.Standing.SUCCESSOR) {
            write(holders.succession(action.session, attempt.generation), Action.MAX_ENCODED_LENGTH);
        }
        if (MassCancel.isStandIn(action)) {
            append(new Control.StartMassCancel(action.session, MassCancel.fromStandIn(action)));
            return;
        }
        // The guard goes first, so that no order is ever final without it.
        Setting.Guard guard = guardEffects.decide(attempt, featureLevel);
        if (guard != null) {
            write(guard, Action.MAX_ENCODED_LENGTH);
        }
        makeRoomInBatch(Action.MAX_ENCODED_LENGTH);
        action.tellsOwner = action.kind == ActionKind.REPLACE;
        action.isShared = holders.isShared(attempt);
        action.write(out);
        ids.add(attempt, position + 1);
        room.work().count(action);
        attemptsInBatch++;
        guardEffects.note(action, ++position);
    }

    boolean hasRoomForGuard() {
        return hasRoom(true, PREAMBLE_ROOM + GuardDecision.MAX_ENCODED_LENGTH + Batch.HEADER_LENGTH);
    }

    GuardEffects guardEffects() {
        return guardEffects;
    }

    /** For a connection that has not been passed. Needs {@link #hasRoomForGuard}. */
    void appendSuccession(int session, long generation) {
        if (holders.standingOf(session, generation) == Holders.Standing.SUCCESSOR) {
            append(holders.succession(session, generation));
        }
    }

    /** Needs {@link #hasRoom}. Returns the offset of the control's batch. */
    long append(Control control) {
        return append(control, Action.MAX_ENCODED_LENGTH);
    }

    long append(Control control, int maxLength) {
        writesBegun++;
        readClock();
        return write(control, maxLength);
    }

    private long write(Control control, int maxLength) {
        makeRoomInBatch(maxLength);
        control.write(out);
        note(control, journal.end());

        return journal.end();
    }

    /** Appends what has been sequenced as one batch. */
    public void seal() {
        readClock();
        sealAsOfClock();
    }

    long writesBegun() {
        return writesBegun;
    }

    /** Its last reading, which both judges deadlines and stamps the batch. */
    long clockNs() {
        return clockNs;
    }

    /** Call it after an attempt has arrived, and before judging it. */
    void readClock() {
        long nowNs = loop.nanoTime();
        if (nowNs - batchBeganNs > MAX_BATCH_AGE_NS && attemptsInBatch > 0) {
            sealAsOfClock();
        }
        clockNs = nowNs;
        batchBeganNs = attemptsInBatch == 0 ? nowNs : batchBeganNs;
    }

    private void sealAsOfClock() {
        if (out.offset() > Batch.HEADER_LENGTH && leadsStill()) {
            journal.stampAndAppend(
                    batch, out.offset(), epoch, replication.stamps().microsAt(clockNs));
            long nowNs = loop.nanoTime();
            unmatched.add(journal.end(), attemptsInBatch, ids.nextNumber(), nowNs);
        }
        startBatch();
    }

    private void startBatch() {
        out.wrap(batch, Batch.HEADER_LENGTH);
        attemptsInBatch = 0;
    }

    private void makeRoomInBatch(int entryLength) {
        if (out.offset() + entryLength > batch.capacity()) {
            sealAsOfClock();
        }
    }

    private void note(Control control, long batchOffset) {
        position++;
        holders.note(control, position);
        guardEffects.note(control, position, featureLevel);
        guards.note(control, position);
        oldBands.note(control);
        sweepRoom.note(control, batchOffset);
        room.work().count(control);
        if (control instanceof LevelRaise raise) {
            featureLevel = Math.max(featureLevel, raise.level());
        } else if (control instanceof Control.StartMassCancel start) {
            var standIn = new Action();
            start.request().toStandIn(start.session(), standIn);
            ids.add(standIn);
        }
    }

    private boolean leadsStill() {
        return replication.isPrimary() && replication.epoch() == epoch;
    }

    /** The books must hear of a step before any stamp has it, or they would take it for time that has passed. */
    private void followClock() {
        long stepMicros = replication.stamps().dueStepMicros(loop.nanoTime());
        if (stepMicros != 0 && hasRoom(true)) {
            append(new MarketControl.ClockStep(stepMicros));
            seal();
            replication.stamps().take(stepMicros);
        }
    }

    /** All that {@link #work} must do in every turn, while it stays ready. */
    public void followMatcher() {
        room.work().setClock(replication.stamps().microsAt(loop.nanoTime()));
        unmatched.advance(journal.knownFinal(), matcher.offset());
        holders.onMatched(matcher.progress.position);
        ids.onMatched(unmatched.firstUnmatchedId(), matcher.progress.historyOffset);
    }

    private void inherit() {
        while (idsKnownUpTo < journal.end()) {
            followMatcher();
            int at = tail.find(idsKnownUpTo);
            int length = at < 0 ? 0 : Batch.length(tail.buffer(), at);
            if (at < 0 || !ids.hasRoomFor(length / SHORTEST_ENTRY)) {
                return;
            }
            uncountedMicros = UncountedTime.after(uncountedMicros, featureLevel, inheritedMicros, tail.buffer(), at);
            inheritedMicros = Batch.timeMicros(tail.buffer(), at);
            if (Batch.isStartRecord(tail.buffer(), at)) {
                position++;
                featureLevel = Math.max(featureLevel, Batch.featureLevel(tail.buffer(), at));
            }
            int start = Batch.entriesStart(tail.buffer(), at);
            inherited.wrap(tail.buffer(), at + start, length - start);
            while (inherited.hasMore()) {
                inheritEntry();
            }
            idsKnownUpTo += length;
            unmatched.add(idsKnownUpTo, 0, ids.nextNumber(), loop.nanoTime());
        }
        if (matcher.offset() > lastLossOffset) {
            state = State.RENEWING_BANDS;
        }
    }

    private void inheritEntry() {
        if (Control.isNext(inherited)) {
            Control control = Control.read(inherited);
            lastLossOffset = AccessLosses.mayFollowFrom(control) ? idsKnownUpTo : lastLossOffset;
            note(control, idsKnownUpTo);
            return;
        }
        inheritedAction.read(inherited);
        ids.add(inheritedAction);
        room.inherit(inheritedAction);
        guardEffects.note(inheritedAction, ++position);
    }

    private void renewBands() {
        followMatcher();
        if (uncountedMicros != 0) {
            if (!hasRoom(true)) {
                return;
            }
            append(new MarketControl.ClockStep(-uncountedMicros));
            seal();
            uncountedMicros = 0;
        }
        while (!oldBands.isEmpty() && hasRoom(true)) {
            append(oldBands.nextRenewal());
        }
        state = oldBands.isEmpty() ? State.READY : state;
    }
}
