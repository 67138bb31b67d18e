package halyard.gateway.trades;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An instrument's candles at one moment. All are in the order of their trades, by which a bust finds its own.
 *
 * @param retired the minutes that there was no room for, of the last day that had such
 * @param minute that of the last trade
 * @param day of the last trade that stands, from midnight UTC
 * @param areMinutesPriced see {@link Candle#isPriced}
 * @param busted at least those that were in any of these
 */
public record Candles(
        @Nullable Candle retired,
        List<Candle> earlierMinutes,
        @Nullable Candle minute,
        @Nullable Candle day,
        boolean areMinutesPriced,
        BustedTrades busted) {
    static final Candles NONE = new Candles(null, List.of(), null, null, true, BustedTrades.NONE);

    /** The first part is the retired one, if it has any. The others are minutes. */
    static Candles of(List<Candle> parts, boolean hasRetired, BustedTrades busted) {
        int last = parts.size() - 1;
        return parts.isEmpty()
                ? NONE
                : new Candles(
                        hasRetired ? parts.get(0) : null,
                        List.copyOf(parts.subList(hasRetired ? 1 : 0, last)),
                        parts.get(last),
                        lastDayOf(parts),
                        parts.stream().skip(hasRetired ? 1 : 0).allMatch(Candle::isPriced),
                        busted);
    }

    /** In the order of time, and each start once, though a clock that was set back makes minutes come again. Busts may have emptied some. */
    public List<Candle> ofLength(long lengthMicros) {
        var byStart = new TreeMap<Long, Candle>();
        Candle.join(minutes().toList(), lengthMicros)
                .forEach(candle -> byStart.merge(candle.startMicros(), candle, Candle::followedBy));
        return List.copyOf(byStart.values());
    }

    List<Candle> parts() {
        return Stream.concat(Stream.ofNullable(retired), minutes()).toList();
    }

    Candles withTrade(TapeEntry trade, int maxMinutes) {
        Candle own = Candle.of(trade);
        if (minute != null && day != null && minute.takesIn(own, Candle.MINUTE_MICROS) && day.isOfSameDay(minute)) {
            return new Candles(
                    retired, earlierMinutes, minute.followedBy(own), day.followedBy(own), areMinutesPriced, busted);
        }
        List<Candle> minutes = Candle.join(minute == null ? List.of(own) : List.of(minute, own), Candle.MINUTE_MICROS);
        var kept = new ArrayList<>(earlierMinutes);
        kept.addAll(minutes);
        Candle older = retired;
        BustedTrades stillNeeded = busted;
        while (kept.size() > maxMinutes + 1) {
            Candle oldest = kept.remove(0);
            if (older != null && older.isOfSameDay(oldest)) {
                older = older.followedBy(oldest);
            } else {
                older = oldest;
                stillNeeded = busted.from(oldest.firstSequence());
            }
        }
        return of(Stream.concat(Stream.ofNullable(older), kept.stream()).toList(), older != null, stillNeeded);
    }

    Candles withBust(TapeEntry bust) {
        var parts = new ArrayList<>(parts());
        for (int i = parts.size() - 1; i >= 0; i--) {
            if (parts.get(i).firstSequence() <= bust.trade.sequence()) {
                parts.set(i, parts.get(i).after(bust));
                return of(parts, retired != null, busted.and(bust.trade));
            }
        }
        return this;
    }

    /** The latest comes first, since the ticker waits for it. */
    Optional<Repricing> owedRepricing(int instrument) {
        return parts().stream()
                .filter(part -> !part.isPriced())
                .reduce((earlier, later) -> later)
                .map(part -> new Repricing(instrument, part, busted));
    }

    /** Changes nothing if a bust has come meanwhile, or the candle has retired. */
    Candles with(Repricing done) {
        var parts = new ArrayList<>(parts());
        parts.replaceAll(part -> busted.equals(done.busted)
                        && part.firstPosition() == done.candle.firstPosition()
                        && part.unpricedThrough() == done.through()
                ? part.repriced(done.prices)
                : part);
        return of(parts, retired != null, busted);
    }

    private Stream<Candle> minutes() {
        return Stream.concat(earlierMinutes.stream(), Stream.ofNullable(minute));
    }

    /** A day can have had trades before those that a wrong clock put into another. */
    private static @Nullable Candle lastDayOf(List<Candle> parts) {
        List<Candle> standing = parts.stream().filter(part -> part.trades() > 0).toList();
        if (standing.isEmpty()) {
            return null;
        }
        Candle last = standing.get(standing.size() - 1);
        return Candle.join(standing.stream().filter(last::isOfSameDay).toList(), Candle.DAY_MICROS)
                .get(0);
    }
}
