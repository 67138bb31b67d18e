package halyard.client;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.Origin;
import halyard.orders.Outcome;
import halyard.orders.StepKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An action's final ack. Reused: valid only during the callback. */
public final class Ack {
    private static final Origin[] ORIGINS = Origin.values();

    public long position;
    /** Its number in the session's stream from this shard, or 0 if it came outside the stream. */
    public long reportNumber;

    public int epoch;
    public long sequence;
    public long timeMicros;
    public int account;
    public int instrument;
    public ActionKind kind = ActionKind.NEW;
    /** A quote's two sides are new orders, and a trigger is a replace. */
    public StepKind step = StepKind.ACTION;

    /** Empty for a cancel or a trigger that the venue made. */
    public final ClientId clientId = new ClientId();
    /** Empty for a new order. */
    public final ClientId refId = new ClientId();

    public Outcome outcome = Outcome.RESTED;
    /** Why the venue made this cancel, if it did. */
    public CancelCause cancelCause = CancelCause.NONE;

    public long orderId;
    public long openQuantity;
    public long filledQuantity;
    public int fillCount;
    /** Whether this answers an ID that had been sequenced before. */
    public boolean repeat;

    /** It may be of an earlier use of the ID, so the gateway answers any attempt in another way. */
    boolean isEarlier;

    /** Of the attempt that it answers, if it names one. */
    long request;

    /** Of the attempt that was sequenced, if it had one. */
    int attemptTag;

    Origin origin = Origin.HOLDER;

    private final List<FillReport> fills = new ArrayList<>();
    private int fillsHeld;
    private @Nullable Ack offer;

    /** One of the {@link #fillCount} fills that the action made. They are all here in {@link ClientListener#onAcked}. */
    public FillReport fill(int index) {
        return fills.get(Objects.checkIndex(index, fillsHeld));
    }

    /** Of a quote, {@link ClientListener#onAcked} gets the bid's ack, and this is then the other side's. */
    public Ack offer() {
        offer = offer == null ? new Ack() : offer;
        return offer;
    }

    void read(AckDecoder in) {
        position = in.position();
        reportNumber = in.reportNumber();
        epoch = in.epoch();
        sequence = in.sequence();
        timeMicros = in.timeMicros();
        account = in.account();
        instrument = in.instrument();

        outcome = Wire.outcome(in.outcomeRaw());
        orderId = in.orderId();
        openQuantity = in.openQuantity();
        filledQuantity = in.filledQuantity();
        fillCount = in.fillCount();
        repeat = in.repeatRaw() != 0;
        request = in.request();
        attemptTag = in.attemptTag();
        origin = ByteReader.constant(ORIGINS, in.originRaw());
        Wire.readId(in.buffer(), Wire.readId(in.buffer(), in.limit(), clientId), refId);
        cancelCause = clientId.isEmpty() ? CancelCause.of(in.cancelCauseRaw()) : CancelCause.NONE;
        readKind(in.kindRaw());
        fillsHeld = 0;
    }

    /** With its fills, and a bid's offer. */
    Ack copy() {
        var copy = new Ack();
        copy.position = position;
        copy.reportNumber = reportNumber;
        copy.epoch = epoch;
        copy.sequence = sequence;
        copy.timeMicros = timeMicros;
        copy.account = account;
        copy.instrument = instrument;
        copy.kind = kind;
        copy.step = step;
        copy.clientId.set(clientId);
        copy.refId.set(refId);
        copy.outcome = outcome;
        copy.orderId = orderId;
        copy.openQuantity = openQuantity;
        copy.filledQuantity = filledQuantity;
        copy.fillCount = fillCount;
        copy.repeat = repeat;
        copy.attemptTag = attemptTag;
        copy.origin = origin;
        fills.subList(0, fillsHeld).forEach(copy::add);
        copy.offer = step == StepKind.BID ? offer().copy() : null;
        return copy;
    }

    boolean namesAnother(long attempt) {
        return request != attempt && request != AckDecoder.requestNullValue();
    }

    boolean isWhole() {
        return fillsHeld >= fillCount;
    }

    boolean awaits(FillReport fill) {
        return !isWhole() && !fill.maker && fill.instrument == instrument && fill.sequence == sequence;
    }

    void add(FillReport fill) {
        if (fillsHeld == fills.size()) {
            fills.add(new FillReport());
        }
        fills.get(fillsHeld++).set(fill);
    }

    void clear() {
        step = StepKind.ACTION;
        fillCount = 0;
        fillsHeld = 0;
    }

    private void readKind(int code) {
        if (code == KindCode.BID.value() || code == KindCode.OFFER.value()) {
            kind = ActionKind.NEW;
            step = code == KindCode.BID.value() ? StepKind.BID : StepKind.OFFER;
        } else if (code == KindCode.TRIGGER.value()) {
            kind = ActionKind.REPLACE;
            step = StepKind.TRIGGER;
        } else {
            kind = code != KindCode.CUT.value()
                    ? Wire.kind(code)
                    : openQuantity > 0 ? ActionKind.REDUCE : ActionKind.CANCEL;
            step = clientId.isEmpty() ? StepKind.CANCEL : StepKind.ACTION;
        }
    }

    @Override
    public String toString() {
        return kind + " " + clientId + " account " + account + " instrument " + instrument + ": " + outcome
                + " sequence " + sequence + " epoch " + epoch + (repeat ? " (repeat)" : "");
    }
}
