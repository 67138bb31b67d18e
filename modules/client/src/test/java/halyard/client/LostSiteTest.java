package halyard.client;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** North has two gateways, and the client is at the first. */
class LostSiteTest {
    private final Scene scene = new Scene();
    private final ScriptedGateway neighbour = scene.addGatewayInNorth();
    private int orders;

    LostSiteTest() {
        scene.north.onAttempt = scene.north::ack;
    }

    private void trade(int ms, int everyMs) {
        for (int at = 0; at < ms; at += everyMs) {
            scene.order("order-" + ++orders);
            scene.run(everyMs);
        }
    }

    @Test
    void aBusyClientLeavesALostSiteAfter200Ms() {
        scene.start();
        trade(600, 1);

        scene.silence(NORTH);
        trade(195, 1);
        assertThat(scene.visits).containsExactly(NORTH);
        trade(10, 1);

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.SILENT);
    }

    @Test
    void aQuietClientAsksNobody() {
        scene.start();
        trade(600, 20);

        scene.silence(NORTH);
        trade(260, 20);

        assertThat(scene.south.probes).isZero();
        assertThat(scene.disconnects).isEmpty();
    }

    @Test
    void aGatewayWhoseNeighbourAnswersGetsTheWholeSilence() {
        scene.start();
        trade(600, 1);

        scene.cutOffNorthsFirstGateway();
        trade(295, 1);
        assertThat(neighbour.probes).isOne();
        assertThat(scene.disconnects).isEmpty();
        trade(20, 1);

        assertThat(scene.visits).containsExactly(NORTH, NORTH);
    }

    @Test
    void aClientThatReachesNobodyStays() {
        scene.start();
        trade(600, 1);

        scene.silence(NORTH);
        scene.silence(SOUTH);
        trade(295, 1);

        assertThat(scene.disconnects).isEmpty();
    }

    @Test
    void aLongerSilenceIsShortenedByAThirdAtMost() {
        scene.start(settings -> settings.withSilenceNs(1_500_000_000));
        trade(600, 1);

        scene.silence(NORTH);
        trade(995, 1);
        assertThat(scene.disconnects).isEmpty();
        trade(10, 1);

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }
}
