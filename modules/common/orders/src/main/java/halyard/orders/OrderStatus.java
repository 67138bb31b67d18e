package halyard.orders;

/** What has become of the order with a client ID. The order of the constants is sent. */
public enum OrderStatus {
    /** No new order has had this ID. */
    UNKNOWN,
    OPEN,
    FILLED,
    CANCELLED,
    REFUSED,
    /** A cancel named this ID first, and the order has not come. */
    RESERVED,
    /** A quote has had this ID, which names two orders and so neither. */
    QUOTE;
}
