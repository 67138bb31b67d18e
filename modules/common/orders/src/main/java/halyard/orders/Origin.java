package halyard.orders;

/** Who sent a sequenced action, as far as the connection that hears its ack can tell from the action itself. */
public enum Origin {
    /** The program that held this session then, whichever that was. */
    HOLDER,
    /** Not the program that hears it, or not while that held the session. */
    OTHER,
    /** The program that hears it, by its {@linkplain Action#sender name}. */
    OWN
}
