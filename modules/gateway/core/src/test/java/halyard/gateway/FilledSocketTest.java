package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import org.junit.jupiter.api.Test;

/** How much a gateway reads of a client that sends faster than its turns read. */
class FilledSocketTest {
    private final TestVenue venue = new TestVenue(NORTH, GatewaySettings.DEFAULT, 1);
    private final RawClient client = venue.logOn(1);
    private int ids;

    @Test
    void aConnectionThatTheLastTurnDidNotEmptyIsReadFasterUntilItIsEmpty() {
        sendAnOrderEachMs(10);
        assertThat(venue.gateway.mostReadPerTurn()).isZero();

        venue.gateway.setSocketsFilled(true);
        sendAnOrderEachMs(10);
        assertThat(venue.gateway.mostReadPerTurn()).isEqualTo(64 << 10);
        assertThat(client.answers).noneMatch(answer -> answer.endsWith("OVERLOAD"));

        venue.gateway.setSocketsFilled(false);
        sendAnOrderEachMs(10);
        assertThat(venue.gateway.mostReadPerTurn()).isZero();
    }

    @Test
    void oneThatIsShedIsReadFasterStill() {
        venue.gateway.setSocketsFilled(true);
        sendAnOrderEachMs(150);

        assertThat(client.answers).anyMatch(answer -> answer.endsWith("OVERLOAD"));
        assertThat(venue.gateway.mostReadPerTurn()).isEqualTo(256 << 10);
    }

    private void sendAnOrderEachMs(int count) {
        for (int i = 0; i < count; i++) {
            client.submit(sell("id-" + ++ids, 1, 100));
            venue.run(1);
        }
    }
}
