package halyard.gateway.trades;

import halyard.orders.CallKind;
import halyard.orders.TradeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a node knows of an instrument's trades at one moment.
 *
 * @param position of the last change to it, or 0 if it was read from a file
 * @param correctedPrice the last price that the desk has found after a bust, or 0 once there is a later trade or bust of it
 */
public record TradeSummary(
        long position,
        @Nullable TapeEntry newest,
        Candles candles,
        long correctedPrice,
        Map<CallKind, Official> officialPrices,
        Renderings renderings) {

    public static final int TRADES_KEPT = 100;

    /** A call's price, and when the call ended. */
    public record Official(long price, long timeMicros) {}

    /** Every trade and bust from one sequence number to another, oldest first, and perhaps some fills of the numbers just outside. */
    public record Stretch(long firstSequence, long sequence, List<TapeEntry> entries) {
        public Stretch first(int count) {
            return entries.size() <= count
                    ? this
                    : new Stretch(
                            firstSequence,
                            Math.max(firstSequence, entries.get(count).sequence) - 1,
                            entries.subList(0, count));
        }

        public Stretch beyond(Stretch first) {
            return new Stretch(first.sequence + 1, sequence, entries.subList(first.entries.size(), entries.size()));
        }
    }

    static TradeSummary empty() {
        return new TradeSummary(0, null, Candles.NONE, 0, Map.of(), new Renderings());
    }

    /** Of the last trade or bust, or 0. */
    public long sequence() {
        return newest == null ? 0 : newest.sequence;
    }

    /** False while the day's prices are read again, after a bust. */
    public boolean hasTicker() {
        return candles.day() == null || candles.day().isPriced();
    }

    /** What came after a sequence number, as far back as that is still held. Only after 0 has it the last fills of a number that it lacks in part. */
    public Stretch after(long sequence) {
        return stretchAfter(
                sequence,
                newestFirst().takeWhile(entry -> entry.sequence > sequence).toList());
    }

    /** What a new stream begins with: the latest that are always kept, and all that are not yet stale. */
    public Stretch opening(long staleThrough) {
        var held = new ArrayList<TapeEntry>();
        int netTrades = 0;
        for (TapeEntry entry = newest;
                entry != null && (netTrades < TRADES_KEPT || entry.sequence > staleThrough);
                entry = entry.older) {
            held.add(entry);
            netTrades += entry.netTrades();
        }
        return stretchAfter(0, held);
    }

    private Stretch stretchAfter(long sequence, List<TapeEntry> held) {
        long first = 1 + (held.isEmpty() ? sequence : Math.max(sequence, held.get(held.size() - 1).olderSequence));
        var entries = new ArrayList<>(held);
        entries.removeIf(entry -> sequence > 0 && entry.sequence < first);
        Collections.reverse(entries);
        return new Stretch(first, sequence(), entries);
    }

    /** Those that stand, newest first. */
    public List<TapeEntry> latestTrades(int limit) {
        var busted = new HashSet<TradeId>();
        var trades = new ArrayList<TapeEntry>();
        for (TapeEntry entry = newest; entry != null && trades.size() < limit; entry = entry.older) {
            if (entry.isBust()) {
                busted.add(entry.trade);
            } else if (!busted.contains(entry.trade)) {
                trades.add(entry);
            }
        }
        return trades;
    }

    /** That of the latest trade that stands, or 0. It needs {@link #hasTicker}. */
    public long lastPrice() {
        return candles.day() == null ? correctedPrice : candles.day().prices().close();
    }

    /** It still holds every trade after this position, if it was given every one after {@code origin}. */
    public long heldAfter(long origin) {
        List<TapeEntry> held = newestFirst().toList();
        if (held.size() < TRADES_KEPT) {
            return origin;
        }
        TapeEntry oldest = held.get(held.size() - 1);
        return oldest.olderSequence == 0 ? origin : oldest.position;
    }

    Stream<TapeEntry> newestFirst() {
        return Stream.iterate(newest, Objects::nonNull, entry -> entry.older);
    }
}
