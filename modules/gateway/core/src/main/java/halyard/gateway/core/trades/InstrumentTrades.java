package halyard.gateway.core.trades;

import halyard.gateway.core.feed.Renderings;
import halyard.orders.CallKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One instrument's {@link TradeSummary}. Any thread may read it, and the keeper builds the next. */
public final class InstrumentTrades {
    public static final int TRADES_KEPT = 100;

    /** More are kept until {@link #age} has seen them published so many times, so that a stream misses none of a burst. */
    static final int FRESH_ROUNDS = 3;

    /** The sequence number that was published at each of the last rounds, oldest first. */
    private final long[] publishedAtRound = new long[FRESH_ROUNDS];

    private ArrayDeque<TapeEntry> tape = new ArrayDeque<>(0);
    /** The tape's {@link TapeEntry#netTrades}. At least so many of its trades stand. */
    private int netTrades;

    private List<Candle> earlierMinutes = List.of();
    private @Nullable Candle minute;
    private @Nullable Candle day;
    private long bookPrice;
    private Map<CallKind, Long> officialPrices = Map.of();
    private volatile TradeSummary summary = TradeSummary.empty();

    public TradeSummary summary() {
        return summary;
    }

    /** Of the latest entry, published or not. */
    long lastSequence(long otherwise) {
        return tape.isEmpty() ? otherwise : tape.getLast().sequence;
    }

    /** Goes back to a summary, whose chain it takes over. */
    void restore(TradeSummary earlier) {
        tape.clear();
        earlier.newestFirst().forEach(tape::addFirst);
        netTrades = tape.stream().mapToInt(TapeEntry::netTrades).sum();
        earlierMinutes = earlier.earlierMinutes();
        minute = earlier.minute();
        day = earlier.day();
        bookPrice = earlier.bookPrice();
        officialPrices = earlier.officialPrices();
        summary = earlier;
    }

    void addTrade(TapeEntry trade, int maxMinutes) {
        link(trade);
        bookPrice = trade.price;
        Candle own = Candle.of(trade);
        List<Candle> minutes = Candle.join(minute == null ? List.of(own) : List.of(minute, own), Candle.MINUTE_MICROS);
        minute = minutes.get(minutes.size() - 1);
        if (minutes.size() > 1) {
            earlierMinutes = Stream.concat(earlierMinutes.stream(), Stream.of(minutes.get(0)))
                    .skip(Math.max(0, earlierMinutes.size() + 1 - maxMinutes))
                    .toList();
        }
        List<Candle> days = Candle.join(day == null ? List.of(own) : List.of(day, own), Candle.DAY_MICROS);
        day = days.size() == 1 ? days.get(0) : dayOf(own);
    }

    /** A day can have had trades before those that a wrong clock put into another. */
    private Candle dayOf(Candle latest) {
        return Candle.join(
                        Stream.concat(earlierMinutes.stream().filter(latest::isOfSameDay), Stream.of(latest))
                                .toList(),
                        Candle.DAY_MICROS)
                .get(0);
    }

    void addBust(TapeEntry bust) {
        link(bust);
        long sequence = bust.trade.sequence();
        var minutes = new ArrayList<>(earlierMinutes);
        if (minute != null) {
            minutes.add(minute);
        }
        int holder = (int) minutes.stream()
                        .filter(candle -> candle.firstSequence() <= sequence)
                        .count()
                - 1;
        if (day != null && day.firstSequence() <= sequence && (holder < 0 || day.isOfSameDay(minutes.get(holder)))) {
            day = day.after(bust);
        }
        if (holder >= 0) {
            minutes.set(holder, minutes.get(holder).after(bust));
            minute = minutes.remove(minutes.size() - 1);
            earlierMinutes = List.copyOf(minutes);
        }
    }

    void correctLastPrice(long price) {
        bookPrice = price;
    }

    void setOfficialPrice(CallKind kind, long price) {
        var prices = new HashMap<>(officialPrices);
        prices.compute(kind, (unused, last) -> price == 0 ? null : price);
        officialPrices = Map.copyOf(prices);
    }

    void publish(long position) {
        summary = new TradeSummary(
                position, tape.peekLast(), earlierMinutes, minute, day, bookPrice, officialPrices, new Renderings());
    }

    /** Counts a round, and lets go of the whole sequence numbers that are no longer fresh. */
    void age() {
        System.arraycopy(publishedAtRound, 1, publishedAtRound, 0, FRESH_ROUNDS - 1);
        publishedAtRound[FRESH_ROUNDS - 1] = summary.sequence();
        // A cut of the history gives sequence numbers out again.
        trimThrough(Math.min(publishedAtRound[0], summary.sequence()));
    }

    int freshCount() {
        return Math.max(0, netTrades - TRADES_KEPT);
    }

    void trimThrough(long sequence) {
        int before = tape.size();
        while (netTrades > TRADES_KEPT && tape.getFirst().sequence <= sequence) {
            netTrades -= tape.removeFirst().netTrades();
            tape.getFirst().older = null;
        }
        if (before > 4 * tape.size()) {
            tape = new ArrayDeque<>(tape); // It never shrinks by itself.
        }
    }

    private void link(TapeEntry entry) {
        entry.older = tape.peekLast();
        tape.add(entry);
        netTrades += entry.netTrades();
    }
}
