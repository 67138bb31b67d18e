package halyard.web.market;

import halyard.gateway.base.Position;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.trades.Candle;
import halyard.gateway.trades.TapeEntry;
import halyard.gateway.trades.TradeBoard;
import halyard.gateway.trades.TradeSummary;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import halyard.web.json.Trades;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers for one shard from the node's {@link TradeBoard}. */
final class Tape extends FeedView {
    private final TradeBoard board;

    Tape(GatewayCore core, int shard, TradeBoard board, Runnable onClosed) {
        super(core, shard, onClosed);
        this.board = board;
    }

    JsonOut trades(Instrument instrument, int limit) {
        long position = position();
        TradeSummary summary = summaryOf(instrument);
        List<TapeEntry> latest = summary.latestTrades(limit);
        long origin = board.origin(shard).position();
        JsonOut out = JsonOut.of("trades")
                .text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("after_position", latest.size() < limit ? summary.heldAfter(origin) : origin)
                .wide("position", Math.max(position, summary.position()));
        return Trades.list(out, "trades", instrument, latest);
    }

    @Nullable
    JsonOut ticker(Instrument instrument) {
        TradeSummary summary = summaryOf(instrument);
        return !summary.hasTicker()
                ? null
                : Trades.ticker(
                        head("ticker", instrument, summary),
                        instrument,
                        summary,
                        board.origin(shard).timeMicros());
    }

    @Nullable
    JsonOut candles(Instrument instrument, int minutes, int limit) {
        TradeSummary summary = summaryOf(instrument);
        return Trades.candles(
                head("candles", instrument, summary),
                instrument,
                summary.candles().ofLength(minutes * Candle.MINUTE_MICROS).stream()
                        .filter(candle -> candle.trades() > 0)
                        .toList(),
                board.sinceMicros(shard, summary),
                limit);
    }

    @Override
    void prepare() {
        board.want();
    }

    @Override
    long position() {
        return board.position(shard);
    }

    @Override
    boolean isWhole() {
        return position() != Position.NONE;
    }

    @Override
    void clear() {}

    private TradeSummary summaryOf(Instrument instrument) {
        return board.of(instrument.id()).summary();
    }

    private static JsonOut head(String type, Instrument instrument, TradeSummary summary) {
        return JsonOut.of(type).text("instrument", instrument.symbol()).wide("sequence", summary.sequence());
    }
}
