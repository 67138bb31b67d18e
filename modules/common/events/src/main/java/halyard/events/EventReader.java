package halyard.events;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Walks the events of one block, or of part of a group. Its fields hold the latest event of each kind. */
public final class EventReader {
    public static final int NO_OWNER = 0;

    public final Action action = new Action();
    public final Result result = new Result();
    public final Fill fill = new Fill();

    public EventKind kind = EventKind.EPOCH_START;
    /** Why the venue made the action, which is then a cancel without a client ID. */
    public CancelCause cancelCause = CancelCause.NONE;
    /** If it ends a mass cancel, {@link #action} becomes that one's stand-in, which holds its ID. */
    public @Nullable Control control;

    public long position;
    public int epoch;
    public long timeMicros;
    /** Whether this event is the last of its position's group. */
    public boolean endsGroup;
    /** The number of the ack, or of the taker's fill, among the reports of the action's session on this shard. */
    public long reportNumber;
    /** The number of the fill among the reports of the maker's session on this shard. */
    public long makerReportNumber;
    /** The session that sent the taker's new, if the fill came of another session's replace. Else {@link #NO_OWNER}. */
    public int owner;
    /** The number of the taker's fill among the reports of that session on this shard. */
    public long ownerReportNumber;
    /** Of an era's start: how many positions just before it may have held other events in the history that was lost. */
    public int positionsInDoubt;

    private final ByteReader in = new ByteReader();

    /** Starts on a block. {@link #action} and {@link #result} are kept, for a group that continues here. */
    public EventReader wrapBlock(DirectBuffer buffer, int block) {
        epoch = EventBlock.epoch(buffer, block);
        timeMicros = EventBlock.timeMicros(buffer, block);
        int length = EventBlock.length(buffer, block) - EventBlock.HEADER_LENGTH;
        return wrapEvents(buffer, block + EventBlock.HEADER_LENGTH, length, EventBlock.position(buffer, block));
    }

    /** Starts on whole events without a header, the first of them at {@code firstPosition}. */
    public EventReader wrapEvents(DirectBuffer buffer, int offset, int length, long firstPosition) {
        in.wrap(buffer, offset, length);
        position = firstPosition;
        endsGroup = false;
        return this;
    }

    /** Where the next event starts in the buffer. */
    public int offset() {
        return in.offset();
    }

    /** Passes over any groups that an excerpt leaves out here. Call it before each {@link #next} of an excerpt. */
    public void skipOmitted() {
        if (in.hasMore() && in.peekByte() == EventKind.SKIP_TAG) {
            in.readByte();
            position += in.readVarInt() - (endsGroup ? 0 : 1);
            endsGroup = true;
        }
    }

    /** Reads the next event, or returns false at the end. */
    public boolean next() {
        if (!in.hasMore()) {
            return false;
        }
        if (endsGroup) {
            position++;
        }
        int tag = in.peekByte();
        if (Action.isTag(tag)) {
            cancelCause = CancelCause.NONE;
            action.read(in);
            readResult();
        } else if (tag == EventKind.FILL_TAG || tag == EventKind.LAST_FILL_TAG) {
            in.readByte();
            kind = EventKind.FILL;
            fill.read(in);
            reportNumber = in.readVarLong();
            owner = NO_OWNER;
            if (reportNumber == 0) {
                owner = in.readVarInt();
                ownerReportNumber = in.readVarLong();
                reportNumber = in.readVarLong();
            }
            makerReportNumber = in.readVarLong();
            endsGroup = tag == EventKind.LAST_FILL_TAG;
        } else {
            readRare(tag);
        }
        return true;
    }

    /** Passes over the next event if it is an action without fills, in half the time of {@link #next}. Only the position is read. */
    public boolean skim() {
        if (!in.hasMore() || !Action.isTag(in.peekByte())) {
            return false;
        }
        int start = in.offset();
        Action.skip(in);
        if (Result.skipIfUnfilled(in)) {
            in.readVarLong();
            position += endsGroup ? 1 : 0;
            endsGroup = true;
            return true;
        }
        in.rewindTo(start);
        return false;
    }

    /** The mass cancel that this event ends, if it ends one. */
    public Control.@Nullable Swept endedMassCancel() {
        return kind == EventKind.CONTROL
                        && control instanceof Control.Swept swept
                        && swept.cause() == CancelCause.MASS_CANCEL
                ? swept
                : null;
    }

    private void readResult() {
        kind = EventKind.ACTION;
        result.read(in);
        reportNumber = in.readVarLong();
        endsGroup = result.fillCount == 0;
    }

    private void readRare(int tag) {
        endsGroup = true;
        if (tag == EventKind.EPOCH_START_TAG || tag == EventKind.DOUBTING_START_TAG) {
            in.readByte();
            positionsInDoubt = tag == EventKind.EPOCH_START_TAG ? 0 : in.readVarInt();
            kind = EventKind.EPOCH_START;
        } else if (tag == EventKind.VENUE_CANCEL_TAG) {
            readVenueCancel();
        } else {
            kind = EventKind.CONTROL;
            control = Control.read(in);
            Control.Swept ended = endedMassCancel();
            if (ended != null) {
                ended.request().toStandIn(ended.session(), action);
            }
        }
    }

    private void readVenueCancel() {
        in.readByte();
        cancelCause = CancelCause.of(in.readByte());
        action.kind = ActionKind.CANCEL;
        action.session = in.readVarInt();
        action.account = in.readVarInt();
        action.instrument = in.readVarInt();
        action.clientId.clear();
        action.refId.read(in);
        action.side = Side.BUY;
        action.timeInForce = TimeInForce.GTC;
        action.price = 0;
        action.quantity = 0;
        action.reservation = false;
        action.attemptTag = Action.NO_ATTEMPT;
        readResult();
    }
}
