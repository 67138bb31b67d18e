package halyard.client;

/** Hears the public feed of a {@link HalyardClient}, on the client's thread. */
public interface MarketListener {
    /** Replaces all that is known of the instrument. Its updates go on from the book's sequence number. */
    default void onSnapshot(String symbol, BookSnapshot book) {}

    /** The instrument's next sequence number. */
    void onUpdate(MarketUpdate update);

    /** The gateway refused the subscription, which has ended. Unless this is overridden, the client then stops. */
    default void onRefused(String reason) {
        throw new HalyardException(Failure.invalid("the subscription was refused: " + reason));
    }
}
