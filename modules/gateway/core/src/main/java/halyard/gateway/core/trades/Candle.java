package halyard.gateway.core.trades;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * An instrument's trades in a stretch of time. A bust takes a trade out of the volume and the count, and leaves the prices.
 *
 * @param firstSequence of its first trade
 * @param lastSequence of its last trade, or of a later bust of one
 * @param volume in lots, or {@link #TOO_LARGE}
 */
public record Candle(
        long startMicros,
        long firstSequence,
        long lastSequence,
        long open,
        long high,
        long low,
        long close,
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
                trade.price,
                trade.price,
                trade.price,
                trade.price,
                trade.quantity,
                1);
    }

    /** Joins candles, oldest first, into ones that begin at multiples of a length. */
    public static List<Candle> join(List<Candle> candles, long lengthMicros) {
        var joined = new ArrayList<Candle>(2);
        for (Candle candle : candles) {
            int last = joined.size() - 1;
            // A stamp may run a little backwards at a takeover. Its trade then counts where the one before it did.
            long afterLastMicros = last < 0 ? Long.MAX_VALUE : candle.startMicros - joined.get(last).startMicros;
            if (afterLastMicros >= -MAX_SETBACK_MICROS && afterLastMicros < lengthMicros) {
                joined.set(last, joined.get(last).followedBy(candle));
            } else {
                joined.add(candle.startingAt(candle.startMicros - Math.floorMod(candle.startMicros, lengthMicros)));
            }
        }
        return joined;
    }

    boolean isOfSameDay(Candle other) {
        return Math.floorDiv(startMicros, DAY_MICROS) == Math.floorDiv(other.startMicros, DAY_MICROS);
    }

    Candle after(TapeEntry bust) {
        return new Candle(
                startMicros,
                firstSequence,
                bust.sequence,
                open,
                high,
                low,
                close,
                volume == TOO_LARGE ? volume : volume - bust.quantity,
                trades - 1);
    }

    private Candle startingAt(long micros) {
        return new Candle(micros, firstSequence, lastSequence, open, high, low, close, volume, trades);
    }

    Candle followedBy(Candle next) {
        long sum = volume + next.volume;
        return new Candle(
                startMicros,
                firstSequence,
                Math.max(lastSequence, next.lastSequence),
                open,
                Math.max(high, next.high),
                Math.min(low, next.low),
                next.close,
                sum < 0 ? TOO_LARGE : sum,
                trades + next.trades);
    }
}
