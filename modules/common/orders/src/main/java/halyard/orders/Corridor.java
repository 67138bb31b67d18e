package halyard.orders;

/** A range of prices around a reference. */
public enum Corridor {
    /** Around the last price. */
    DYNAMIC,
    /** Around the day's last auction price, or else the previous day's last price. */
    STATIC,
    /** Around the last price. An interruption that would end outside it waits for an operator. */
    WIDE
}
