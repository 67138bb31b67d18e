package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.orders.Control;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.Setting;
import halyard.orders.Sharding;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Text clients in West name what has just become final in North, or what nobody has defined. */
final class NewNamesTest extends PlainScenario {
    private static final Setting.Listing LISTING = new Setting.Listing(5, "NEW", "1", "1");
    private static final int ACCOUNT = 50;
    private static final String FIX_DENIAL = "(?s).*(there is no such instrument|not the firm's|\\|560=2\\|).*";
    private static final String JSON_DENIAL = "(?s).*\"invalid\".*(there is no instrument|not the firm's).*";

    private enum Way {
        GET,
        POST,
        SOCKET,
        VIEWER,
        FIX
    }

    /** Its text has SYMBOL, ACCOUNT or both. */
    private record Ask(Way way, String target, String text) {
        String denial() {
            return way == Way.FIX ? FIX_DENIAL : JSON_DENIAL;
        }

        String retry() {
            boolean isResubmission = Set.of("/v1/orders/cancel", "/v1/quotes", "new", "mass_quote")
                    .contains(target);
            return way == Way.FIX ? "=OVERLOAD|" : isResubmission ? "\"unknown\"" : "\"cause\":\"overload\"";
        }
    }

    @Override
    int shardCount() {
        return 2;
    }

    @BeforeEach
    void serveText() {
        venue.gateway(Site.WEST).serveText();
        run(1000);
    }

    static Stream<Ask> asks() {
        String names = "'account': ACCOUNT, 'instrument': 'SYMBOL', 'client_id': 'c'";
        String quotes =
                "'account': ACCOUNT, 'client_id': 'q', 'quotes': [{'instrument': 'SYMBOL', 'bid_price': 1, 'bid_quantity': 1}]";
        return Stream.of(
                new Ask(Way.GET, "/v1/orders/status", "account=ACCOUNT&instrument=SYMBOL&client_id=a"),
                new Ask(Way.GET, "/v1/orders", "account=ACCOUNT&instrument=SYMBOL"),
                new Ask(Way.GET, "/v1/fills", "account=ACCOUNT&instrument=SYMBOL"),
                new Ask(Way.GET, "/v1/risk", "account=ACCOUNT&instrument=SYMBOL"),
                new Ask(Way.GET, "/v1/depth", "instrument=SYMBOL"),
                new Ask(Way.GET, "/v1/instruments/status", "instrument=SYMBOL"),
                new Ask(Way.GET, "/v1/market", "instruments=SYMBOL&channels=trades"),
                new Ask(Way.POST, "/v1/orders/cancel", names + ", 'ref_id': 'a'"),
                new Ask(Way.POST, "/v1/orders/mass_cancel", names + ", 'scope': 'account'"),
                new Ask(Way.POST, "/v1/quotes", quotes),
                new Ask(Way.SOCKET, "new", names + ", 'side': 'buy', 'price': 1, 'quantity': 1"),
                new Ask(Way.SOCKET, "order_status", names),
                new Ask(Way.SOCKET, "mass_quote", quotes),
                new Ask(Way.SOCKET, "subscribe", "'instruments': ['I1', 'SYMBOL']"),
                new Ask(Way.VIEWER, "watch", watchOf("SYMBOL")),
                new Ask(Way.FIX, "D", "11=a|1=ACCOUNT|55=SYMBOL|54=1|38=1|40=2|44=5"),
                new Ask(Way.FIX, "F", "11=c|41=a|1=ACCOUNT|55=SYMBOL"),
                new Ask(Way.FIX, "H", "11=a|1=ACCOUNT|55=SYMBOL|54=1"),
                new Ask(Way.FIX, "q", "11=m|530=1|1=ACCOUNT|55=SYMBOL"),
                new Ask(Way.FIX, "i", "117=q|1=ACCOUNT|296=1|302=1|295=1|299=1|55=SYMBOL|132=1|134=1"),
                new Ask(Way.FIX, "x", "320=l|559=0|55=SYMBOL"),
                new Ask(Way.FIX, "e", "324=s|55=SYMBOL|263=0"));
    }

    static Stream<Ask> asksWithAnAccount() {
        return asks().filter(ask -> ask.text.contains("ACCOUNT"));
    }

    @ParameterizedTest
    @MethodSource("asks")
    void aSymbolThatWasJustListedIsWorthAnotherTryAndAMistypedOneIsNot(Ask ask) {
        TextCaller caller = connect(ask.way);

        list();
        assertThat(answerTo(caller, ask, "NEW", 1)).contains(ask.retry()).doesNotMatch(ask.denial());

        assertThat(answerTo(connect(ask.way), ask, "NWE", 1)).matches(ask.denial());
    }

    @ParameterizedTest
    @MethodSource("asksWithAnAccount")
    void anAccountThatWasJustGrantedIsNotDeniedAndAMistypedOneIs(Ask ask) {
        TextCaller caller = connect(ask.way);
        assertThat(answerTo(caller, ask, "I1", ACCOUNT)).matches(ask.denial());

        grant();

        // The change ends the firm's sessions, and with them what they wait for.
        assertThat(answerTo(caller, ask, "I1", ACCOUNT))
                .containsAnyOf(ask.retry(), "\"unreachable\"", "\"unknown\"", "the role or accounts have changed")
                .doesNotMatch(ask.denial());
    }

    @ParameterizedTest
    @MethodSource("asks")
    void aGatewayThatHasJustBeenCutOffDeniesNothingAndAnswersInTime(Ask ask) {
        TextCaller caller = connect(ask.way);

        network.isolate(WEST);
        list();
        answerTo(caller, ask, "NEW", 1);
        run(1500);

        assertThat(caller.heard.toString())
                .containsAnyOf("\"reject\"", "=UNREACHABLE|", "=NO_PRIMARY|")
                .doesNotMatch(ask.denial());
    }

    @Test
    void aListOfAllInstrumentsHasOneThatWasJustListed() {
        TextCaller web = connect(Way.GET);
        TextCaller fix = connect(Way.FIX);

        list();
        web.get("/v1/instruments");
        fix.sendFix(1, "x", "320=l|559=4");
        run(300);

        assertThat(web.heard).contains("\"missing_shards\":[]", "\"NEW\"");
        assertThat(fix.heard).contains("|55=NEW|");
    }

    @Test
    void aFixSubscriptionThatWaitsForItsListDoesNotOutliveItsEnd() {
        TextCaller fix = connect(Way.FIX);
        fix.sendFix(1, "x", "320=l|559=4|263=1");
        fix.sendFix(1, "x", "320=l|559=4|263=2");
        run(300);

        list();
        run(300);

        assertThat(fix.heard).contains("|55=I4|").doesNotContain("|55=NEW|");
    }

    @Test
    void aViewersAnswersKeepTheirOrder() {
        TextCaller viewer = connect(Way.VIEWER);

        viewer.sendMessage("'type': 'watch', " + watchOf("NWE"));
        viewer.sendMessage("'type': 'watch', " + watchOf("I1"));
        run(300);

        assertThat(viewer.heard).containsSubsequence("\"invalid\"", "\"watching\"");
    }

    private static String watchOf(String symbol) {
        return "'key': '" + SimulatedVenue.KEY + "', 'channels': ['trades'], 'instruments': ['" + symbol + "']";
    }

    private TextCaller connect(Way way) {
        var caller = new TextCaller(venue, Site.WEST, way == Way.FIX ? Service.FIX : Service.HTTP);
        run(5);
        if (way == Way.FIX) {
            caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY);
        } else if (way == Way.VIEWER) {
            caller.becomeWebSocket("/v1/market");
        } else if (way == Way.SOCKET) {
            caller.becomeWebSocket();
            run(50);
            caller.sendMessage("'type': 'logon', 'session': 2, 'key': '" + SimulatedVenue.KEY + "'");
        }
        run(1000);
        return caller;
    }

    private String answerTo(TextCaller caller, Ask ask, String symbol, int account) {
        String text = ask.text.replace("SYMBOL", symbol).replace("ACCOUNT", Integer.toString(account));
        caller.heard.setLength(0);
        switch (ask.way) {
            case GET -> caller.get(ask.target + "?" + text);
            case POST -> caller.postTo(ask.target, text);
            case FIX -> caller.sendFix(1, ask.target, text);
            default -> caller.sendMessage("'type': '" + ask.target + "', " + text);
        }
        run(300);
        return caller.heard.toString();
    }

    private void list() {
        makeFinal(Sharding.shardOf(LISTING.instrument(), shardCount()), LISTING);
    }

    private void grant() {
        var directory = new Directory();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.CONTROL && event.control instanceof DirectoryChange change) {
                directory.append(change.edit());
            }
        });
        directory.append(new DirectoryChange.Grant(new Setting.Accounts(1, "firm", ACCOUNT, ACCOUNT)));
        makeFinal(0, directory.changesAfter(directory.number() - 1).get(0));
    }

    /** Returns before West can have heard of it. */
    private void makeFinal(int shard, Control control) {
        var answers = new ArrayList<String>();
        Operator.changeRules(venue, venue.primaryOf(shard).orElseThrow(), List.of(control), answers::add);
        world.runUntil(() -> !answers.isEmpty(), 25 * SimulatedVenue.MS);
        assertThat(answers).containsExactly("");
    }
}
