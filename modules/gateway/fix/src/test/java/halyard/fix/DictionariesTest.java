package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.MarketDesk;
import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.TradingState;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.junit.jupiter.api.Test;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.InvalidMessage;
import quickfix.Message;

/** {@link RawClient} fails at any message that the published dictionary or the stock one would refuse. */
class DictionariesTest extends SharedVenue {
    private static final String PARTY = "|448=desk|447=D|452=11";

    @Test
    void aStockEngineGetsEveryKindOfOrdersFillsAndABustAsATradeCancel() {
        String symbol = venue().newSymbol();
        try (var copy = loggedOnTo("HALYARD-COPY");
                var trader = venue().trader(NORTH);
                var rival = venue().rival(NORTH)) {
            String tomorrow = LocalDate.now(ZoneOffset.UTC).plusDays(1).format(DateTimeFormatter.BASIC_ISO_DATE);
            rival.ask(order("s", 200, symbol, "sell", "9", "5"));
            trader.ask("35=D|11=stop|1=1|54=1|38=1|40=3|99=6|55=" + symbol);
            copy.next().has("150=0|11=stop|40=3");
            for (String terms : List.of("111=1", "20050=2", "59=6|432=" + tomorrow)) {
                trader.send(order("o" + terms.length(), 1, symbol, "buy", "3", "5") + "|" + terms);
                copy.next().has("150=0");
                copy.next().has("150=F|32=3.0");
            }
            rival.send(order("higher", 200, symbol, "sell", "2", "6"));
            rival.send(order("trigger", 199, symbol, "buy", "1", "6"));
            copy.next().has("150=D|11=stop|39=0|40=1");
            Received fill = copy.next().has("150=F|11=stop");

            new MarketDesk(venue().operator()).bust(idOf(symbol), Long.parseLong(fill.get(20002)), 0);
            copy.next().has("150=H|11=stop|14=0.0|32=1.0|19=" + fill.get(17));
        }
    }

    @Test
    void expiriesRiskRefusalsAndPulledQuotesHaveTheirOwnCodes() {
        String symbol = venue().newSymbol();
        try (var client = loggedOnTo("HALYARD");
                var rival = venue().rival(NORTH)) {
            String soon = LocalDateTime.now(ZoneOffset.UTC)
                    .plusSeconds(3)
                    .format(DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS"));
            client.ask(order("gtd", 7, symbol, "buy", "1", "1") + "|59=6|126=" + soon)
                    .has("150=0");
            client.next().has("11=gtd|150=C|39=C");

            client.ask("35=U1|11=l|20060=1|1=7|20061=2|55=" + symbol).has("35=U2");
            client.ask(order("a", 7, symbol, "buy", "2", "1")).has("150=0");
            client.ask("35=G|11=c|41=a|38=3|44=1|40=2|1=7|55=" + symbol).has("35=9|102=2");

            client.ask("35=U1|11=p|20060=5|1=5|20063=1|20065=5000|20066=0|55=" + symbol)
                    .has("35=U2");
            client.ask(quote("q", symbol, "")).has("35=b|297=0");
            rival.ask(order("hit", 101, symbol, "buy", "2", "9"));
            client.next().has("150=F|11=q");
            client.next().has("150=4|54=1");
            client.next().has("35=b|297=6");
            client.next().has("150=4|54=2");
            client.next().has("35=b|297=6");
            client.expectNothingMore();
        }
    }

    @Test
    void aSessionGetsTheStatusOfAnInstrumentInACall() {
        String symbol = venue().newSymbol();
        try (var client = loggedOnTo("HALYARD")) {
            client.ask("35=e|324=follow|263=1|55=" + symbol).has("326=17");
            venue().operator()
                    .journal(List.of(new MarketControl.StartCall(
                            idOf(symbol), CallKind.OPENING, 600_000_000, TradingState.OPEN, false)));

            client.next().has("35=f|324=follow|326=21");
            client.ask("35=e|324=once|263=0|55=" + symbol).has("324=once|326=21");
        }
    }

    @Test
    void anEngineWithThePublishedDictionaryResendsIgnoredGroupsWhole() throws ConfigError, InvalidMessage {
        String symbol = venue().newSymbol();
        String published = RawClient.PUBLISHED.resolve("halyard-fix44.xml").toString();
        String parties = "|453=2" + PARTY + "|802=1|523=x|803=1" + PARTY;
        String otherIds = "|454=2|455=a|456=1|455=b|456=2";
        for (String request : List.of(
                order("o", 1, symbol, "buy", "1", "5") + parties + otherIds,
                "35=F|11=c|41=o|1=1|55=" + symbol + parties + otherIds,
                "35=G|11=r|41=o|1=1|38=1|40=2|44=5|55=" + symbol + parties + otherIds,
                "35=H|11=o|1=1|54=1|55=" + symbol + parties + otherIds,
                "35=q|11=m|530=7" + parties,
                quote("q", symbol, "|48=x|22=8") + parties,
                "35=Z|117=z|298=1|1=5|295=2|55=" + symbol + "|48=x|55=S1|48=y" + parties)) {
            try (var client = venue().trader(NORTH)) {
                String resent = asResentWith(published, client.frame(request));
                assertThat(Received.of(resent).fields()).containsAll(List.of(request.split("\\|", -1)));
                client.sendBytes(resent);
                assertThat(client.next().has("20053=").get(35)).as(request).isNotEqualTo("3");
            }
        }
    }

    @Test
    void aDictionaryWithoutAnIgnoredGroupMayScatterItInAResend() {
        String request = order("o", 1, venue().newSymbol(), "buy", "1", "5");
        try (var client = venue().trader(NORTH)) {
            Received ack = client.ask(request + "|453=1" + PARTY).has("150=0");

            client.send(request.replace("35=D", "35=D|43=Y") + "|447=D|448=desk|452=11|453=1");

            client.next().has("35=8|17=" + ack.get(17));
        }
    }

    @Test
    void aLogonMayStillAskForExactCodes() {
        try (var client = new RawClient(venue().address(NORTH), venue().newSession())) {
            client.logOn(ACME_KEY, "141=Y|20037=Y").has("35=A");
        }
    }

    /** QuickFIX/J parses what it has stored, and writes it anew. */
    private static String asResentWith(String dictionary, String stored) throws ConfigError, InvalidMessage {
        var message = new Message(stored, new DataDictionary(dictionary), false);
        message.getHeader().setBoolean(43, true);
        message.getHeader().setString(122, RawClient.TIME);
        return message.toString();
    }

    private static String quote(String id, String symbol, String description) {
        return "35=i|117=%s|1=5|296=1|302=set|295=1|299=e|55=%s%s|132=2|133=9|134=5|135=5"
                .formatted(id, symbol, description);
    }

    private RawClient loggedOnTo(String target) {
        var client = new RawClient(venue().address(NORTH), venue().newSession());
        client.target = target;
        client.logOn(ACME_KEY, "141=Y").has("35=A");
        return client;
    }

    private int idOf(String symbol) {
        return venue().operator().instrument(symbol).id();
    }
}
