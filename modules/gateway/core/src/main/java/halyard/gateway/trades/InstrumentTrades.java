package halyard.gateway.trades;

import halyard.orders.CallKind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** One instrument's {@link TradeSummary}. Any thread may read it, and the keeper builds the next. */
public final class InstrumentTrades {

    /** More are kept until {@link #age} has seen them published so many times, so that a stream misses none of a burst. */
    private static final int FRESH_ROUNDS = 3;

    /** The sequence number that was published at each of the last rounds, oldest first. */
    private final long[] publishedAtRound = new long[FRESH_ROUNDS];
    /** The same, or the place of a viewer that was behind. */
    private final long[] sentAtRound = new long[FRESH_ROUNDS];

    private final AtomicLong heldAfter = new AtomicLong(Long.MAX_VALUE);
    private volatile long staleThrough;
    private volatile long droppedThrough;

    private ArrayDeque<TapeEntry> tape = new ArrayDeque<>(0);
    /** The tape's {@link TapeEntry#netTrades}. At least so many of its trades stand. */
    private int netTrades;

    private Candles candles = Candles.NONE;
    private long correctedPrice;
    private Map<CallKind, TradeSummary.Official> officialPrices = Map.of();
    private volatile TradeSummary summary = TradeSummary.empty();

    public TradeSummary summary() {
        return summary;
    }

    /** What is still held up to this sequence number is among the latest, or only for viewers who are behind. */
    public long staleThrough() {
        return staleThrough;
    }

    /**
     * Keeps what follows a sequence number for the next rounds, as far as the shard's budget allows. Returns false if some of it is
     * already gone. Safe from any thread.
     */
    public boolean holdAfter(long sequence) {
        if (sequence < heldAfter.get()) {
            heldAfter.accumulateAndGet(sequence, Math::min);
        }
        return droppedThrough <= sequence;
    }

    /** Of the latest entry, published or not. */
    long lastSequence(long otherwise) {
        return tape.isEmpty() ? otherwise : tape.getLast().sequence;
    }

    /** Goes back to a summary, whose chain it takes over. */
    void restore(TradeSummary earlier) {
        tape.clear();
        droppedThrough = Math.min(droppedThrough, earlier.sequence());
        earlier.newestFirst().forEach(tape::addFirst);
        netTrades = tape.stream().mapToInt(TapeEntry::netTrades).sum();
        candles = earlier.candles();
        correctedPrice = earlier.correctedPrice();
        officialPrices = earlier.officialPrices();
        summary = earlier;
    }

    void addTrade(TapeEntry trade, int maxMinutes) {
        link(trade);
        correctedPrice = 0;
        candles = candles.withTrade(trade, maxMinutes);
    }

    void addBust(TapeEntry bust) {
        link(bust);
        correctedPrice = correctedPrice == bust.price ? 0 : correctedPrice;
        candles = candles.withBust(bust);
    }

    void reprice(Repricing done) {
        candles = candles.with(done);
    }

    void correctLastPrice(long price) {
        correctedPrice = price;
    }

    void setOfficialPrice(CallKind kind, TradeSummary.Official official) {
        var prices = new HashMap<>(officialPrices);
        prices.compute(kind, (unused, last) -> official.price() == 0 ? null : official);
        officialPrices = Map.copyOf(prices);
    }

    void publish(long position) {
        summary =
                new TradeSummary(position, tape.peekLast(), candles, correctedPrice, officialPrices, new Renderings());
    }

    /** Counts a round, and lets go of the whole sequence numbers that are neither fresh nor held. */
    void age() {
        staleThrough = leastOfRounds(publishedAtRound, summary.sequence());
        trimThrough(leastOfRounds(sentAtRound, Math.min(summary.sequence(), heldAfter.getAndSet(Long.MAX_VALUE))));
    }

    int freshCount() {
        return Math.max(0, netTrades - TradeSummary.TRADES_KEPT);
    }

    void trimThrough(long sequence) {
        trimWhile(entry -> entry.sequence <= sequence);
    }

    void trimWhile(Predicate<TapeEntry> isOld) {
        int before = tape.size();
        while (netTrades > TradeSummary.TRADES_KEPT && isOld.test(tape.getFirst())) {
            droppedThrough = tape.getFirst().sequence;
            netTrades -= tape.removeFirst().netTrades();
            tape.getFirst().older = null;
        }
        if (before > 4 * tape.size()) {
            tape = new ArrayDeque<>(tape); // It never shrinks by itself.
        }
    }

    /** Adds a round. The oldest need not be the least, since a cut of the history gives sequence numbers out again. */
    private static long leastOfRounds(long[] rounds, long sequence) {
        System.arraycopy(rounds, 1, rounds, 0, FRESH_ROUNDS - 1);
        rounds[FRESH_ROUNDS - 1] = sequence;
        return Arrays.stream(rounds).min().orElseThrow();
    }

    private void link(TapeEntry entry) {
        entry.older = tape.peekLast();
        tape.add(entry);
        netTrades += entry.netTrades();
    }
}
