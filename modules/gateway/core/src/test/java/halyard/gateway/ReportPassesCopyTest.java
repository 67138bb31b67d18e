package halyard.gateway;

import static halyard.gateway.TestVenue.buy;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** A session whose reports are far behind is answered with copies. At a full gateway, the reports can then come first. */
class ReportPassesCopyTest {
    private static final int FILLS = 60_000;
    private static final GatewaySettings LITTLE_HISTORY =
            new GatewaySettings(1 << 18, 2048, 4 << 20, 16 << 10, 1 << 20, 64 << 20, 512 << 20, 64, 16, 128);

    private final TestVenue venue = new TestVenue(Site.NORTH, LITTLE_HISTORY, 1);

    @Test
    void anOrderWhoseReportHasGoneIsNotThenCalledUnknown() {
        venue.restElsewhere(9, "rest", FILLS);
        Action old = buy("old", 2 * FILLS / 3, 100);
        old.session = SessionKey.of(1, 1);
        venue.shard.sequence(old);
        venue.run(100);
        venue.world.network().setWindow(512 << 10);
        RawClient client = venue.logOn(1);
        client.resubmit(old);
        client.submit(buy("sweep", FILLS / 3, 100));
        client.submit(sell("last", 1, 200));
        venue.gateway.setSlowness(6000);
        venue.run(6000);

        assertThat(client.answers)
                .filteredOn(answer -> answer.contains("last") || answer.startsWith("unknown"))
                .containsExactly("last RESTED #" + (FILLS + 3));
    }
}
