package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MassCancelShareTest {
    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);

    @Test
    void oneFirmsSessionsLeaveRoomForAnothersMassCancel() {
        List<RawClient> busy =
                IntStream.rangeClosed(1, 40).mapToObj(venue::logOn).toList();
        RawClient other = venue.logOn(TestVenue.OTHER_KEY, 1);
        venue.shard.in(Site.NORTH).swallowing = true;
        for (RawClient each : busy) {
            IntStream.range(0, 256).forEach(i -> each.cancelAll("busy-" + i));
            venue.run(2);
        }

        other.cancelAll("other");
        venue.run(20);

        assertThat(busy.get(39).answers).isNotEmpty();
        assertThat(other.answers).as("a reject").isEmpty();
    }
}
