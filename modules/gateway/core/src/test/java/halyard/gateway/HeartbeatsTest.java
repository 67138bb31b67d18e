package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import org.junit.jupiter.api.Test;

class HeartbeatsTest {
    private final TestVenue venue = new TestVenue(NORTH, GatewaySettings.DEFAULT, 1);
    private final RawClient client = venue.logOn(1);

    @Test
    void aSessionThatGetsAcksGetsItsHeartbeatsWithThem() {
        int withAcks = 0;
        client.heartbeats = 0;
        for (int i = 0; i < 100; i++) {
            int before = client.heartbeats;
            client.submit(sell("a" + i, 1, 100));
            venue.run(1);
            withAcks += client.heartbeats - before;
            venue.run(36);
        }

        assertThat(client.heartbeats).isEqualTo(withAcks).isBetween(30, 37);
    }

    @Test
    void aPollGetsOneAndAnyOtherFrameBringsTheRestBack() {
        client.pinging = false;
        client.heartbeats = 0;
        for (int polls = 1; polls <= 12; polls++) {
            client.poll();
            venue.run(1);
            assertThat(client.heartbeats).isEqualTo(polls);
            venue.run(950);
        }
        client.pinging = true;
        venue.run(1550);

        assertThat(client.heartbeats).isGreaterThanOrEqualTo(12 + 10);
    }
}
