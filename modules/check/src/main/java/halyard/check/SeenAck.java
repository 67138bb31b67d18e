package halyard.check;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.Outcome;

/** An ack. */
final class SeenAck extends Sighting {
    ActionKind kind = ActionKind.NEW;
    Outcome outcome = Outcome.RESTED;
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
        kind = ByteReader.constant(Wire.KINDS, ack.kindRaw());
        outcome = ByteReader.constant(Wire.OUTCOMES, ack.outcomeRaw());
        repeat = ack.repeatRaw() != 0;
        account = ack.account();
        orderId = ack.orderId();
        openQuantity = ack.openQuantity();
        filledQuantity = ack.filledQuantity();
        fillCount = ack.fillCount();
        int refOffset = Wire.readId(ack.buffer(), ack.limit(), clientId);
        if (hasRef()) {
            Wire.readId(ack.buffer(), refOffset, refId);
        }
    }

    @Override
    void codeBody(Coder coder) {
        kind = coder.constant(Wire.KINDS, kind);
        outcome = coder.constant(Wire.OUTCOMES, outcome);
        repeat = coder.flag(repeat);
        fillCount = coder.integer(fillCount);
        filledQuantity = coder.number(filledQuantity);
        openQuantity = coder.number(openQuantity);
        orderId = coder.near(stamp.sequence, orderId);
        // The same bytes as in the attempt, so the compressor finds them there.
        account = coder.integer(account);
        coder.integer(stamp.instrument);
        coder.id(clientId);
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

    boolean hasRef() {
        return kind != ActionKind.NEW;
    }

    /** Whether an attempt with this ack's ID can be the one that it acks. */
    boolean fits(Action attempt) {
        return kind == attempt.kind && (!hasRef() || refId.equals(attempt.refId));
    }

    boolean sameOutcomeAs(SeenAck other) {
        return stamp.sameAs(other.stamp)
                && kind == other.kind
                && (!hasRef() || refId.equals(other.refId))
                && outcome == other.outcome
                && orderId == other.orderId
                && openQuantity == other.openQuantity
                && filledQuantity == other.filledQuantity
                && fillCount == other.fillCount;
    }

    @Override
    public String toString() {
        return (repeat ? "the repeated ack" : "the ack") + " of account " + account + "'s " + kind + " " + clientId
                + (hasRef() ? " of " + refId : "") + " at " + stamp + " [" + outcome + ", order " + orderId + ", open "
                + openQuantity + ", filled " + filledQuantity + ", " + fillCount + " fills]";
    }
}
