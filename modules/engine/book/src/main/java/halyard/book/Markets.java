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

    /** If a stamp shows that the clock was wrong, takes it back with the markets' timers. Returns by how much. */
    long correctClock(long stampMicros) {
        long errorMicros = nowMicros - Math.max(0, stampMicros);
        if (errorMicros <= MAX_SETBACK_MICROS) {
            return 0;
        }
        nowMicros -= errorMicros;
        for (Market market : all()) {
            market.nextIndicativeMicros = Math.max(0, market.nextIndicativeMicros - errorMicros);
            // A call from before the error has its right end.
            if (market.endMicros > nowMicros + market.minimumMicros + DueEntries.maxExtraMicros(market)) {
                market.endMicros = Math.max(0, market.endMicros - errorMicros);
            }
        }
        return errorMicros;
    }

    static void write(Market market, ByteWriter out) {
        out.writeVarLong(market.instrument);
        market.write(out);
    }

    /** 0 when there are none. */
    long hash() {
        long hash = 0;
        for (Market market : all()) {
            hash += market.hash();
        }
        return hash;
    }
}
