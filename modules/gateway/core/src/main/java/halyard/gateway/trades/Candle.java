package halyard.gateway.trades;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An instrument's trades that stand, in a stretch of time.
 *
 * @param firstSequence of its first trade
 * @param lastSequence of its last trade, or of a later bust of one
 * @param unpricedThrough the prices leave out its trades up to this position, until a {@link Repricing} has read them; or 0
 * @param volume in lots, or {@link #TOO_LARGE}
 */
public record Candle(
        long startMicros,
        long firstSequence,
        long lastSequence,
        long firstPosition,
        long lastPosition,
        long unpricedThrough,
        Prices prices,
        long volume,
        long trades) {
    public static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);
    public static final long DAY_MICROS = TimeUnit.DAYS.toMicros(1);
    public static final long TOO_LARGE = Long.MAX_VALUE;

    /** A stamp further behind shows that a clock was wrong. */
    private static final long MAX_SETBACK_MICROS = TimeUnit.SECONDS.toMicros(5);

    static Candle of(TapeEntry trade) {
        return new Candle(
                trade.timeMicros,
                trade.sequence,
                trade.sequence,
                trade.position,
                trade.position,
                0,
                Prices.of(trade.price),
                trade.quantity,
                1);
    }

    /** Joins candles, oldest first, into ones that begin at multiples of a length. */
    public static List<Candle> join(List<Candle> candles, long lengthMicros) {
        var joined = new ArrayList<Candle>(2);
        for (Candle candle : candles) {
            int last = joined.size() - 1;
            if (last >= 0 && joined.get(last).takesIn(candle, lengthMicros)) {
                joined.set(last, joined.get(last).followedBy(candle));
            } else {
                joined.add(candle.startingAt(candle.startMicros - Math.floorMod(candle.startMicros, lengthMicros)));
            }
        }
        return joined;
    }

    /** A stamp may run a little backwards at a takeover. Its trade then counts where the one before it did. */
    boolean takesIn(Candle next, long lengthMicros) {
        long afterMicros = next.startMicros - startMicros;
        return afterMicros >= -MAX_SETBACK_MICROS && afterMicros < lengthMicros;
    }

    /** Until then, nobody may be shown its prices. */
    public boolean isPriced() {
        return unpricedThrough == 0;
    }

    boolean isOfSameDay(Candle other) {
        return Math.floorDiv(startMicros, DAY_MICROS) == Math.floorDiv(other.startMicros, DAY_MICROS);
    }

    /** A price that is none of the four is not that of the first or the last trade either, so they stay. */
    Candle after(TapeEntry bust) {
        long left = volume == TOO_LARGE ? volume : volume - bust.quantity;
        var less = new Candle(
                startMicros,
                firstSequence,
                bust.sequence,
                firstPosition,
                lastPosition,
                unpricedThrough,
                prices,
                trades == 1 ? 0 : left,
                trades - 1);
        return isPriced() && !prices.has(bust.price)
                ? less
                : less.with(less.trades == 0 ? 0 : lastPosition, Prices.NONE);
    }

    /** Given the prices of the trades that it left out. */
    Candle repriced(Prices leftOut) {
        return with(0, leftOut.followedBy(prices));
    }

    private Candle with(long unpriced, Prices known) {
        return new Candle(
                startMicros, firstSequence, lastSequence, firstPosition, lastPosition, unpriced, known, volume, trades);
    }

    private Candle startingAt(long micros) {
        return new Candle(
                micros,
                firstSequence,
                lastSequence,
                firstPosition,
                lastPosition,
                unpricedThrough,
                prices,
                volume,
                trades);
    }

    Candle followedBy(Candle next) {
        long sum = volume + next.volume;
        return new Candle(
                startMicros,
                firstSequence,
                Math.max(lastSequence, next.lastSequence),
                firstPosition,
                next.lastPosition,
                Math.max(unpricedThrough, next.unpricedThrough),
                next.isPriced() ? prices.followedBy(next.prices) : next.prices,
                sum < 0 ? TOO_LARGE : sum,
                trades + next.trades);
    }
}
