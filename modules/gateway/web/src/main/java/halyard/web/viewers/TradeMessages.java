package halyard.web.viewers;

import halyard.gateway.trades.TapeEntry;
import halyard.gateway.trades.TradeSummary;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;

/** The trades that one viewer lacks, as one message, or as several after a burst. */
final class TradeMessages {
    private static final int MAX_TRADES = 5000;
    private static final int CHANNELS = Channel.values().length;

    private final Instrument instrument;
    private final List<TapeEntry> entries;
    private TradeSummary summary;
    private TradeSummary.Stretch unsent;

    TradeMessages(Instrument instrument, TradeSummary summary, long firstSequence) {
        this.instrument = instrument;
        this.summary = summary;
        TradeSummary.Stretch lacking = summary.after(firstSequence - 1);
        entries = new ArrayList<>(lacking.entries());
        unsent = new TradeSummary.Stretch(lacking.firstSequence(), lacking.sequence(), entries);
    }

    long sequence() {
        return unsent.sequence();
    }

    /** Only before the first message. Takes on a newer summary's trades, unless it has enough or they would hide a gap. */
    void extendTo(TradeSummary newer, long enough) {
        if (newer.sequence() <= sequence() || entries.size() >= enough) {
            return;
        }
        TradeSummary.Stretch more = newer.after(sequence());
        if (more.firstSequence() == sequence() + 1) {
            entries.addAll(more.entries());
            summary = newer;
            unsent = new TradeSummary.Stretch(unsent.firstSequence(), more.sequence(), entries);
        }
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
