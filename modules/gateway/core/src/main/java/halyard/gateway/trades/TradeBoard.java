package halyard.gateway.trades;

import halyard.gateway.base.Position;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/** Where a node's threads find each instrument's trades. The keeper records them once anyone has asked. Safe from any thread. */
public final class TradeBoard {
    /**
     * How much it holds.
     *
     * @param freshTrades of each shard, for viewers, beyond those that each instrument always keeps
     * @param candles of all instruments
     * @param lookBackPositions how much of each shard's history is read, by a node that has no trades stored
     */
    public record Limits(long freshTrades, long candles, long lookBackPositions) {}

    public final Limits limits;
    final int shardCount;

    /** It has every trade of a shard after the position, and from the time on. Both are 0 if it has all that there ever were. */
    public record Origin(long position, long timeMicros) {
        static final Origin START = new Origin(0, 0);
    }

    private final Map<Integer, InstrumentTrades> byInstrument = new ConcurrentHashMap<>();
    private final Map<Integer, Origin> origins = new ConcurrentHashMap<>();
    private final AtomicLongArray positions;
    private final Runnable wakeKeeper;
    private volatile boolean isWanted;
    private volatile int maxMinutes = 1;

    public TradeBoard(int shardCount, Limits limits, Runnable wakeKeeper) {
        this.shardCount = shardCount;
        this.limits = limits;
        this.wakeKeeper = wakeKeeper;
        positions = new AtomicLongArray(
                LongStream.generate(() -> Position.NONE).limit(shardCount).toArray());
    }

    /** Has the keeper record from now on, and bring its positions up to date. */
    public void want() {
        isWanted = true;
        wakeKeeper.run();
    }

    public boolean isWanted() {
        return isWanted;
    }

    public InstrumentTrades of(int instrument) {
        return byInstrument.computeIfAbsent(instrument, absent -> new InstrumentTrades());
    }

    /** A summary that is read after this call has all up to here. {@link Position#NONE} while the past is being read. */
    public long position(int shard) {
        return positions.get(shard);
    }

    public Origin origin(int shard) {
        return origins.getOrDefault(shard, Origin.START);
    }

    /** The time from which a summary's candles lack no trade. */
    public long sinceMicros(int shard, TradeSummary summary) {
        List<Candle> minutes = summary.candles().earlierMinutes();
        return Math.max(
                origin(shard).timeMicros,
                minutes.size() < maxMinutes ? 0 : minutes.get(0).startMicros());
    }

    void setOrigin(int shard, Origin origin) {
        origins.put(shard, origin);
    }

    void setPosition(int shard, long position) {
        positions.set(shard, position);
    }

    int maxMinutes() {
        return maxMinutes;
    }

    void setMaxMinutes(int minutes) {
        maxMinutes = minutes;
    }

    Map<Integer, InstrumentTrades> all() {
        return byInstrument;
    }
}
