package halyard.referencebook;

/**
 * What an incoming order finds besides the book.
 *
 * @param band the operator's, outside which nothing trades
 * @param corridors the prices that trade without an interruption
 * @param meetingsLeft how often it may still trade with or cut a resting order (G7)
 */
record Conditions(Band band, Band corridors, boolean inCall, long meetingsLeft) {
    static final Conditions FREE = new Conditions(Band.ANY, Band.ANY, false, Long.MAX_VALUE);
}
