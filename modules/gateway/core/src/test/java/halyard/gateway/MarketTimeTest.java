package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.GatewayCore;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time by which a gateway judges an order's longest life. */
class MarketTimeTest {
    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private final GatewayCore core = venue.startCore();

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void oneReplicasWrongClockDoesNotMoveItWhileNoneLeads(int hoursAhead) {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.shard.in(Site.WEST).loop.jumpWallClock(TimeUnit.HOURS.toMicros(hoursAhead));
        venue.run(1000);

        assertThat(core.canReach(0)).isFalse();
        assertThat(core.shardOf(1).marketMicros()).isEqualTo(core.wallMicros());
    }
}
