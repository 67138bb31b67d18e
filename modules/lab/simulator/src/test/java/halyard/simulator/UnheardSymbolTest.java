package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client in West has the orders a and b on I1. It gives the same IDs on a symbol that its gateway has yet to hear of. */
final class UnheardSymbolTest extends FixScenario {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRejectedReplaceLeadsToNoOrderOfAnotherInstrument(boolean overFix) {
        var trader = new Trader(overFix);
        trader.rejectOnANewSymbol("r", "a");

        assertThat(trader.cancelOnI1("r")).containsIgnoringCase("reserved");
        assertThat(openOrders()).contains("\"a\"", "\"b\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norDoesItRedirectAnIdThatFailedThere(boolean overFix) {
        var trader = new Trader(overFix);
        trader.replace("r", "a", "I1", "0.00001");
        trader.rejectOnANewSymbol("r", "b");

        trader.cancelOnI1("r");

        assertThat(openOrders()).contains("\"b\"").doesNotContain("\"a\"");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneWithAMistypedSymbolStillLeadsToItsOrder(boolean overFix) {
        var trader = new Trader(overFix);
        trader.replace("r", "a", "TYPO", "4");

        trader.cancelOnI1("r");

        assertThat(openOrders()).contains("\"b\"").doesNotContain("\"a\"");
    }

    private TextCaller logOnByWebSocket() {
        TextCaller socket = dialHttp();
        socket.becomeWebSocket();
        run(50);
        socket.sendMessage("'type': 'logon', 'session': 1, 'key': '" + SimulatedVenue.KEY + "'");
        run(1000);
        return socket;
    }

    private String openOrders() {
        TextCaller caller = dialHttp();
        caller.get("/v1/orders?account=1");
        run(500);
        return caller.heard.toString();
    }

    private TextCaller dialHttp() {
        serveFix(Site.WEST);
        var caller = new TextCaller(venue, Site.WEST, Service.HTTP);
        run(5);
        return caller;
    }

    private final class Trader {
        private final boolean isFix;
        private final TextCaller client;

        Trader(boolean overFix) {
            isFix = overFix;
            client = isFix ? logOnByFix(Site.WEST, 1) : logOnByWebSocket();
            for (String id : List.of("a", "b")) {
                send(
                        "D",
                        "11=" + id + "|54=1|38=1|40=2|44=5",
                        "new",
                        id,
                        "I1",
                        "'side': 'buy', 'price': 5, 'quantity': 1");
            }
        }

        void rejectOnANewSymbol(String id, String named) {
            var answers = new ArrayList<String>();
            var listing = new Setting.Listing(5, "NEW", "1", "1");
            Operator.changeRules(venue, venue.primaryOf(0).orElseThrow(), List.of(listing), answers::add);
            world.runUntil(() -> !answers.isEmpty(), 25 * SimulatedVenue.MS);

            assertThat(replace(id, named, "NEW", "4")).contains(isFix ? "OVERLOAD" : "\"unknown\"");
        }

        String replace(String id, String named, String symbol, String price) {
            String fix = "11=%s|41=%s|38=1|40=2|44=%s".formatted(id, named, price);
            String json = "'ref_id': '%s', 'price': '%s', 'quantity': 1".formatted(named, price);
            return send("G", fix, "replace", id, symbol, json);
        }

        String cancelOnI1(String named) {
            return send("F", "11=c|41=" + named, "cancel", "c", "I1", "'ref_id': '" + named + "'");
        }

        private String send(String msgType, String fix, String type, String id, String symbol, String json) {
            if (isFix) {
                return ask(client, msgType, fix + "|1=1|55=" + symbol);
            }
            client.heard.setLength(0);
            client.sendMessage(
                    "'type': '%s', 'account': 1, 'instrument': '%s', 'client_id': '%s', ".formatted(type, symbol, id)
                            + json);
            run(500);
            return client.heard.toString();
        }
    }
}
