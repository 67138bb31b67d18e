package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** Faults of a gateway's link to the primary, under a client's connection that stays up. */
final class GatewayLinkTest extends PlainScenario {
    @Test
    void whatWasSentOnAReplacedLinkIsNotSequencedBehindTheNewLinksAttempts() {
        PlainClient client = logOnWithOrder(Site.SOUTH);
        for (int blip = 0; blip < 10; blip++) {
            client.heard.clear();
            network.cut(Site.SOUTH.ordinal(), NORTH);
            run(90);
            client.replace("first" + blip, "order");
            run(550);
            network.heal();
            venue.await("a new link", SECOND, () -> client.reachable);
            client.replace("second" + blip, "order");
            run(2000);

            assertThat(client.heard).filteredOn(line -> line.endsWith("RESTED")).endsWith("second" + blip + " RESTED");
        }
    }

    @Test
    void aGatewayThatHearsThePrimaryAndIsNotHeardSaysSoAndRejects() {
        PlainClient client = logOnWithOrder(Site.WEST);

        network.block(WEST, NORTH);
        run(450);

        assertThat(client.reachable).isFalse();
        client.buy("late");
        assertThat(client.awaitAnswer("late")).isIn("late UNREACHABLE", "late NO_PRIMARY");
    }

    @Test
    void aGatewaysOwnPauseDoesNotMakeThePrimaryUnreachable() {
        PlainClient client = logOnWithOrder(Site.WEST);

        venue.gateway(Site.WEST).loop().pause();
        run(500);
        venue.gateway(Site.WEST).loop().resume();
        for (int i = 0; i < 30; i++) {
            client.buy("after" + i);
            run(10);
        }
        run(200);

        assertThat(client.heard).hasSize(31).allMatch(line -> line.endsWith("RESTED"));
    }
}
