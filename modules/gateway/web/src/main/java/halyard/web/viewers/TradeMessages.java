package halyard.web.viewers;

import halyard.gateway.trades.TradeSummary;
import halyard.venue.Instrument;

/** The trades that one viewer lacks, as one message, or as several after a burst. */
final class TradeMessages {
    private static final int MAX_TRADES = 5000;
    private static final int CHANNELS = Channel.values().length;

    /** How many it began with, all of which it refers to until its end. */
    final int count;

    private final Instrument instrument;
    private final TradeSummary summary;
    private TradeSummary.Stretch unsent;

    TradeMessages(Instrument instrument, TradeSummary summary, TradeSummary.Stretch lacking) {
        this.instrument = instrument;
        this.summary = summary;
        unsent = lacking;
        count = lacking.entries().size();
    }

    boolean hasNext() {
        return !unsent.entries().isEmpty();
    }

    byte[] next() {
        // Viewers share a message only if they lack the same trades.
        int form = unsent.entries().size() * CHANNELS + Channel.TRADES.ordinal();
        TradeSummary.Stretch part = unsent.first(MAX_TRADES);
        unsent = unsent.beyond(part);
        byte[] shared = summary.renderings().find(form, part.firstSequence());
        return shared != null
                ? shared
                : summary.renderings().keep(form, part.firstSequence(), ViewerMessages.trades(instrument, part));
    }
}
