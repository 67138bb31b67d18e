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

    /** More are kept for a moment, so that a stream misses none of a burst. */
    private static final int MAX_FRESH_TRADES = 10_000;

    private static final long FRESH_MICROS = 2_000_000;

    private final ArrayDeque<TapeEntry> tape = new ArrayDeque<>(0);
    private List<Candle> earlierMinutes = List.of();
    private @Nullable Candle minute;
    private @Nullable Candle day;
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
        earlierMinutes = earlier.earlierMinutes();
        minute = earlier.minute();
        day = earlier.day();
        officialPrices = earlier.officialPrices();
        summary = earlier;
    }

    void addTrade(TapeEntry trade, int maxMinutes) {
        link(trade);
        Candle own = Candle.of(trade);
        List<Candle> days = Candle.join(day == null ? List.of(own) : List.of(day, own), Candle.DAY_MICROS);
        day = days.get(days.size() - 1);
        List<Candle> minutes = Candle.join(minute == null ? List.of(own) : List.of(minute, own), Candle.MINUTE_MICROS);
        minute = minutes.get(minutes.size() - 1);
        if (minutes.size() > 1) {
            earlierMinutes = Stream.concat(earlierMinutes.stream(), Stream.of(minutes.get(0)))
                    .skip(Math.max(0, earlierMinutes.size() + 1 - maxMinutes))
                    .toList();
        }
    }

    void addBust(TapeEntry bust) {
        link(bust);
        long sequence = bust.trade.sequence();
        if (day != null && day.firstSequence() <= sequence) {
            day = day.after(bust);
        }
        var minutes = new ArrayList<>(earlierMinutes);
        if (minute != null) {
            minutes.add(minute);
        }
        int holder = (int) minutes.stream()
                        .filter(candle -> candle.firstSequence() <= sequence)
                        .count()
                - 1;
        if (holder >= 0) {
            minutes.set(holder, minutes.get(holder).after(bust));
            minute = minutes.remove(minutes.size() - 1);
            earlierMinutes = List.copyOf(minutes);
        }
    }

    void setOfficialPrice(CallKind kind, long price) {
        var prices = new HashMap<>(officialPrices);
        prices.put(kind, price);
        officialPrices = Map.copyOf(prices);
    }

    void publish(long position) {
        summary = new TradeSummary(
                position, tape.peekLast(), earlierMinutes, minute, day, officialPrices, new Renderings());
    }

    void trim(long nowMicros) {
        while (tape.size() > MAX_FRESH_TRADES
                || (tape.size() > TRADES_KEPT && nowMicros - tape.getFirst().timeMicros > FRESH_MICROS)) {
            tape.removeFirst();
            tape.getFirst().older = null;
        }
    }

    private void link(TapeEntry entry) {
        entry.older = tape.peekLast();
        tape.add(entry);
    }
}
