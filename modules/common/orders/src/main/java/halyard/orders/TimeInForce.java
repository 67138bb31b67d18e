package halyard.orders;

/** The order of the constants is stored and sent. */
public enum TimeInForce {
    GTC,
    IOC,
    FOK,
    POST
}
