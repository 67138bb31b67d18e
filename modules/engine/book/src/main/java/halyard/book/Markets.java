package halyard.book;

import halyard.orders.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;

/** Each instrument's {@link Market}, and the shard's clock. */
final class Markets {
    /** A stamp further behind than this shows that the clock was wrong. Holding on to it would stop every call until then. */
    private static final long MAX_SETBACK_MICROS = TimeUnit.SECONDS.toMicros(1);

    private static final long MAX_SETBACK_BEFORE_SHIFTS_MICROS = TimeUnit.MINUTES.toMicros(1);

    private final Market plain = new Market(0);
    private final TreeMap<Integer, Market> inOrder = new TreeMap<>();

    /** Those for which time alone may make something due. Thousands have only corridors, and the primary looks every 10 ms. */
    private final BitSet watched = new BitSet();

    private Market[] byInstrument = {};
    private long nowMicros;

    /** How much of the day's journaled steps forward no step back has undone. */
    long clockGainMicros;

    Market of(int instrument) {
        return instrument < byInstrument.length ? byInstrument[instrument] : plain;
    }

    Market add(int instrument) {
        int length = byInstrument.length;
        if (instrument >= length) {
            byInstrument = Arrays.copyOf(byInstrument, BitUtil.findNextPositivePowerOfTwo(instrument + 1));
            Arrays.fill(byInstrument, length, byInstrument.length, plain);
        }
        byInstrument[instrument] = new Market(instrument);
        inOrder.put(instrument, byInstrument[instrument]);
        return byInstrument[instrument];
    }

    /** Those that are not plain, by rising instrument. */
    Collection<Market> all() {
        return inOrder.values();
    }

    void setWatched(int instrument, boolean isWatched) {
        watched.set(instrument, isWatched);
    }

    /** The next watched instrument, or -1. */
    int watchedAfter(int instrument) {
        return watched.nextSetBit(instrument + 1);
    }

    long nowMicros() {
        return nowMicros;
    }

    /** What the clock would say after an entry with this stamp. */
    long timeAt(long stampMicros) {
        return stampMicros < nowMicros - MAX_SETBACK_BEFORE_SHIFTS_MICROS
                ? Math.max(0, stampMicros)
                : Math.max(nowMicros, stampMicros);
    }

    void setClock(long stampMicros) {
        nowMicros = timeAt(stampMicros);
    }

    /** How far a stamp shows the clock to have been set back. A step forward looks like time passing, so it is journaled. */
    long shiftAt(long stampMicros) {
        long stepMicros = Math.max(0, stampMicros) - nowMicros;
        return stepMicros < -MAX_SETBACK_MICROS ? stepMicros : 0;
    }

    /** Moves the clock together with the markets' timers. */
    void shift(long micros) {
        for (Market market : all()) {
            market.nextIndicativeMicros = shiftedEnd(market.nextIndicativeMicros, 0, micros);
            market.endMicros =
                    shiftedEnd(market.endMicros, market.minimumMicros + DueEntries.maxExtraMicros(market), micros);
        }
        nowMicros += micros;
        clockGainMicros = Math.max(0, clockGainMicros + micros);
    }

    /**
     * Call it before the shift. A timer that a step back leaves within its length may be from before a step that nobody
     * saw, so it follows only as far as the journaled ones went.
     */
    long shiftedEnd(long endMicros, long lengthMicros, long shiftMicros) {
        if (endMicros <= nowMicros) {
            return 0;
        }
        if (endMicros == Long.MAX_VALUE) {
            return endMicros;
        }
        boolean mayPredateTheError = endMicros <= nowMicros + shiftMicros + lengthMicros;
        return endMicros + (mayPredateTheError ? Math.max(shiftMicros, -clockGainMicros) : shiftMicros);
    }

    static void write(Market market, ByteWriter out) {
        out.writeVarLong(market.instrument);
        market.write(out);
    }

    /** 0 when there are none. */
    long hash() {
        long hash = clockGainMicros;
        for (Market market : all()) {
            hash += market.hash();
        }
        return hash;
    }
}
