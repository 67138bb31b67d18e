package halyard.check;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.Outcome;

/** An ack. */
final class SeenAck extends Sighting {
    private static final int LAST_KIND = Wire.KINDS.length - 1;

    private static final int FORM_SHIFT = 5;
    private static final Form[] FORMS = Form.values();

    /** The order of the constants is stored. After the first, it is that of the kinds on the wire. */
    enum Form {
        PLAIN,
        BID,
        OFFER,
        TRIGGER,
        CUT
    }

    Form form = Form.PLAIN;
    ActionKind kind = ActionKind.NEW;
    Outcome outcome = Outcome.RESTED;
    /** For a cancel that the venue made, which has no client ID. */
    CancelCause cancelCause = CancelCause.NONE;

    boolean repeat;
    int account;
    final ClientId clientId = new ClientId();
    final ClientId refId = new ClientId();
    long orderId;
    long openQuantity;
    long filledQuantity;
    int fillCount;
    /** The number, within its firm, of the session that saw it. */
    int session;

    /** The lane whose clock gave {@link #seenAt}. Known only in the pass by ID. */
    int lane;

    void read(AckDecoder ack) {
        stamp.set(ack.instrument(), ack.sequence(), ack.position(), ack.epoch(), ack.timeMicros());
        form = ByteReader.constant(FORMS, Math.max(0, ack.kindRaw() - LAST_KIND));
        kind = switch (form) {
            case PLAIN -> Wire.KINDS[ack.kindRaw()];
            case BID, OFFER -> ActionKind.NEW;
            case TRIGGER -> ActionKind.REPLACE;
            case CUT -> ActionKind.CANCEL;
        };
        outcome = ByteReader.constant(Wire.OUTCOMES, ack.outcomeRaw());
        repeat = ack.repeatRaw() != 0;
        account = ack.account();
        orderId = ack.orderId();
        openQuantity = ack.openQuantity();
        filledQuantity = ack.filledQuantity();
        fillCount = ack.fillCount();
        boolean nameless = kind == ActionKind.CANCEL && ack.clientIdLength() == 0;
        cancelCause = nameless ? CancelCause.of(ack.cancelCauseRaw()) : CancelCause.NONE;
        clientId.clear();
        int refOffset = isByVenue() ? ack.limit() + 1 : Wire.readId(ack.buffer(), ack.limit(), clientId);
        if (hasRef()) {
            Wire.readId(ack.buffer(), refOffset, refId);
        }
    }

    @Override
    void codeBody(Coder coder) {
        // The causes follow the kinds, so that records from before there were any read the same.
        int code = cancelCause != CancelCause.NONE ? LAST_KIND + cancelCause.ordinal() : kind.ordinal();
        code = coder.integer(code | form.ordinal() << FORM_SHIFT);
        form = ByteReader.constant(FORMS, code >>> FORM_SHIFT);
        code &= (1 << FORM_SHIFT) - 1;
        cancelCause = CancelCause.of(Math.max(0, code - LAST_KIND));
        kind = cancelCause != CancelCause.NONE ? ActionKind.CANCEL : Wire.KINDS[code];
        outcome = coder.constant(Wire.OUTCOMES, outcome);
        repeat = coder.flag(repeat);
        fillCount = coder.integer(fillCount);
        filledQuantity = coder.number(filledQuantity);
        openQuantity = coder.number(openQuantity);
        orderId = coder.near(stamp.sequence, orderId);
        // The same bytes as in the attempt, so the compressor finds them there.
        account = coder.integer(account);
        coder.integer(stamp.instrument);
        if (!isByVenue()) {
            coder.id(clientId);
        }
        if (hasRef()) {
            coder.id(refId);
        }
    }

    @Override
    void code(Coder coder) {
        super.code(coder);
        session = coder.integer(session);
    }

    @Override
    boolean showsTrade() {
        return fillCount > 0;
    }

    boolean isByVenue() {
        return cancelCause != CancelCause.NONE || form == Form.TRIGGER;
    }

    boolean isOfQuote() {
        return form == Form.BID || form == Form.OFFER;
    }

    /** Whether it is the first ack of a client's action. */
    boolean beginsAnswer() {
        return !isByVenue() && form != Form.OFFER;
    }

    boolean hasRef() {
        return kind != ActionKind.NEW;
    }

    /** Whether an attempt with this ack's ID can be the one that it acks. */
    boolean fits(Action attempt) {
        return kind == attempt.kind && isOfQuote() == attempt.isQuote() && (!hasRef() || refId.equals(attempt.refId));
    }

    boolean sameOutcomeAs(SeenAck other) {
        return stamp.sameAs(other.stamp)
                && kind == other.kind
                && form == other.form
                && cancelCause == other.cancelCause
                && (!hasRef() || refId.equals(other.refId))
                && outcome == other.outcome
                && orderId == other.orderId
                && openQuantity == other.openQuantity
                && filledQuantity == other.filledQuantity
                && fillCount == other.fillCount;
    }

    @Override
    public String toString() {
        return (repeat ? "the repeated ack" : "the ack") + " of account " + account + "'s "
                + (form == Form.PLAIN ? kind : form) + " "
                + (isByVenue() ? "on " + cancelCause : clientId)
                + (hasRef() ? " of " + refId : "") + " at " + stamp + " [" + outcome + ", order " + orderId + ", open "
                + openQuantity + ", filled " + filledQuantity + ", " + fillCount + " fills]";
    }
}
