package halyard.web.viewers;

import halyard.gateway.feed.BookEdition;
import halyard.gateway.feed.PublicBook;
import halyard.gateway.trades.Candle;
import halyard.gateway.trades.TapeEntry;
import halyard.gateway.trades.TradeSummary;
import halyard.orders.FeedNotice;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import halyard.web.json.Names;
import halyard.web.json.Notices;
import halyard.web.json.Trades;
import java.util.List;
import java.util.Objects;

/** Writes the streams for people. Each message names the sequence numbers that it covers. */
final class ViewerMessages {
    private ViewerMessages() {}

    static byte[] ofBook(Channel channel, Instrument instrument, long firstSequence, BookEdition book, int levels) {
        JsonOut out = head(channel, instrument, firstSequence, book.sequence());
        if (channel == Channel.STATUS) {
            return status(out, instrument, book).finish();
        }
        out.text("time_micros", book.timeMicros() == 0 ? null : Long.toString(book.timeMicros()));
        levels(out.array("bids"), instrument, book.bids(), levels);
        levels(out.array("asks"), instrument, book.asks(), levels);
        return out.finish();
    }

    static byte[] trades(Instrument instrument, TradeSummary.Stretch stretch) {
        JsonOut out = head(Channel.TRADES, instrument, stretch.firstSequence(), stretch.sequence());
        Trades.list(
                out,
                "trades",
                instrument,
                stretch.entries().stream().filter(entry -> !entry.isBust()).toList());
        return Trades.list(
                        out,
                        "busts",
                        instrument,
                        stretch.entries().stream().filter(TapeEntry::isBust).toList())
                .finish();
    }

    static byte[] ticker(Instrument instrument, long firstSequence, TradeSummary summary, long sinceMicros) {
        return Trades.ticker(
                        head(Channel.TICKER, instrument, firstSequence, summary.sequence()),
                        instrument,
                        summary,
                        sinceMicros)
                .finish();
    }

    /** Those that have changed from the sequence number on, or the latest {@code limit} of them. A viewer that may have one hears that busts have emptied it. */
    static byte[] candles(
            Instrument instrument, long firstSequence, TradeSummary summary, long sinceMicros, int limit) {
        List<Candle> changed = summary.candles().ofLength(Candle.MINUTE_MICROS).stream()
                .filter(candle -> candle.lastSequence() >= firstSequence && (firstSequence > 1 || candle.trades() > 0))
                .toList();
        return Objects.requireNonNull(Trades.candles(
                        head(Channel.CANDLES, instrument, firstSequence, summary.sequence()),
                        instrument,
                        changed,
                        sinceMicros,
                        limit))
                .finish();
    }

    static byte[] heartbeat(boolean isCurrent) {
        return JsonOut.of("market_heartbeat").flag("current", isCurrent).finish();
    }

    private static JsonOut head(Channel channel, Instrument instrument, long firstSequence, long sequence) {
        return JsonOut.of("market_" + Names.of(channel))
                .text("instrument", instrument.symbol())
                .wide("first_sequence", firstSequence)
                .wide("sequence", sequence);
    }

    private static JsonOut status(JsonOut out, Instrument instrument, BookEdition book) {
        FeedNotice.Indicative now =
                Objects.requireNonNullElse(book.indicative(), new FeedNotice.Indicative(0, 0, 0, 0, 0));
        long volume = Long.compareUnsigned(now.demand(), now.supply()) < 0 ? now.demand() : now.supply();
        return out.name("state", book.status().state())
                .name("phase", book.status().phase())
                .text("indicative_price", Notices.price(instrument, now.price()))
                .text("indicative_quantity", now.price() == 0 ? null : Notices.volume(instrument, volume));
    }

    /** A level is an array, since names would triple what 100,000 viewers are sent. */
    private static void levels(JsonOut out, Instrument instrument, List<PublicBook.Level> best, int count) {
        for (PublicBook.Level level : best.subList(0, Math.min(count, best.size()))) {
            out.array()
                    .item(instrument.tick().format(level.price()))
                    .item(Notices.volume(instrument, level.quantity()))
                    .item(level.orders())
                    .end();
        }
        out.end();
    }
}
