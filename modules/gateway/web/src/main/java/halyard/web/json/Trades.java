package halyard.web.json;

import halyard.gateway.trades.Candle;
import halyard.gateway.trades.Prices;
import halyard.gateway.trades.TapeEntry;
import halyard.gateway.trades.TradeSummary;
import halyard.orders.CallKind;
import halyard.venue.Instrument;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes an instrument's public trades, ticker and candles. */
public final class Trades {
    private Trades() {}

    public static JsonOut list(JsonOut out, String name, Instrument instrument, List<TapeEntry> entries) {
        out.array(name);
        for (TapeEntry entry : entries) {
            out.object()
                    .text("trade_id", entry.trade.toString())
                    .wide("sequence", entry.trade.sequence())
                    .integer("fill_index", entry.trade.fillIndex())
                    .wide("time_micros", entry.timeMicros)
                    .decimal("price", instrument.tick(), entry.price)
                    .decimal("quantity", instrument.lot(), entry.quantity)
                    .name("taker_side", entry.takerSide)
                    .end();
        }
        return out.end();
    }

    public static JsonOut ticker(JsonOut out, Instrument instrument, TradeSummary summary, long sinceMicros) {
        Candle day = summary.candles().day();
        out.wide("since_micros", sinceMicros).text("last_price", Notices.price(instrument, summary.lastPrice()));
        for (CallKind kind : CallKind.values()) {
            TradeSummary.Official official = summary.officialPrices().get(kind);
            out.text(Names.of(kind) + "_price", official == null ? null : Notices.price(instrument, official.price()))
                    .text(
                            Names.of(kind) + "_time_micros",
                            official == null ? null : Long.toString(official.timeMicros()));
        }
        return day == null ? out.text("day", null) : candle(out.object("day"), instrument, day);
    }

    /** The latest {@code limit}, oldest first. Null while the prices of one are read again, after a bust. */
    public static @Nullable JsonOut candles(
            JsonOut out, Instrument instrument, List<Candle> candles, long sinceMicros, int limit) {
        List<Candle> latest = candles.subList(Math.max(0, candles.size() - limit), candles.size());
        if (!latest.stream().allMatch(Candle::isPriced)) {
            return null;
        }
        out.wide("since_micros", latest.size() < candles.size() ? latest.get(0).startMicros() : sinceMicros)
                .array("candles");
        latest.forEach(candle -> candle(out.object(), instrument, candle));
        return out.end();
    }

    private static JsonOut candle(JsonOut out, Instrument instrument, Candle candle) {
        Prices prices = candle.prices();
        return out.wide("start_micros", candle.startMicros())
                .text("open", Notices.price(instrument, prices.open()))
                .text("high", Notices.price(instrument, prices.high()))
                .text("low", Notices.price(instrument, prices.low()))
                .text("close", Notices.price(instrument, prices.close()))
                .text(
                        "volume",
                        candle.volume() == Candle.TOO_LARGE
                                ? null
                                : instrument.lot().format(candle.volume()))
                .wide("trades", candle.trades())
                .end();
    }
}
