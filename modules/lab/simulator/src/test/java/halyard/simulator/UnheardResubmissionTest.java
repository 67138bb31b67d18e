package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** West has yet to hear of a name, so it looks no ID up. To a resubmission, OVERLOAD would say that the ID has no outcome. */
final class UnheardResubmissionTest extends FixScenario {
    private static final int NEW_INSTRUMENT = 5;
    private static final String ORDER = "'instrument': 'NEW', 'side': 'buy', 'price': 5, 'quantity': 1";
    private static final String QUOTES = "'quotes': [{'instrument': 'NEW', 'bid_price': 2, 'bid_quantity': 5}]";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overTheBinaryProtocol(boolean isResubmission) {
        PlainClient client = logOn(Site.WEST);
        client.instrument = NEW_INSTRUMENT;
        client.resubmits = isResubmission;
        list();

        client.buy("a");

        assertThat(client.awaitAnswer("a")).endsWith(isResubmission ? "UNKNOWN" : "OVERLOAD");
    }

    @ParameterizedTest
    @CsvSource({"D, N", "D, Y", "i, N", "i, Y"})
    void overFix(String type, String possResend) {
        TextCaller client = logOnByFix(Site.WEST, 1);
        String fields = type.equals("D")
                ? "11=a|1=1|55=NEW|54=1|38=1|40=2|44=5"
                : "117=a|1=1|296=1|302=set|304=1|295=1|299=e|55=NEW|132=2|134=5";
        list();

        String answer = ask(client, type, "97=" + possResend + "|" + fields);

        assertThat(answer).contains(possResend.equals("Y") ? "IN_DOUBT" : "OVERLOAD");
    }

    @ParameterizedTest
    @CsvSource({
        "false, new, false",
        "false, new, true",
        "false, mass_quote, false",
        "false, mass_quote, true",
        "true, new, false",
        "true, new, true",
        "true, mass_quote, false",
        "true, mass_quote, true"
    })
    void overHttp(boolean isSocket, String type, boolean isResubmission) {
        serveFix(Site.WEST);
        var client = new TextCaller(venue, Site.WEST, Service.HTTP);
        run(5);
        if (isSocket) {
            client.becomeWebSocket();
            run(50);
            client.sendMessage("'type': 'logon', 'session': 1, 'key': '" + SimulatedVenue.KEY + "'");
            run(1000);
        }
        String fields = "'account': 1, 'client_id': 'a', 'resubmission': %s, %s"
                .formatted(isResubmission, type.equals("new") ? ORDER : QUOTES);
        list();

        if (isSocket) {
            client.sendMessage("'type': '" + type + "', " + fields);
        } else {
            client.postTo(type.equals("new") ? "/v1/orders" : "/v1/quotes", fields);
        }
        run(1500);

        assertThat(client.heard).contains(isResubmission ? "\"unknown\"" : "\"overload\"");
    }

    private void list() {
        var answers = new ArrayList<String>();
        var listing = new Setting.Listing(NEW_INSTRUMENT, "NEW", "1", "1");
        Operator.changeRules(venue, venue.primaryOf(0).orElseThrow(), List.of(listing), answers::add);
        world.runUntil(() -> !answers.isEmpty(), 25 * SimulatedVenue.MS);
    }
}
