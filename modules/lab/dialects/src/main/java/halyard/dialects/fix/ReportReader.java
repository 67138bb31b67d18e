package halyard.dialects.fix;

import halyard.client.Ack;
import halyard.client.FillReport;
import halyard.dialects.Listing;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Value;
import halyard.load.dialect.Answers;
import halyard.load.dialect.Dialect;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.Outcome;
import halyard.orders.Sharding;
import halyard.orders.Side;
import halyard.venue.Instrument;
import halyard.venue.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Turns execution reports back into acks and fills. Their quantities come from LeavesQty and CumQty, so that the checker
 * verifies those.
 */
final class ReportReader {
    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private final Answers answers;
    private final Listing listing;
    private final long[] lastNumbers;
    private final Group[] streams;
    private final Group repeats = new Group();

    ReportReader(Dialect.Logon logon, Answers answers, Listing listing) {
        this.answers = answers;
        this.listing = listing;
        lastNumbers = new long[logon.venue().shardCount()];
        logon.cursors().forEach(cursor -> lastNumbers[cursor.shard()] = cursor.number());
        streams = new Group[lastNumbers.length];
        Arrays.setAll(streams, shard -> new Group());
    }

    void read(Message message) {
        boolean isAck = Fields.has(message, Tag.ACTION_KIND);
        if (!isAck && !Fields.has(message, Tag.FILL_INDEX)) {
            return; // The rest of an order is cancelled, as its ack's outcome has said.
        }
        int symbolTag = MsgType.of(message) == MsgType.CANCEL_REJECT ? Tag.ORDER_SYMBOL : Tag.SYMBOL;
        Instrument instrument = listing.bySymbol(text(message, symbolTag));
        int shard = Sharding.shardOf(instrument.id(), streams.length);
        long number = numberOrZero(message, Tag.REPORT_NUMBER);
        if (number != 0 && number <= lastNumbers[shard]) {
            if (!Fields.flag(message, Tag.POSS_RESEND)) {
                throw new IllegalStateException("a report came again without PossResend: " + message);
            }
            return;
        }
        lastNumbers[shard] = Math.max(lastNumbers[shard], number);
        Group group = number == 0 ? repeats : streams[shard];
        if (isAck) {
            group.onAck(message, instrument, number);
        } else {
            group.onFill(message, instrument, number);
        }
    }

    private static String text(Message message, int tag) {
        return Fields.required(message, tag).toString();
    }

    private static long numberOrZero(Message message, int tag) {
        return Fields.has(message, tag) ? Fields.number(message, tag) : 0;
    }

    private static long steps(Message message, int tag, Step step) {
        return Fields.has(message, tag) ? step.count(Fields.required(message, tag)) : 0;
    }

    private static long orderId(Message message) {
        Value id = Fields.required(message, Tag.ORDER_ID);
        int dash = 0;
        while (dash < id.length() && id.charAt(dash) != '-') {
            dash++;
        }
        return Long.parseLong(id, dash + 1, id.length(), 10);
    }

    private static <E extends Enum<E>> E constant(Message message, int tag, E[] constants) {
        Value name = Fields.required(message, tag);
        for (E constant : constants) {
            if (name.contentEquals(constant.name())) {
                return constant;
            }
        }
        throw new IllegalStateException("tag " + tag + " has an unknown value in " + message);
    }

    /** An ack waits here for its last fill, which says how the order ended up. */
    private final class Group {
        private final Ack ack = new Ack();
        private final List<FillReport> fills = new ArrayList<>();
        private int awaited;

        void onAck(Message message, Instrument instrument, long number) {
            boolean refusal = MsgType.of(message) == MsgType.CANCEL_REJECT;
            ack.position = Fields.number(message, Tag.POSITION);
            ack.reportNumber = number;
            ack.repeat = number == 0;
            ack.epoch = (int) Fields.number(message, Tag.EPOCH);
            ack.sequence = Fields.number(message, Tag.SEQUENCE);
            ack.timeMicros = Fields.number(message, Tag.TIME_MICROS);
            ack.account = (int) Fields.number(message, Tag.ACCOUNT);
            ack.instrument = instrument.id();
            ack.kind = constant(message, Tag.ACTION_KIND, KINDS);
            ack.outcome = constant(message, Tag.OUTCOME, OUTCOMES);
            Fields.readId(message, Tag.CL_ORD_ID, ack.clientId);
            ack.cancelCause = CancelCause.NONE;
            if (Fields.has(message, Tag.CANCEL_CAUSE)) {
                ack.cancelCause = CancelCause.valueOf(text(message, Tag.CANCEL_CAUSE));
                ack.clientId.clear();
            }
            ack.refId.clear();
            if (ack.kind != ActionKind.NEW) {
                Fields.readId(message, Tag.FIRST_CL_ORD_ID, ack.refId);
            }
            ack.orderId = refusal && !Fields.has(message, Tag.ORDER_LEAVES_QTY) ? 0 : orderId(message);
            ack.fillCount = (int) numberOrZero(message, Tag.FILL_COUNT);
            if (refusal) {
                ack.openQuantity = steps(message, Tag.ORDER_LEAVES_QTY, instrument.lot());
                ack.filledQuantity = steps(message, Tag.ORDER_CUM_QTY, instrument.lot());
            } else {
                takeQuantities(message, instrument);
            }
            awaited = ack.fillCount;
            if (awaited == 0) {
                answers.ack(ack);
            }
        }

        void onFill(Message message, Instrument instrument, long number) {
            var fill = new FillReport();
            fill.position = Fields.number(message, Tag.POSITION);
            fill.reportNumber = number;
            fill.repeat = number == 0;
            fill.epoch = (int) Fields.number(message, Tag.EPOCH);
            fill.sequence = Fields.number(message, Tag.SEQUENCE);
            fill.fillIndex = (int) Fields.number(message, Tag.FILL_INDEX);
            fill.timeMicros = Fields.number(message, Tag.TIME_MICROS);
            fill.account = (int) Fields.number(message, Tag.ACCOUNT);
            fill.instrument = instrument.id();
            Fields.readId(message, Tag.FIRST_CL_ORD_ID, fill.clientId);
            fill.orderId = orderId(message);
            fill.side = Fields.number(message, Tag.SIDE) == 1 ? Side.BUY : Side.SELL;
            fill.price = steps(message, Tag.LAST_PX, instrument.tick());
            fill.quantity = steps(message, Tag.LAST_QTY, instrument.lot());
            fill.openQuantity = steps(message, Tag.LEAVES_QTY, instrument.lot());
            fill.maker = Fields.number(message, Tag.LAST_LIQUIDITY_IND) == 1;
            fills.add(fill);
            if (awaited > 0 && !fill.maker && --awaited == 0) {
                takeQuantities(message, instrument);
                answers.ack(ack);
            }
            if (awaited == 0) {
                fills.forEach(answers::fill);
                fills.clear();
            }
        }

        private void takeQuantities(Message message, Instrument instrument) {
            ack.openQuantity = ack.outcome == Outcome.RESTED ? steps(message, Tag.LEAVES_QTY, instrument.lot()) : 0;
            ack.filledQuantity = steps(message, Tag.CUM_QTY, instrument.lot());
        }
    }
}
