package halyard.events;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BustedOrders;
import halyard.orders.ByteReader;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.RiskReceipt;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.orders.TimeInForce;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Walks the events of one block, or of part of a group. Its fields hold the latest event of each kind. */
public final class EventReader {
    public static final int NO_OWNER = 0;

    /** The {@link #reportNumber} of a step that has no ack, or of a report that is withheld since its account was lost. */
    public static final long NO_REPORT = 0;

    private static final StepKind[] STEP_KINDS = StepKind.values();

    public final Action action = new Action();
    public final Result result = new Result();
    public final Fill fill = new Fill();
    public final Cut cut = new Cut();

    public EventKind kind = EventKind.EPOCH_START;
    public StepKind stepKind = StepKind.ACTION;

    /** Why the venue made the action, which is then a cancel without a client ID. */
    public CancelCause cancelCause = CancelCause.NONE;
    /** If it ends a mass cancel or is a {@link RiskReceipt}, {@link #action} becomes that one's stand-in, which holds its ID. A bust is here too. */
    public @Nullable Control control;

    public long position;
    public int epoch;
    public long timeMicros;
    /** Whether this event is the last of its position's group. */
    public boolean endsGroup;

    /** Whether no more fills or cuts of the latest step follow. */
    public boolean endsStep;

    /** The same, but false from a quote's bid until its offer ends. What a repeat holds ends here. */
    public boolean endsAnswer;
    /** The number of the ack, or of the taker's fill, among the reports of the action's session. Likewise for a cut's order, and a bust's buyer. */
    public long reportNumber;
    /** The number of the fill among the reports of the maker's session on this shard. Likewise for a bust's seller. */
    public long makerReportNumber;
    /** The session that sent the taker's new, if the fill came of another session's replace. Else {@link #NO_OWNER}. */
    public int owner;
    /** The number of the taker's fill among the reports of that session on this shard. */
    public long ownerReportNumber;
    /** The number of a bust among the reports of its trade's replacer, or {@link #NO_REPORT}. */
    public long replacerReportNumber;
    /** Of a bust. Null before {@link halyard.orders.FeatureLevel#DESCRIBED_BUSTS}. */
    public @Nullable BustedOrders bustedOrders;
    /** Of an era's start: how many positions just before it may have held other events in the history that was lost. */
    public int positionsInDoubt;

    /** Of the fills that {@link #skipOmitted} last passed over. */
    public long omittedQuantity;

    /** Whether its block is from before feature level 7. A repeat has no block, and doesn't say. */
    public boolean predatesLevel7;

    private final ByteReader in = new ByteReader();

    /** Starts on a block. {@link #action} and {@link #result} are kept, for a group that continues here. */
    public EventReader wrapBlock(DirectBuffer buffer, int block) {
        epoch = EventBlock.epoch(buffer, block);
        timeMicros = EventBlock.timeMicros(buffer, block);
        int length = EventBlock.length(buffer, block) - EventBlock.HEADER_LENGTH;
        wrapEvents(buffer, block + EventBlock.HEADER_LENGTH, length, EventBlock.position(buffer, block));
        predatesLevel7 = !EventBlock.indexesUntradedEndings(buffer, block);
        return this;
    }

    /** Starts on whole events without a header, the first of them at {@code firstPosition}. */
    public EventReader wrapEvents(DirectBuffer buffer, int offset, int length, long firstPosition) {
        in.wrap(buffer, offset, length);
        position = firstPosition;
        predatesLevel7 = false;
        endsGroup = false;
        endsStep = false;
        endsAnswer = false;
        return this;
    }

    /** Where the next event starts in the buffer. */
    public int offset() {
        return in.offset();
    }

    /** Where the latest event ends, without the mark that its group goes on. Events cut off here read as a whole group. */
    public int endOfEvent() {
        return in.offset() - (endsStep && !endsGroup ? 1 : 0);
    }

    /**
     * Passes over what an excerpt leaves out here. Call it before each {@link #next} of an excerpt. Returns how many fills of
     * the latest step that is, or 0 for whole groups.
     */
    public int skipOmitted() {
        if (!in.hasMore() || in.peekByte() != EventKind.SKIP_TAG) {
            return 0;
        }
        in.readByte();
        int groups = in.readVarInt();
        if (groups > 0) {
            position += groups - (endsGroup ? 0 : 1);
            endsGroup = true;
            return 0;
        }
        int fills = in.readVarInt();
        omittedQuantity = in.readVarLong();
        return fills;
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
            stepKind = action.isQuote() ? StepKind.BID : StepKind.ACTION;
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
            endsStep = tag == EventKind.LAST_FILL_TAG;
        } else {
            readRare(tag);
        }
        readEnd();
        return true;
    }

    /** Passes over the next event if it is an action without fills, in half the time of {@link #next}. Only the position is read. */
    public boolean skim() {
        if (!isAtPlainAction()) {
            return false;
        }
        int start = in.offset();
        Action.skip(in);
        return endSkim(start, Result.skipIfUnfilled(in));
    }

    /** The same for an action of which the ID index needs only its own ID. Its account, instrument and ID are read too. */
    public boolean skimForId() {
        if (!isAtPlainAction()) {
            return false;
        }
        int start = in.offset();
        action.readScopedId(in);
        return endSkim(start, Result.skipIfUneventful(in));
    }

    private boolean isAtPlainAction() {
        return in.hasMore() && Action.isTag(in.peekByte()) && !Action.hasTerms(in.peekByte());
    }

    private boolean endSkim(int start, boolean passedResult) {
        if (passedResult) {
            in.readVarLong();
            position += endsGroup ? 1 : 0;
            endsStep = true;
            readEnd();
            return true;
        }
        in.rewindTo(start);
        return false;
    }

    /** Whether this event begins the answer to a client's action. */
    public boolean beginsAnswer() {
        return kind == EventKind.ACTION && (stepKind == StepKind.ACTION || stepKind == StepKind.BID);
    }

    /** The limit that the latest step's action asked for. Of a quote, it is that side's. */
    public long price() {
        return stepKind == StepKind.OFFER ? action.terms().offerPrice : action.price;
    }

    /** Likewise its quantity. */
    public long quantity() {
        return stepKind == StepKind.OFFER ? action.terms().offerQuantity : action.quantity;
    }

    /** Why the latest step makes cuts. */
    public CancelCause cutCause() {
        return action.isQuote() ? CancelCause.REQUOTE : CancelCause.SELF_TRADE;
    }

    /** The trade of a {@link EventKind#BUST}, whose instrument and sequence number are in the action and the result. */
    public MarketControl.Bust bust() {
        if (control instanceof MarketControl.Bust bust) {
            return bust;
        }
        throw new MalformedDataException("a bust names no trade");
    }

    /** All that a {@link EventKind#BUST} has, to keep. */
    public EventReader copyOfBust() {
        var copy = new EventReader();
        copy.kind = kind;
        copy.control = bust();
        copy.bustedOrders = bustedOrders;
        copy.action.instrument = action.instrument;
        copy.result.begin(result.sequence);
        copy.position = position;
        copy.epoch = epoch;
        copy.timeMicros = timeMicros;
        return copy;
    }

    /** The control that would bust this fill, which has that index among its step's. */
    public MarketControl.Bust bustOfFill(int index) {
        ClientId takerId = action.hasRef() ? action.refId : action.clientId;
        var taker = new MarketControl.Party(
                action.account,
                owner == NO_OWNER ? action.session : owner,
                takerId.copy(),
                result.orderId,
                (owner == NO_OWNER ? reportNumber : ownerReportNumber) != NO_REPORT);
        var maker = new MarketControl.Party(
                fill.makerAccount,
                fill.makerSession,
                fill.makerId.copy(),
                fill.makerOrderId,
                makerReportNumber != NO_REPORT);
        boolean takerBuys = result.side == Side.BUY;
        return new MarketControl.Bust(
                action.instrument,
                result.sequence,
                index,
                position,
                epoch,
                fill.price,
                fill.quantity,
                result.side,
                takerBuys ? taker : maker,
                takerBuys ? maker : taker,
                owner == NO_OWNER ? MarketControl.Bust.NO_REPLACER : action.session);
    }

    /** The mass cancel that this event ends, if it ends one. */
    public Control.@Nullable Swept endedMassCancel() {
        return kind == EventKind.CONTROL
                        && control instanceof Control.Swept swept
                        && swept.cause() == CancelCause.MASS_CANCEL
                ? swept
                : null;
    }

    private void readEnd() {
        int next = in.hasMore() ? in.peekByte() : 0;
        boolean goesOn = next == EventKind.MORE_TAG || next == EventKind.MORE_OF_ANSWER_TAG;
        if (goesOn) {
            in.readByte();
        }
        endsGroup = endsStep && !goesOn;
        endsAnswer = endsStep && next != EventKind.MORE_OF_ANSWER_TAG;
    }

    private void readResult() {
        kind = EventKind.ACTION;
        result.read(in);
        reportNumber = in.readVarLong();
        endsStep = (result.fillCount | result.cutCount) == 0;
    }

    private void readRare(int tag) {
        endsStep = true;
        if (tag == EventKind.EPOCH_START_TAG || tag == EventKind.DOUBTING_START_TAG) {
            in.readByte();
            positionsInDoubt = tag == EventKind.EPOCH_START_TAG ? 0 : in.readVarInt();
            kind = EventKind.EPOCH_START;
        } else if (tag == EventKind.VENUE_CANCEL_TAG) {
            in.readByte();
            stepKind = StepKind.CANCEL;
            cancelCause = CancelCause.of(in.readByte());
            readVenueAction(ActionKind.CANCEL);
            readResult();
        } else if (tag == EventKind.STEP_TAG) {
            readStep();
        } else if (tag == EventKind.CUT_TAG || tag == EventKind.LAST_CUT_TAG) {
            in.readByte();
            kind = EventKind.CUT;
            cut.read(in);
            reportNumber = in.readVarLong();
            endsStep = tag == EventKind.LAST_CUT_TAG;
        } else if (tag == EventKind.BUST_TAG || tag == EventKind.DESCRIBED_BUST_TAG) {
            readBust(tag == EventKind.DESCRIBED_BUST_TAG);
        } else {
            kind = EventKind.CONTROL;
            control = Control.read(in);
            Control.Swept ended = endedMassCancel();
            if (ended != null) {
                ended.request().toStandIn(ended.session(), action);
            } else if (control instanceof RiskReceipt receipt) {
                receipt.toStandIn(action);
            }
        }
    }

    private void readStep() {
        in.readByte();
        stepKind = ByteReader.constant(STEP_KINDS, in.readByte());
        cancelCause = CancelCause.NONE;
        if (stepKind == StepKind.OFFER) {
            action.read(in);
        } else {
            readVenueAction(ActionKind.REPLACE);
        }
        readResult();
    }

    private void readBust(boolean isDescribed) {
        in.readByte();
        kind = EventKind.BUST;
        control = Control.read(in);
        action.instrument = bust().instrument();
        result.begin(in.readVarLong());
        reportNumber = in.readVarLong();
        makerReportNumber = in.readVarLong();
        replacerReportNumber = isDescribed ? in.readVarLong() : NO_REPORT;
        bustedOrders = isDescribed ? BustedOrders.read(in) : null;
    }

    private void readVenueAction(ActionKind actionKind) {
        action.kind = actionKind;
        action.session = in.readVarInt();
        action.account = in.readVarInt();
        action.instrument = in.readVarInt();
        action.clientId.clear();
        action.refId.read(in);
        action.side = Side.BUY;
        action.timeInForce = TimeInForce.GTC;
        action.price = action.hasPrice() ? in.readVarLong() : 0;
        action.quantity = action.hasQuantity() ? in.readVarLong() : 0;
        action.reservation = false;
        action.tellsOwner = false;
        action.attemptTag = Action.NO_ATTEMPT;
        action.sender = Action.UNNAMED;
        action.isShared = false;
        action.ties = false;
        action.releases = false;
        action.setTerms(OrderTerms.PLAIN);
    }
}
