package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import halyard.orders.TradingState;
import halyard.venue.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a firm learns of the operator's commands. */
class TradingDayTest extends SharedVenue {
    @Test
    void aSubscriberGetsEveryInstrumentAndThenNewListings() {
        try (var client = venue().trader(WEST)) {
            client.send("35=x|320=all|559=4|263=1");
            for (int id = 1; id <= 60; id++) {
                client.next()
                        .has("35=y|320=all|560=0|393=60|561=0.5|20040=0.05")
                        .has("55=S%d|48=%d|893=%s".formatted(id, id, id == 60 ? "Y" : "N"));
            }

            venue().operator().list("FRESH", Step.parse("0.001"), Step.parse("10"));

            client.next().has("35=y|320=all|393=1|893=Y|55=FRESH|561=10|20040=0.001");
            client.ask("35=x|320=stop|559=4|263=2").has("35=y|560=0|393=0");
            venue().operator().list("LATER", Step.parse("1"), Step.parse("1"));
            RawClient.pause(500);
            client.ask("35=x|320=one|559=0|55=LATER").has("320=one|55=LATER|893=Y");
            client.ask("35=x|320=none|559=0|55=NOSUCH").has("560=2|146=");
            client.ask("35=x|320=kind|559=2").has("560=1");
        }
    }

    @Test
    void aSubscriberHearsOfBandsHaltsAndReopenings() {
        String symbol = venue().newSymbol();
        int id = venue().operator().instrument(symbol).id();
        try (var client = venue().trader(WEST)) {
            client.ask("35=e|324=s|263=1|55=" + symbol).has("35=f|324=s|326=17|325=|332=|333=|20042=");

            change(new Setting.Limits(id, 20, 100, 200));
            client.next().has("35=f|324=s|325=Y|326=17|333=5.00|332=10.00|20042=10.0");
            change(new Setting.Trading(id, TradingState.HALTED));
            client.next().has("326=2|20041=HALTED|333=5.00");
            change(new Setting.Trading(id, TradingState.CANCEL_ONLY));
            client.next().has("326=18|20041=CANCEL_ONLY");

            client.ask("35=e|324=s|263=2|55=" + symbol).has("326=18|325=");
            change(new Setting.Trading(id, TradingState.OPEN));
            client.ask("35=e|324=once|263=0|55=" + symbol).has("324=once|326=17");
            client.ask("35=e|324=none|263=1|55=NOSUCH").has("326=20");
        }
    }

    @Test
    void aSubscriptionThatIsRenewedAtOnceIsAnsweredTwice() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.sendBytes(
                    client.frame("35=e|324=a|263=1|55=" + symbol) + client.frame("35=e|324=b|263=1|55=" + symbol));

            assertThat(List.of(client.next().get(324), client.next().get(324))).containsExactlyInAnyOrder("a", "b");
            client.expectNothingMore();
        }
    }

    @Test
    void theEndOfTheDayCancelsOnlyOrdersThatSaidDay() {
        String symbol = venue().newSymbol();
        String replace = "35=G|11=moved|41=day|38=2|44=5|40=2|1=1|55=" + symbol;
        try (var client = venue().trader(NORTH)) {
            client.ask(order("day", 1, symbol, "buy", "1", "5") + "|59=0").has("150=0");
            client.ask(order("post", 1, symbol, "buy", "1", "5") + "|59=0|18=6").has("150=0");
            client.ask(order("unsaid", 1, symbol, "buy", "1", "5")).has("150=0");
            client.ask(replace + "|59=1").has("35=9|39=0").says("only Price and OrderQty");
            client.ask(replace + "|59=0").has("150=5");

            venue().endDay();

            assertThat(List.of(client.next(), client.next()))
                    .map(report -> report.has("150=4|20016=END_OF_DAY").get(11))
                    .containsExactlyInAnyOrder("moved", "post");
            client.ask("35=H|11=unsaid|54=1|1=1|55=" + symbol).has("150=I|39=0");
        }
    }

    private void change(Setting setting) {
        venue().operator().change(List.of(setting));
    }
}
