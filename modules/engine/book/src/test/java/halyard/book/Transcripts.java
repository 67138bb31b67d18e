package halyard.book;

import halyard.book.resting.OrderFilter;
import halyard.orders.Action;
import halyard.orders.BookChange;
import halyard.orders.Fill;
import halyard.orders.OpenOrder;
import halyard.orders.Result;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Turns what books say into values that compare well and read well in a failure. */
final class Transcripts {
    private Transcripts() {}

    /** The action's fills, then its result. */
    static List<String> apply(Books books, Action action) {
        var lines = new ArrayList<String>();
        var result = staleResult();
        books.apply(action, result, fill -> lines.add(of(fill)));
        lines.add(of(result));
        return lines;
    }

    static List<String> orders(Books books, OrderFilter filter) {
        var lines = new ArrayList<String>();
        books.view(filter, order -> lines.add(of(order))).advance(Integer.MAX_VALUE);
        Collections.sort(lines);
        return lines;
    }

    static String of(Result result) {
        return join(
                result.outcome,
                result.change,
                result.sequence,
                result.orderId,
                result.side,
                result.openQuantity,
                result.filledQuantity,
                result.fillCount,
                result.filledBefore);
    }

    static String of(Fill fill) {
        return join(
                fill.price,
                fill.quantity,
                fill.makerOrderId,
                fill.makerAccount,
                fill.makerSession,
                fill.makerId,
                fill.makerOpenQuantity,
                fill.makerFilledQuantity);
    }

    static String of(OpenOrder order) {
        return join(
                order.instrument,
                order.account,
                order.session,
                order.clientId,
                order.orderId,
                order.priority,
                order.side,
                order.postOnly,
                order.price,
                order.openQuantity,
                order.filledQuantity);
    }

    /** Results are reused, so every field must be overwritten. */
    private static Result staleResult() {
        var result = new Result();
        result.change = BookChange.MOVED;
        result.side = Side.SELL;
        result.orderId = -1;
        result.openQuantity = -1;
        result.filledQuantity = -1;
        result.fillCount = -1;
        result.filledBefore = -1;
        return result;
    }

    private static String join(Object... fields) {
        return Arrays.toString(fields);
    }
}
