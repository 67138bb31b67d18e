package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** What one client does, thousands do at the same moment. */
class StampedeTest {
    private final Scene scene = new Scene().start();

    @Test
    void aGatewayThatTookTheDialGetsTimeToAnswerBeforeTheNextIsAsked() {
        scene.south.holdsNextLogon = true;
        scene.north.drop();
        scene.silence(Site.NORTH);
        scene.world.runUntil(() -> !scene.south.holdsNextLogon, 1_000_000_000);

        scene.run(190);
        assertThat(scene.west.logons).isEmpty();
        scene.run(400);
        assertThat(scene.visits).containsExactly(Site.NORTH, Site.WEST);
    }

    @Test
    void aClientThatKeepsMeetingSilenceWaitsLongerEachTime() {
        for (Site site : Site.values()) {
            scene.silence(site);
            scene.run(500);
        }
        assertThat(scene.disconnects).hasSize(2);

        scene.run(150);
        assertThat(scene.disconnects).hasSize(3);
    }
}
