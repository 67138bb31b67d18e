package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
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

    @Test
    void norDoesOneThatIsAsSlowAsTheGateways() {
        long slowMicros = TimeUnit.HOURS.toMicros(1);
        venue.shard.in(Site.NORTH).loop.jumpWallClock(-slowMicros);
        Objects.requireNonNull(venue.lastCoreLoop).jumpWallClock(-slowMicros);
        venue.run(1000);

        assertThat(core.shardOf(1).marketMicros()).isCloseTo(core.wallMicros() + slowMicros, within(100_000L));
    }
}
