package halyard.engine.matcher;

import halyard.book.Books;
import halyard.orders.MassCancel;
import org.agrona.collections.MutableInteger;

/**
 * On the primary: one owner's share of a sweep. Each is scheduled by itself, so that a small session doesn't wait for a
 * large one that was disconnected with it.
 *
 * @param owner see {@link MassCancel#owner}
 * @param unfinished counts the sweep's parts that have cancels left to journal
 */
record SweepPart(Sweep sweep, int firm, int owner, MutableInteger unfinished) {
    /** No more of its owner's orders rest than this. */
    int mostOrders(Books books) {
        return sweep.request.scope() == MassCancel.Scope.SESSION
                ? books.openOrdersOfSession(owner)
                : books.firmOrderCounts().of(firm);
    }
}
