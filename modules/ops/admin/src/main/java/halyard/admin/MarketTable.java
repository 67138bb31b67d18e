package halyard.admin;

import halyard.orders.CallKind;
import halyard.orders.MarketPhase;
import halyard.orders.MarketStatus;
import halyard.orders.Notice;
import halyard.orders.TradingState;
import halyard.venue.Instrument;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The output of {@code halyard auction show}. */
final class MarketTable {
    private static final String NONE = "none";

    private MarketTable() {}

    static void print(List<Instrument> instruments, VenueOperator operator, PrintWriter out) {
        Map<Integer, MarketStatus> markets = operator.markets(instruments);
        var rows = new ArrayList<List<String>>();
        rows.add(List.of(
                "symbol state phase indicative last reference opening reopening closing dynamic static wide seconds"
                        .split(" ", -1)));
        for (Instrument each : instruments) {
            rows.add(row(
                    each,
                    operator.rules(operator.shardOf(each.id())).stateOf(each.id()),
                    Objects.requireNonNull(markets.get(each.id()))));
        }
        RulesCommand.print(out, rows);
    }

    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static List<String> row(Instrument instrument, TradingState state, MarketStatus market) {
        Notice.Indicative now = market.indicative();
        long volume = Long.compareUnsigned(now.demand(), now.supply()) < 0 ? now.demand() : now.supply();
        var row = new ArrayList<>(List.of(
                instrument.symbol(),
                market.isDelisted() ? "delisted" : state.word(),
                market.isDelisted() ? NONE : word(MarketPhase.of(market.phase(), market.kind())),
                now.price() == 0 ? NONE : auction(instrument, volume, now.price()),
                price(instrument, market.lastPrice()),
                price(instrument, market.staticReference())));
        for (CallKind kind : CallKind.values()) {
            boolean isMissed = kind == CallKind.CLOSING && market.hasMissedClose();
            row.add(
                    isMissed
                            ? "missed"
                            : market.officialPrices().stream()
                                    .filter(official -> official.kind() == kind)
                                    .map(official -> auction(instrument, official.volume(), official.price()) + "/"
                                            + LocalDate.ofInstant(
                                                    Instant.EPOCH.plus(official.timeMicros(), ChronoUnit.MICROS),
                                                    ZoneOffset.UTC))
                                    .findAny()
                                    .orElse(NONE));
        }
        market.basisPoints()
                .forEach(width -> row.add(
                        width == 0
                                ? NONE
                                : BigDecimal.valueOf(width, 2)
                                                .stripTrailingZeros()
                                                .toPlainString() + "%"));
        row.add(Long.toString(TimeUnit.MICROSECONDS.toSeconds(market.interruptionMicros())));
        return row;
    }

    private static String auction(Instrument instrument, long volume, long price) {
        return new BigDecimal(Long.toUnsignedString(volume))
                        .multiply(instrument.lot().size())
                        .toPlainString() + "@" + price(instrument, price);
    }

    private static String price(Instrument instrument, long price) {
        return price == 0 ? NONE : instrument.tick().format(price);
    }
}
