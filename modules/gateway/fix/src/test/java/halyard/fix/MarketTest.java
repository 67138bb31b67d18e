package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.MarketDesk;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.TradingState;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ConfigError;
import quickfix.InvalidMessage;

/** Order terms, quotes, busts and risk controls. */
class MarketTest extends SharedVenue {
    @Test
    void aStockEngineWithItsOwnDictionaryUsesEveryKindOfOrder(@TempDir Path store) throws ConfigError, InvalidMessage {
        String symbol = venue().newSymbol();
        try (var stock =
                new StockInitiator(store, Collections.nCopies(3, venue().address(NORTH)), StockInitiator.defaults())) {
            stock.send(stop("stop", 1, symbol, "1", "6"));
            stock.await("11=stop|150=0|39=0|40=3|99=6.00|636=N");
            stock.send(order("stop-limit", 1, symbol, "buy", "1", "5").replace("40=2", "40=4|99=6"));
            stock.send(order("iceberg", 2, symbol, "sell", "10", "6") + "|111=2");
            stock.await("11=iceberg|151=10.0|111=2.0");
            stock.send(order("hit", 3, symbol, "buy", "1", "6"));
            stock.await("11=stop|150=D|378=8|636=Y|40=1");
            Received fill = stock.await("11=stop|150=F|39=2");
            stock.await("11=stop-limit|150=D|39=0|40=2|151=1.0");

            desk().bust(idOf(symbol), Long.parseLong(fill.get(20002)), 0);
            stock.await("11=stop|150=H|14=0.0|19=" + fill.get(17));
            stock.await("11=iceberg|150=D|38=9.0|14=1.0|151=8.0");

            stock.send(order("own", 2, symbol, "buy", "1", "6") + "|20050=4");
            stock.await("11=iceberg|150=D|378=5|151=7.0");
            stock.await("11=own|150=4|20007=CANCELLED_SELF_TRADE");

            String soon = LocalDateTime.now(ZoneOffset.UTC)
                    .plusSeconds(3)
                    .format(DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS"));
            stock.send(order("gtd", 1, symbol, "buy", "1", "1") + "|59=6|126=" + soon);
            stock.sendWithGroups(massQuote("q", 4, List.of(symbol)));
            stock.await("35=b|117=q|297=0|20051=RESTED|20052=RESTED");
            stock.sendWithGroups("35=Z|117=z|298=1|1=4|295=1|55=" + symbol);
            stock.await("35=b|117=z|297=1|20051=CANCELLED");

            venue().operator()
                    .journal(List.of(new MarketControl.StartCall(
                            idOf(symbol), CallKind.OPENING, 600_000_000, TradingState.OPEN, false)));
            stock.send("35=e|324=s|263=0|55=" + symbol);
            stock.await("35=f|326=21|625=OPENING");
            stock.send(order("auction", 1, symbol, "buy", "1", "1") + "|59=2");
            stock.await("11=auction|150=0");
            stock.send(order("at-the-close", 1, symbol, "buy", "1", "1") + "|59=7");
            stock.await("11=at-the-close|150=8");
            venue().operator().journal(List.of(new MarketControl.Uncross(idOf(symbol))));
            stock.await("11=auction|150=4|20016=END_OF_AUCTION");
            stock.await("11=gtd|150=C|39=C|126=" + soon);
            stock.send("35=H|11=gtd|1=1|54=1|55=" + symbol);
            stock.await("11=gtd|150=I|39=C");
            assertThat(stock.complaints).isEmpty();
        }
    }

    @Test
    void aReplayAtAnotherGatewayTellsTheSameOfTriggersCutsAndBusts() {
        String symbol = venue().newSymbol();
        int session = venue().newSession();
        var told = new ArrayList<Received>();
        try (var client = RawClient.loggedOn(venue().address(NORTH), TestVenue.ACME_KEY, session);
                var rival = venue().rival(NORTH)) {
            told.add(
                    client.ask(stop("stop", 1, symbol, "3", "5.5") + "|20050=4").has("150=0|636=N"));
            told.add(client.ask("35=G|11=moved|41=stop|38=5|40=3|99=6|1=1|55=" + symbol)
                    .has("150=5|39=0|99=6.00|151=5.0"));
            client.ask("35=H|11=stop|1=1|54=1|55=" + symbol).has("150=I|39=0|40=3|99=6.00|636=N");
            rival.ask(order("s", 101, symbol, "sell", "2", "6"));
            told.add(client.ask(order("own", 1, symbol, "sell", "1", "6")));
            rival.ask(order("far", 101, symbol, "sell", "9", "7"));
            rival.ask(order("b", 102, symbol, "buy", "1", "6"));
            told.add(client.next().has("11=moved|150=D|636=Y|38=5.0"));
            told.add(client.next().has("11=moved|150=F|38=5.0|151=4.0"));
            told.add(client.next().has("11=own|150=4|20016=SELF_TRADE|38=1.0"));
            told.add(client.next().has("11=moved|150=D|378=5|38=4.0|151=3.0"));
            Received fill = client.next().has("11=moved|150=F|39=2|14=4.0|6=6.75");
            told.add(fill);
            desk().bust(idOf(symbol), Long.parseLong(fill.get(20002)), 1);
            told.add(client.next().has("11=moved|150=H|32=3.0|14=1.0|6=6.00|19=" + fill.get(17)));
            told.add(client.next().has("11=moved|150=D|38=1.0|39=2"));
            client.expectNothingMore();
        }
        try (var again = new RawClient(venue().address(SOUTH), session)) {
            again.logOn(TestVenue.ACME_KEY, "141=Y|20030=Y|20037=Y");
            for (Received first : told) {
                Received second = again.next();
                IntStream.of(17, 11, 150, 39, 38, 40, 99, 14, 151, 6, 19)
                        .forEach(tag -> second.has(tag + "=" + first.get(tag)));
            }
        }
    }

    @Test
    void badTermsLeaveTheIdFreeAndAReplaceCantChangeThem() {
        String symbol = venue().newSymbol();
        String order = order("a", 1, symbol, "buy", "100", "5");
        try (var client = venue().trader(NORTH)) {
            client.ask(order + "|99=6").has("150=8").says("StopPx needs OrdType");
            client.ask(order + "|59=6").has("150=8").says("ExpireTime or ExpireDate");
            client.ask(order + "|59=6|432=29990101").has("150=8").says("360 days");
            client.ask(order + "|59=6|126=soon").has("35=3|371=126");
            client.ask(order + "|111=0.5").has("150=8").says("100 times");
            client.ask(order + "|111=1").has("150=0|97=");
            String replace = "35=G|11=b|41=a|38=50|44=5|40=2|1=1|55=" + symbol;
            client.ask(replace + "|111=2").has("35=9").says("can change only");
            client.ask(replace + "|111=1").has("150=5|111=1.0");
            client.ask(order("old", 1, symbol, "buy", "1", "5") + "|59=6|432=20200101")
                    .has("150=8|20007=REFUSED_EXPIRED");
        }
    }

    @Test
    void aQuoteTradesTripsItsProtectionAndIsRefusedUntilAReset() {
        String symbol = venue().newSymbol();
        try (var maker = venue().trader(NORTH);
                var rival = venue().rival(NORTH)) {
            maker.ask("35=U1|11=p|20060=5|1=5|20063=1|20065=5000|20066=0|55=" + symbol)
                    .has("35=U2|11=p|97=");
            maker.ask(massQuote("q", 5, List.of(symbol))).has("35=b|297=0|20002=1|97=");
            maker.ask(massQuote("q", 5, List.of(symbol))).has("35=b|297=0|20002=1|97=Y");
            maker.ask(order("q", 5, symbol, "buy", "1", "1")).has("35=j").says("a quote has had this ID");
            rival.ask(order("hit", 101, symbol, "buy", "2", "9"));
            maker.next().has("150=F|11=q|54=2|38=5.0|151=3.0");
            maker.next().has("150=4|11=q|54=1|20016=PROTECTION");
            maker.next().has("35=b|117=q|297=6");
            maker.next().has("150=4|54=2|14=2.0|20016=PROTECTION");
            maker.next().has("297=6");
            desk().bust(idOf(symbol), 3, 0);
            maker.next().has("150=H|11=q|54=2|39=4|14=0.0");
            maker.next().has("150=D|38=3.0");
            maker.ask(massQuote("q2", 5, List.of(symbol))).has("297=5|20051=REFUSED_FROZEN");
            maker.ask("35=U3|11=r|1=5|55=" + symbol).has("35=U4|20073=Y|20063=1.0|20064=");
            maker.ask("35=U1|11=u|20060=6|1=5|55=" + symbol).has("35=U2");
            maker.send(massQuote("q3", 5, List.of(symbol)));
            maker.ask("35=Z|117=all|298=4|1=5").has("117=q3|297=0");
            assertThat(IntStream.range(0, 3)
                            .mapToObj(i -> maker.next())
                            .map(message -> message.get(297) + message.get(150)))
                    .containsExactlyInAnyOrder("4", "4", "4");
            // This one's report is behind all of theirs, so a 297=6 would come first.
            maker.ask(order("after", 5, symbol, "buy", "1", "1")).has("35=8|11=after|150=0");
            maker.expectNothingMore();
        }
    }

    @Test
    void theLargestMassQuoteIsAnsweredAndItsAckCanBeResent() {
        var symbols = new ArrayList<>(List.of(venue().newSymbol()));
        IntStream.range(1, 100).forEach(i -> symbols.add("NOT-A-SYMBOL-" + i));
        try (var maker = venue().trader(NORTH)) {
            Received ack = maker.ask(massQuote("q", 6, symbols)).has("297=0|295=100");
            assertThat(ack.fields()).filteredOn("368=1"::equals).hasSize(99);
            maker.ask("35=2|7=" + ack.get(34) + "|16=" + ack.get(34)).has("35=b|43=Y|295=100");
            symbols.add("ONE-MORE");
            maker.ask(massQuote("q", 6, symbols)).has("35=j|379=q").says("1 to 100");
            maker.ask(massQuote("q", 6, List.of("A")).replace("295=1", "295=2")).has("35=3|371=295");
            maker.ask(massQuote("q", 101, List.of("A"))).has("35=j").says("not the firm's");
        }
    }

    @Test
    void aRiskLimitRefusesOrdersReplacesAndQuotes() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask("35=U1|11=l|20060=1|1=7|20061=2|55=" + symbol).has("35=U2");
            client.ask("35=U1|11=l|20060=3|1=101").has("35=j|372=U1").says("not the firm's");
            client.ask(order("a", 7, symbol, "buy", "2", "5")).has("150=0");
            client.ask(order("b", 7, symbol, "buy", "1", "5")).has("150=8|103=3|20007=REFUSED_RISK");
            client.ask("35=G|11=c|41=a|38=3|44=5|40=2|1=7|55=" + symbol).has("35=9|102=2");
            client.ask(massQuote("q", 7, List.of(symbol))).has("297=5|368=3");
            client.ask("35=U3|11=r|1=7|55=" + symbol).has("20067=2.0|20061=2.0|20062=");
            assertThat(desk().cancel(idOf(symbol), 7, ClientId.of("a"))).isTrue();
            client.next().has("11=a|150=4|20016=OPERATOR");
            assertThat(desk().cancel(idOf(symbol), 7, ClientId.of("a"))).isFalse();
        }
    }

    @Test
    void aBustHasTheQuantitiesThatAnotherSessionsReplaceLeft() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(NORTH)) {
            owner.ask(order("a", 8, symbol, "buy", "9", "5"));
            other.ask(order("s", 9, symbol, "sell", "1", "5"));
            other.next();
            owner.next().has("150=F|151=8.0");
            other.ask("35=G|11=b|41=a|38=4|44=5|40=2|1=8|55=" + symbol).has("150=5");
            desk().bust(idOf(symbol), 2, 0);
            owner.next().has("150=H|11=b|38=3.0|14=0.0|151=3.0");
        }
    }

    @Test
    void aBustHasTheQuantityOfAnOrderThatDecrementsEnded() {
        String symbol = venue().newSymbol();
        try (var taker = venue().trader(NORTH);
                var other = venue().trader(NORTH)) {
            other.ask(order("own", 8, symbol, "sell", "2", "5"));
            other.ask(order("s", 9, symbol, "sell", "1", "5"));
            other.ask(order("own-too", 8, symbol, "sell", "9", "5"));
            taker.ask(order("a", 8, symbol, "buy", "7", "5") + "|20050=4").has("150=0");
            taker.next().has("150=D|38=5.0");
            taker.next().has("150=F");
            taker.next().has("150=4|38=5.0");
            desk().bust(idOf(symbol), 4, 0);
            taker.next().has("150=H|39=4|38=4.0|44=5.00");
        }
    }

    @Test
    void itHasThatQuantityEvenIfTheFillsSpanBlocksOfTheHistory() {
        int fills = 400;
        String symbol = venue().newSymbol();
        try (var taker = venue().trader(NORTH);
                var other = venue().trader(NORTH)) {
            other.ask(order("own", 8, symbol, "sell", "2", "5"));
            for (int i = 0; i < fills; i++) {
                other.ask(order("a-name-that-takes-much-room-" + i, 9, symbol, "sell", "1", "5"));
            }
            other.ask(order("own-too", 8, symbol, "sell", "9", "5"));
            taker.ask(order("a", 8, symbol, "buy", "405", "5") + "|20050=4").has("150=0");
            for (int i = 0; i <= fills; i++) {
                taker.next();
            }
            taker.next().has("150=4|38=403.0");
            desk().bust(idOf(symbol), fills + 3, 0);
            taker.next().has("150=H|39=4|38=402.0|44=5.00");
        }
    }

    private MarketDesk desk() {
        return new MarketDesk(venue().operator());
    }

    private int idOf(String symbol) {
        return venue().operator().instrument(symbol).id();
    }

    private static String stop(String id, int account, String symbol, String quantity, String stopPrice) {
        return "35=D|11=%s|1=%d|55=%s|54=1|38=%s|40=3|99=%s".formatted(id, account, symbol, quantity, stopPrice);
    }

    private static String massQuote(String id, int account, List<String> symbols) {
        return "35=i|117=%s|1=%d|296=1|302=set|304=%d|295=%3$d".formatted(id, account, symbols.size())
                + symbols.stream()
                        .map(symbol -> "|299=e-" + symbol + "|55=" + symbol + "|132=2|133=9|134=5|135=5")
                        .collect(Collectors.joining());
    }
}
