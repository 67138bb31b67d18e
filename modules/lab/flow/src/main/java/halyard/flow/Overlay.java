package halyard.flow;

/** Takes some of a {@link TradingFlow}'s rows for its own actions. */
interface Overlay {
    Overlay NONE = row -> false;

    /** Fills in a row that has only its time, or returns false to leave it to trading. */
    boolean takes(FlowRow row);

    /** Sees each row that it left. */
    default void onTrading(FlowRow row) {}
}
