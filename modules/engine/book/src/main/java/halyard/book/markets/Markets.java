package halyard.book.markets;

import halyard.orders.Action;
import halyard.orders.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.TreeMap;
import org.agrona.BitUtil;

/** Each instrument's {@link Market}, and the shard's clock. */
public final class Markets {

    private final Market plain = new Market(0);
    private final TreeMap<Integer, Market> inOrder = new TreeMap<>();

    /** Those for which time alone may make something due. Thousands have only corridors, and the primary looks every 10 ms. */
    private final BitSet watched = new BitSet();

    private Market[] byInstrument = {};
    private long nowMicros;

    /** For {@link GuessedSteps}: how much of the day's journaled steps forward no step back has undone. */
    public long clockGainMicros;

    public Market of(int instrument) {
        return instrument < byInstrument.length ? byInstrument[instrument] : plain;
    }

    /** Loads what any action reads of these ones' markets. The result means nothing, but must be kept. */
    public long warm(Action[] actions, int count) {
        long sum = 0;
        for (int i = byInstrument.length == 0 ? count : 0; i < count; i++) {
            Market market = of(actions[i].instrument);
            sum += market.instrument + market.phase.ordinal() + market.expiries.firstMicros();
        }
        return sum;
    }

    public Market add(int instrument) {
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
    public Collection<Market> all() {
        return inOrder.values();
    }

    public void setWatched(int instrument, boolean isWatched) {
        watched.set(instrument, isWatched);
    }

    /** The next watched instrument, or -1. */
    public int watchedAfter(int instrument) {
        return watched.nextSetBit(instrument + 1);
    }

    public long nowMicros() {
        return nowMicros;
    }

    public void setNow(long micros) {
        nowMicros = micros;
    }

    /** Moves the clock together with the markets' timers. */
    public void shift(TimerShift shift, long micros) {
        for (Market market : all()) {
            market.nextIndicativeMicros = shift.endOf(market.nextIndicativeMicros, 0);
            market.endMicros = shift.endOf(market.endMicros, market.minimumMicros + market.maxExtraMicros());
        }
        nowMicros += micros;
    }

    public static void write(Market market, ByteWriter out) {
        out.writeVarLong(market.instrument);
        market.write(out);
    }

    /** 0 when there are none. */
    public long hash() {
        long hash = clockGainMicros;
        for (Market market : all()) {
            hash += market.hash();
        }
        return hash;
    }
}
