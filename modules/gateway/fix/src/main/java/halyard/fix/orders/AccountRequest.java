package halyard.fix.orders;

/** The body of a request that is about no single order, and sends itself when its turn comes. */
interface AccountRequest {
    /** Whether it would rather wait a little. */
    default boolean isEarly() {
        return false;
    }

    void send();
}
