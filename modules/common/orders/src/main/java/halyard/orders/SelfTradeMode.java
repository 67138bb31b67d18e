package halyard.orders;

/** What an incoming order does when it reaches a resting order of its own account. */
public enum SelfTradeMode {
    /** Its remainder is cancelled, and the resting order stays. The default. */
    CANCEL_INCOMING,
    /** The resting order is cancelled, and it goes on. */
    CANCEL_RESTING,
    CANCEL_BOTH,
    /** Both lose the smaller of their open quantities, and it goes on with what it has left. */
    DECREMENT
}
