package halyard.book;

/** Tells the books which sides of quotes a sweep under way has yet to cancel. */
public interface SweptQuotes {
    boolean includes(int session, int account, int instrument, long orderId);
}
