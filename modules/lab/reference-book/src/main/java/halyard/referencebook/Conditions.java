package halyard.referencebook;

/**
 * What an incoming order finds besides the book.
 *
 * @param band the operator's, outside which nothing trades
 * @param corridors the prices that trade without an interruption
 */
record Conditions(Band band, Band corridors, boolean inCall) {
    static final Conditions FREE = new Conditions(Band.ANY, Band.ANY, false);
}
