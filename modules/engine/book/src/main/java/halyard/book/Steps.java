package halyard.book;

import halyard.book.records.Book;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.book.resting.RestingOrders;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.BookChange;
import halyard.orders.CancelCause;
import halyard.orders.Notice;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.StepKind;

/** Numbers the steps, describes their orders, and tells the listener of the entry being matched. */
final class Steps {
    private final RestingOrders resting;
    private final OrderTable orders;

    // Of the venue's own steps.
    final Action action = new Action();
    final Result result = new Result();

    StepListener listener = fill -> {};

    /** See {@link Books#describeOrders}. */
    boolean describesOrders;

    Steps(RestingOrders resting) {
        this.resting = resting;
        orders = resting.table();
    }

    void begin(int instrument, long book, Result out) {
        out.begin(resting.advanceSequence(instrument, book, 1));
    }

    /** Puts an open order in a result, as it is before the step. */
    void describe(long at, Result out) {
        out.orderId = Order.orderId(at);
        out.side = Order.side(at);
        out.filledQuantity = Order.filledQuantity(at);
        resting.trails().read(at, out.trail);
        out.value.set(out.trail.value);
        resting.readDetailsIfAny(at, out.details);
    }

    /** Begins a step of the venue's own, in {@link #action} and {@link #result}. */
    void beginFor(long book, long at, ActionKind kind) {
        action.kind = kind;
        action.session = Order.session(at);
        action.account = Order.account(at);
        action.instrument = Order.instrument(at);
        orders.readId(at, action.refId);
        action.price = action.hasPrice() ? resting.limitOf(resting.ladderOf(book, at), at) : 0;
        action.quantity = action.hasQuantity() ? Order.filledQuantity(at) + Order.openQuantity(at) : 0;
        begin(action.instrument, book, result);
        describe(at, result);
    }

    void end(StepKind kind) {
        listener.onStep(kind, CancelCause.NONE, action, result);
    }

    /** The venue cancels a queued order. */
    void cancel(long book, int order, CancelCause cause) {
        long at = orders.at(order);
        beginFor(book, at, ActionKind.CANCEL);
        remove(book, order, at, result);
        endCancel(cause);
    }

    /** The same for a triggered stop, which has left its queue. */
    void cancelTriggered(long book, int order, CancelCause cause) {
        long at = orders.at(order);
        beginFor(book, at, ActionKind.CANCEL);
        describeCancel(resting.ladderOf(book, at), at, result);
        discard(book, order, at, result);
        endCancel(cause);
    }

    /** Cancels the queued order that a result describes. */
    void remove(long book, int order, long at, Result out) {
        long ladder = resting.ladderOf(book, at);
        describeCancel(ladder, at, out);
        resting.withdraw(ladder, order, at);
        discard(book, order, at, out);
    }

    /** Ends the withdrawn order that a result describes. */
    void discard(long book, int order, long at, Result out) {
        resting.discard(book, order, at);
        out.change = wasShown(out) ? BookChange.REMOVED : BookChange.NONE;
        out.details.priority = 0;
        out.details.reserve = 0;
    }

    /** Whether the feed had the open order that a result describes. */
    static boolean wasShown(Result result) {
        return !result.details.exists || result.details.shownBefore > 0;
    }

    void decline(int instrument, Notice.Reason reason) {
        listener.onNotice(new Notice.Declined(instrument, Book.sequence(resting.existingBook(instrument)), reason));
    }

    private void describeCancel(long ladder, long at, Result out) {
        if (describesOrders) {
            out.orderPrice = resting.limitOf(ladder, at);
            out.cancelledQuantity = Order.openQuantity(at);
        }
    }

    private void endCancel(CancelCause cause) {
        result.outcome = cause == CancelCause.END_OF_AUCTION ? Outcome.CANCELLED_UNFILLED : Outcome.CANCELLED;
        listener.onStep(StepKind.CANCEL, cause, action, result);
    }
}
