package halyard.events;

import halyard.orders.Action;
import halyard.orders.BustedOrders;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.Control;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.GuardDecision;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.StepKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Packs events into blocks. The same calls always give the same bytes. */
public final class EventWriter {
    /** Takes each finished block, which starts at offset 0 and is valid during the call. */
    public interface BlockSink {
        void onBlock(DirectBuffer block, int length);
    }

    /** Stored histories' blocks end where this made them, so it never changes. A longer event asks for its room apart. */
    private static final int MAX_EVENT_LENGTH = 192;

    /** The further room of any event that format 5 had no place for. */
    private static final int EXTENDED_LENGTH = 192;

    private final BlockSink sink;
    private final EventBlock header = new EventBlock();
    private final UnsafeBuffer block = new UnsafeBuffer(new byte[EventBlock.MAX_LENGTH]);
    private final ByteWriter out = new ByteWriter().wrap(block, 0);
    private long position;
    private int epoch;
    private long timeMicros;
    private int groupsEnded;
    private boolean indexesUntradedEndings;

    /** The fills and cuts that the latest step still needs. */
    private int partsLeft;

    private boolean continuesGroup;

    public EventWriter(BlockSink sink) {
        this.sink = sink;
    }

    /** Starts the events of entries from {@code firstPosition} on. End them with {@link #flush}. */
    public void begin(long firstPosition, int epoch, long timeMicros) {
        this.position = firstPosition;
        this.epoch = epoch;
        this.timeMicros = timeMicros;
    }

    /** For the blocks that follow. See {@link EventBlock#indexesUntradedEndings}. */
    public void indexUntradedEndings(boolean indexes) {
        indexesUntradedEndings = indexes;
    }

    /**
     * Puts the next event in the group of the last, which must not have been flushed.
     *
     * @param asOneAnswer see {@link EventReader#endsAnswer}
     */
    public void continueGroup(boolean asOneAnswer) {
        out.writeByte(asOneAnswer ? EventKind.MORE_OF_ANSWER_TAG : EventKind.MORE_TAG);
        continuesGroup = true;
        groupsEnded--;
        position--;
    }

    public void epochStart() {
        epochStart(0);
    }

    /** See {@link EventReader#positionsInDoubt}. */
    public void epochStart(int positionsInDoubt) {
        makeRoom(0);
        if (positionsInDoubt == 0) {
            out.writeByte(EventKind.EPOCH_START_TAG);
        } else {
            out.writeByte(EventKind.DOUBTING_START_TAG);
            out.writeVarLong(positionsInDoubt);
        }
        endGroupIfDone();
    }

    /** The result's fills and cuts must follow. Returns where the event starts in its block. */
    public int action(Action action, Result result, long reportNumber) {
        makeRoom(extraRoomFor(result));
        int start = out.offset();
        action.write(out);
        endAction(result, reportNumber);
        return start;
    }

    /** The same for an action that lies encoded between two offsets, which a reader has passed. */
    public int action(ByteReader entries, int from, int to, Result result, long reportNumber) {
        makeRoom(extraRoomFor(result));
        int start = out.offset();
        out.copy(entries, from, to);
        endAction(result, reportNumber);
        return start;
    }

    /** Returns where the event starts in its block. */
    public int fill(Fill fill, long takerReportNumber, long makerReportNumber) {
        return fill(fill, takerReportNumber, EventReader.NO_OWNER, 0, makerReportNumber);
    }

    /** The same, with the report for the session whose order another session's replace has made trade. */
    public int fill(Fill fill, long takerReportNumber, int owner, long ownerReportNumber, long makerReportNumber) {
        makeRoom(extraRoom(fill.makerDetails.exists, fill.makerTrail.exists));
        int start = out.offset();
        out.writeByte(--partsLeft == 0 ? EventKind.LAST_FILL_TAG : EventKind.FILL_TAG);
        fill.write(out);
        if (owner != EventReader.NO_OWNER || takerReportNumber == EventReader.NO_REPORT) {
            out.writeVarLong(0); // No report has this number.
            out.writeVarLong(owner);
            out.writeVarLong(ownerReportNumber);
        }
        out.writeVarLong(takerReportNumber);
        out.writeVarLong(makerReportNumber);
        endGroupIfDone();
        return start;
    }

    /** A cancel that the venue made, which is read as an action. Returns where the event starts in its block. */
    public int venueCancel(CancelCause cause, Action cancel, Result result, long reportNumber) {
        makeRoom(extraRoomFor(result));
        int start = out.offset();
        out.writeByte(EventKind.VENUE_CANCEL_TAG);
        out.writeByte(cause.ordinal());
        writeNamedOrder(cancel);
        endAction(result, reportNumber);
        return start;
    }

    /** A quote's offer, a trigger, or a buy in an uncross. Returns where the event starts in its block. */
    public int step(StepKind kind, Action action, Result result, long reportNumber) {
        makeRoom(EXTENDED_LENGTH);
        int start = out.offset();
        out.writeByte(EventKind.STEP_TAG);
        out.writeByte(kind.ordinal());
        if (kind == StepKind.OFFER) {
            action.write(out);
        } else {
            writeNamedOrder(action);
            out.writeVarLong(action.price);
            out.writeVarLong(action.quantity);
        }
        endAction(result, reportNumber);
        return start;
    }

    /** Returns where the event starts in its block. */
    public int cut(Cut cut, long reportNumber) {
        makeRoom(EXTENDED_LENGTH);
        int start = out.offset();
        out.writeByte(--partsLeft == 0 ? EventKind.LAST_CUT_TAG : EventKind.CUT_TAG);
        cut.write(out);
        out.writeVarLong(reportNumber);
        endGroupIfDone();
        return start;
    }

    /** Returns where the event starts in its block. */
    public int bust(
            MarketControl.Bust trade,
            long sequence,
            @Nullable BustedOrders orders,
            long buyerReportNumber,
            long replacerReportNumber,
            long sellerReportNumber) {
        makeRoom(EXTENDED_LENGTH + (orders == null ? 0 : BustedOrders.MAX_ENCODED_LENGTH));
        int start = out.offset();
        out.writeByte(orders == null ? EventKind.BUST_TAG : EventKind.DESCRIBED_BUST_TAG);
        trade.write(out);
        out.writeVarLong(sequence);
        out.writeVarLong(buyerReportNumber);
        out.writeVarLong(sellerReportNumber);
        if (orders != null) {
            out.writeVarLong(replacerReportNumber);
            orders.write(out);
        }
        endGroupIfDone();
        return start;
    }

    /** Returns where the event starts in its block. */
    public int control(Control control) {
        makeRoom(control instanceof GuardDecision ? GuardDecision.MAX_ENCODED_LENGTH : 0);
        int start = out.offset();
        control.write(out);
        endGroupIfDone();
        return start;
    }

    public void flush() {
        int length = out.offset();
        if (length > 0) {
            header.seal(block, length, groupsEnded, indexesUntradedEndings);
            out.wrap(block, 0);
            sink.onBlock(block, length);
        }
    }

    private void endAction(Result result, long reportNumber) {
        result.write(out);
        out.writeVarLong(reportNumber);
        partsLeft = result.fillCount + result.cutCount;
        endGroupIfDone();
    }

    private void writeNamedOrder(Action action) {
        out.writeVarLong(action.session);
        out.writeVarLong(action.account);
        out.writeVarLong(action.instrument);
        action.refId.write(out);
    }

    private static int extraRoomFor(Result result) {
        return extraRoom(result.isExtended(), result.trail.exists);
    }

    private static int extraRoom(boolean isExtended, boolean hasTrail) {
        return isExtended ? EXTENDED_LENGTH : hasTrail ? Result.MAX_TRAIL_LENGTH : 0;
    }

    private void makeRoom(int extra) {
        if (out.offset() > EventBlock.MAX_LENGTH - MAX_EVENT_LENGTH - extra) {
            flush();
        }
        if (out.offset() == 0) {
            EventBlock.begin(block, position, epoch, timeMicros, partsLeft > 0 || continuesGroup);
            out.wrap(block, EventBlock.HEADER_LENGTH);
            groupsEnded = 0;
        }
    }

    private void endGroupIfDone() {
        if (partsLeft == 0) {
            continuesGroup = false;
            groupsEnded++;
            position++;
        }
    }
}
