package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ports of a gateway share its cores. */
final class PortsOfOneGatewayTest extends PlainScenario {
    private static final String LOGON = "'type': 'logon', 'key': '" + SimulatedVenue.KEY + "', 'session': ";

    @BeforeEach
    void serveText() {
        venue.gateways.forEach(SimulatedGateway::serveText);
        run(500);
    }

    @Test
    void aWebSocketFencesTheBinaryConnectionThatItsSessionHasLeft() {
        PlainClient old = logOnWithOrder(Site.WEST);
        TextCaller next = openWebSocket(Site.WEST);
        next.sendMessage(LOGON + 1);
        run(500);

        // It reaches its worker just after the second has left, and long before the primary's fence can.
        network.setDelay(old.zone, WEST, 10 * SimulatedVenue.MS, 0);
        old.replace("first", "order");
        old.close();
        next.sendMessage("'type': 'replace', 'account': 1, 'instrument': 'I1', 'client_id': 'second',"
                + " 'ref_id': 'order', 'quantity': 1, 'price': 1");
        run(2000);

        assertThat(next.heard).contains("\"client_id\":\"second\"").doesNotContain("\"client_id\":\"first\"");
    }

    @Test
    void aPortThatWasNeverUsedHoldsAMassCancelThroughAStall() {
        var caller = new TextCaller(venue, Site.NORTH);
        run(10);

        venue.replicas.forEach(replica -> replica.loop().pause());
        caller.post("/mass_cancel", "'client_id': 'm', 'scope': 'firm'");
        run(700);
        venue.replicas.forEach(replica -> replica.loop().resume());
        run(800);

        assertThat(caller.heard).startsWith("HTTP/1.1 200").contains("mass_cancelled");
    }

    @Test
    void itsFirstSubscriptionIsTakenThoughNoReplicaAnswersAtThatMoment() {
        venue.replicas.forEach(replica -> replica.loop().pause());

        TextCaller reader = openWebSocket(Site.NORTH);
        reader.sendMessage(LOGON + 0);
        reader.sendMessage("'type': 'subscribe', 'request': 1, 'instruments': ['I1']");
        run(1400);

        assertThat(reader.heard).contains("\"subscribed\"").doesNotContain("\"reject\"");
    }

    private TextCaller openWebSocket(Site site) {
        var caller = new TextCaller(venue, site);
        run(5);
        caller.becomeWebSocket();
        run(5);
        return caller;
    }
}
