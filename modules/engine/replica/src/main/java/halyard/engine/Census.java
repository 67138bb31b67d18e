package halyard.engine;

import halyard.book.FirmOrderCounts;
import halyard.engine.matcher.MatchedState;

/**
 * What the matcher publishes of its books, for any thread to read. Counts that are read after {@link #offset} cover at
 * least the journal before it.
 */
public final class Census {
    private volatile FirmOrderCounts byFirm;
    private volatile long openOrders;
    private volatile long offset;

    public Census(MatchedState state) {
        byFirm = state.books.firmOrderCounts();
        publish(state);
    }

    public void publish(MatchedState state) {
        byFirm = state.books.firmOrderCounts();
        openOrders = state.books.openOrderCount();
        offset = state.journalOffset;
    }

    public long offset() {
        return offset;
    }

    public long openOrders() {
        return openOrders;
    }

    public int openOrdersOf(int firm) {
        return byFirm.of(firm);
    }
}
