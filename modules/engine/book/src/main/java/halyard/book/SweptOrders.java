package halyard.book;

import halyard.book.records.Order;

/** Tells the books which orders a sweep under way may have yet to cancel. */
public interface SweptOrders {
    SweptOrders NONE = (session, account, instrument, orderId) -> false;

    boolean includes(int session, int account, int instrument, long orderId);

    /** For the order whose record is at this place. */
    default boolean includes(long at) {
        return includes(Order.session(at), Order.account(at), Order.instrument(at), Order.orderId(at));
    }
}
