package halyard.book;

import halyard.book.markets.Market;
import halyard.book.resting.OrdersAhead;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.ByteWriter;
import halyard.orders.Outcome;
import halyard.orders.Result;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;

/**
 * Tells a large new order's result amid its first fills. Its own event comes before theirs, so they could otherwise not leave until the last was
 * made. It decides nothing: the match goes on as ever, and must come to the same.
 */
final class Foresight {
    private final Steps steps;
    private final Result foreseen = new Result();
    private final ExpandableArrayBuffer encoded = new ExpandableArrayBuffer();
    private final ByteWriter out = new ByteWriter();
    private boolean isUnconfirmed;

    Foresight(Steps steps) {
        this.steps = steps;
    }

    /** For an order with so much open, which no corridor will stop. */
    void tellIfCertain(Market market, Action action, Result soFar, long open, OrdersAhead ahead) {
        long left = open - ahead.quantity();
        boolean rests = left > 0 && !ahead.endsAtOwn() && action.mayStayOpen();
        // Among terms, an order that rests may get details.
        if (!ahead.isExact() || action.kind != ActionKind.NEW || action.hasTerms() || (rests && !market.isPlain())) {
            return;
        }
        foreseen.begin(soFar.sequence);
        Matcher.describeNew(action, foreseen);
        foreseen.trail.set(soFar.trail);
        foreseen.fillCount = soFar.fillCount + ahead.count();
        foreseen.filledQuantity = soFar.filledQuantity + ahead.quantity();
        foreseen.value.set(soFar.value);
        foreseen.value.add(ahead.value());
        if (rests) {
            foreseen.outcome = Outcome.RESTED;
            foreseen.change = BookChange.ADDED;
            foreseen.openQuantity = left;
        } else if (ahead.endsAtOwn()) {
            foreseen.outcome = Outcome.CANCELLED_SELF_TRADE;
        } else {
            foreseen.outcome = left > 0 ? Outcome.CANCELLED_UNFILLED : Outcome.TRADED;
        }
        isUnconfirmed = true;
        steps.listener.onForeseen(action, foreseen);
    }

    /** Follows each action. A replica whose events differ from its books must stop. */
    void confirm(Result result) {
        if (isUnconfirmed) {
            isUnconfirmed = false;
            requireForeseen(result);
        }
    }

    private void requireForeseen(Result result) {
        foreseen.write(out.wrap(encoded, 0));
        int length = out.offset();
        result.write(out);
        if (!Arrays.equals(encoded.byteArray(), 0, length, encoded.byteArray(), length, out.offset())) {
            throw new IllegalStateException("order " + result.orderId + " did not end as was foreseen");
        }
    }
}
