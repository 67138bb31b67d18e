package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

class DivergedSourceTest {
    private final TestVenue venue = new TestVenue(Site.SOUTH, GatewaySettings.DEFAULT, 1);

    @Test
    void aGatewayKeepsNothingThatADivergedReplicaToldIt() {
        RawClient client = venue.logOn(1);
        client.submit(TestVenue.sell("a", 1, 100));
        venue.run(100);

        venue.shard.in(Site.SOUTH).become(Phase.DIVERGED, 0);
        venue.run(1000);
        RawClient again = venue.logOn(1, new Cursor(0, 0, 0));
        again.submit(TestVenue.sell("b", 1, 100));
        venue.run(1000);

        assertThat(client.closeReason).contains("raised an alarm");
        assertThat(again.answers).contains("a RESTED #1", "b RESTED #2");
    }

    @Test
    void aReplicaThatItNeverFollowedEndsNoSession() {
        RawClient client = venue.logOn(1);

        venue.shard.in(Site.WEST).become(Phase.DIVERGED, 0);
        venue.run(500);

        assertThat(client.closed).isFalse();
    }
}
