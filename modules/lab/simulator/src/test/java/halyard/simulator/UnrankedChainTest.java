package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session trades on shard 1, and logs on again while shard 0 is away. So its replaces are rejected. */
final class UnrankedChainTest extends FixScenario {
    private static final String ON_SHARD_1 = TERMS.replace("I1", "I2");
    private static final String SCOPE = "'account': 1, 'instrument': 'I2', ";
    private static final String JSON_TERMS = SCOPE + "'price': '5', 'quantity': '1', ";

    @ParameterizedTest
    @ValueSource(strings = {"x", "r0"})
    void aFixCancelBehindThemReachesItsOrder(String root) {
        TextCaller first = logOnByFix(Site.NORTH, 1);
        ask(first, "D", "11=x" + ON_SHARD_1);
        assertThat(ask(first, "G", "11=r0|41=x" + ON_SHARD_1)).contains("|150=5|");
        run(1500);
        first.sendFix(1, "0", "112=" + first.heard.toString().replaceAll(".*\\|112=([^|]*).*", "$1"));
        run(1500);
        ask(first, "5", "58=bye");
        haltShard0();
        TextCaller client = logOnByFix(Site.SOUTH, 1);
        run(1500);
        assertThat(client.heard).doesNotContain("|35=8|");
        assertThat(ask(client, "G", "11=r1|41=" + root + ON_SHARD_1)).contains("|35=j|", "|20020=");
        assertThat(ask(client, "G", "11=r2|41=r1" + ON_SHARD_1)).contains("|35=j|", "|20020=");

        assertThat(ask(client, "H", "11=r2|1=1|55=I2|54=1")).contains("|150=I|", "|39=0|", "|20010=x|");
        assertThat(ask(client, "F", "11=c|41=r2|1=1|55=I2")).contains("|11=c|150=4|", "|20010=x|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", 'wants_generation': true"})
    void soDoesAWebSocketCancel(String option) {
        placeX(logOnByWebSocket(Site.NORTH, ""));
        haltShard0();
        TextCaller client = logOnByWebSocket(Site.SOUTH, option);

        replaceXInVain(client);

        assertThat(cancelR1(client)).contains("\"cancelled\"");
    }

    /** The gateway can't tell that from a chain which was held up until its client had moved on and used the ID again. */
    @Test
    void butNotAnOrderThatCameAfterTheLogonsAnswer() {
        TextCaller ranked = logOnByWebSocket(Site.NORTH, "");
        haltShard0();
        TextCaller client = logOnByWebSocket(Site.SOUTH, "");
        placeX(ranked);

        replaceXInVain(client);

        assertThat(cancelR1(client)).contains("no order was touched");
        assertThat(say(client, "cancel", SCOPE + "'client_id': 'c', 'ref_id': 'r1', 'first_id': 'x'"))
                .contains("\"cancelled\"");
    }

    @Test
    void norOneThatCameAfterAChainWhichCameWithTheLogon() {
        TextCaller ranked = logOnByWebSocket(Site.NORTH, "");
        haltShard0();
        TextCaller client = openWebSocket(Site.SOUTH);
        client.sendMessage(logon(", 'wants_generation': true"));
        client.sendMessage("'type': 'replace', " + JSON_TERMS + "'client_id': 'r1', 'ref_id': 'x'");
        placeX(ranked);

        assertThat(client.heard).contains("logon_accepted", "\"reject\"");
        assertThat(cancelR1(client)).contains("no order was touched");
    }

    private void haltShard0() {
        venue.replicasOf(0).forEach(SimulatedReplica::kill);
        run(1500);
    }

    private void placeX(TextCaller client) {
        assertThat(say(client, "new", JSON_TERMS + "'side': 'buy', 'client_id': 'x'"))
                .contains("\"rested\"");
    }

    private void replaceXInVain(TextCaller client) {
        assertThat(say(client, "replace", JSON_TERMS + "'client_id': 'r1', 'ref_id': 'x'"))
                .contains("\"reject\"");
    }

    private String cancelR1(TextCaller client) {
        return say(client, "cancel", SCOPE + "'client_id': 'c', 'ref_id': 'r1'");
    }

    private String say(TextCaller client, String type, String fields) {
        client.heard.setLength(0);
        client.sendMessage("'type': '" + type + "', " + fields);
        run(500);
        return client.heard.toString();
    }

    private TextCaller logOnByWebSocket(Site site, String options) {
        TextCaller client = openWebSocket(site);
        client.sendMessage(logon(options));
        venue.await("the logon", 5 * SimulatedVenue.SECOND, () -> client.heard.indexOf("logon_accepted") >= 0);
        return client;
    }

    private TextCaller openWebSocket(Site site) {
        serveFix(site);
        var client = new TextCaller(venue, site);
        run(5);
        client.becomeWebSocket();
        run(50);
        return client;
    }

    private static String logon(String options) {
        return "'type': 'logon', 'session': 1, 'starts_late': true, 'key': '" + SimulatedVenue.KEY + "'" + options;
    }
}
