package halyard.book;

import halyard.orders.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.TreeMap;
import org.agrona.BitUtil;

/** Each instrument's {@link Market}, and the shard's clock. */
final class Markets {

    private final Market plain = new Market(0);
    private final TreeMap<Integer, Market> inOrder = new TreeMap<>();

    /** Those for which time alone may make something due. Thousands have only corridors, and the primary looks every 10 ms. */
    private final BitSet watched = new BitSet();

    private Market[] byInstrument = {};
    private long nowMicros;

    /** For {@link GuessedSteps}: how much of the day's journaled steps forward no step back has undone. */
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

    void setNow(long micros) {
        nowMicros = micros;
    }

    /** Moves the clock together with the markets' timers. */
    void shift(TimerShift shift, long micros) {
        for (Market market : all()) {
            market.nextIndicativeMicros = shift.endOf(market.nextIndicativeMicros, 0);
            market.endMicros = shift.endOf(market.endMicros, market.minimumMicros + DueEntries.maxExtraMicros(market));
        }
        nowMicros += micros;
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
