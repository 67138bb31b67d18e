package halyard.flow;

/** Takes some of a {@link TradingFlow}'s rows for its own actions. */
interface Overlay {
    Overlay NONE = row -> false;

    /** Fills in a row that has only its time, or returns false to leave it to trading. */
    boolean takes(FlowRow row);

    /** Sees each row that it left. */
    default void onTrading(FlowRow row) {}

    /** Offers the rows that this one leaves to another. */
    default Overlay then(Overlay next) {
        Overlay first = this;
        return new Overlay() {
            @Override
            public boolean takes(FlowRow row) {
                return first.takes(row) || next.takes(row);
            }

            @Override
            public void onTrading(FlowRow row) {
                first.onTrading(row);
                next.onTrading(row);
            }
        };
    }
}
