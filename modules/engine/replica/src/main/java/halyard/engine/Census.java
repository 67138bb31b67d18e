package halyard.engine;

import halyard.book.FirmOrderCounts;

/**
 * What the matcher publishes of its books, for any thread to read. Counts that are read after {@link #offset} cover at
 * least the journal before it.
 */
final class Census {
    private volatile FirmOrderCounts byFirm;
    private volatile long openOrders;
    private volatile long offset;

    Census(MatchedState state) {
        byFirm = state.books.firmOrderCounts();
        publish(state);
    }

    void publish(MatchedState state) {
        byFirm = state.books.firmOrderCounts();
        openOrders = state.books.openOrderCount();
        offset = state.journalOffset;
    }

    long offset() {
        return offset;
    }

    long openOrders() {
        return openOrders;
    }

    int openOrdersOf(int firm) {
        return byFirm.of(firm);
    }
}
