package halyard.engine;

import halyard.book.memory.SessionRows;
import halyard.book.records.FirmOrderCounts;
import halyard.book.weights.BookWeights;
import halyard.engine.matcher.MatchedState;
import halyard.orders.Era;
import halyard.orders.HistoryCuts;
import java.util.List;

/**
 * What the matcher publishes of its books, for any thread to read. Counts that are read after {@link #offset} cover at
 * least the journal before it.
 */
public final class Census {
    private volatile FirmOrderCounts byFirm;
    private volatile BookWeights weights;
    private volatile SessionRows sessions;
    private volatile long openOrders;
    private volatile long offset;
    private volatile int epoch;
    private volatile int featureLevel;
    private volatile boolean barsOrders;
    private volatile HistoryCuts cuts = new HistoryCuts();

    public Census(MatchedState state) {
        byFirm = state.books.firmOrderCounts();
        weights = state.books.weights();
        sessions = state.books.sessionRows();
        publish(state);
    }

    /** It runs after every batch, and each volatile store waits for the cache. So it stores only what has changed. */
    public void publish(MatchedState state) {
        if (!state.books.weights().equals(weights)) {
            byFirm = state.books.firmOrderCounts();
            sessions = state.books.sessionRows();
            weights = state.books.weights();
        }
        openOrders = state.books.openOrderCount();
        boolean bars = state.books.rules().definitions().cuts().barring() != null;
        if (bars != barsOrders || epoch != state.journalEpoch || featureLevel != state.featureLevel()) {
            barsOrders = bars;
            cuts = state.books.rules().definitions().cuts().precededBy(List.of());
            epoch = state.journalEpoch;
            featureLevel = state.featureLevel();
        }
        offset = state.journalOffset;
    }

    public long offset() {
        return offset;
    }

    /** {@link #barsOrders} and {@link #cuts}, when read after this, cover that era's start. */
    public int era() {
        return Era.of(epoch);
    }

    public boolean barsOrders() {
        return barsOrders;
    }

    /** A copy. */
    public HistoryCuts cuts() {
        return cuts;
    }

    public int featureLevel() {
        return featureLevel;
    }

    public BookWeights weights() {
        return weights;
    }

    public SessionRows sessions() {
        return sessions;
    }

    public long openOrders() {
        return openOrders;
    }

    public int openOrdersOf(int firm) {
        return byFirm.of(firm);
    }
}
