package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** Resubmissions past their deadlines, which are only looked up, as after a site's loss in a storm. */
class ResubmissionFloodTest {
    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica primary = venue.shard.in(Site.NORTH);
    private final RawClient client = venue.logOn(1);

    @Test
    void aReplicaThatIsBehindIsNotBuriedAndTheRestAreUnknownAtOnce() {
        primary.swallowing = true;

        flood(1000);

        assertThat(primary.attempts.size()).isLessThan(6000);
        assertThat(client.answers.size()).isEqualTo(50_000 - primary.attempts.size());
        assertThat(client.answers).allMatch(answer -> answer.startsWith("unknown"));
    }

    @Test
    void oneThatKeepsUpIsAskedAboutAll() {
        flood(300);

        assertThat(primary.attempts.size()).isEqualTo(15_000);
    }

    @Test
    void anotherFirmsResubmissionIsStillLookedUp() {
        RawClient other = venue.logOn(TestVenue.OTHER_KEY, 1);
        primary.swallowing = true;
        flood(500);
        primary.attempts.clear();
        Action order = sell("other", 1, 100);
        order.account = TestVenue.OTHER_ACCOUNT;

        other.deadlineNs = 1;
        other.resubmit(order);
        venue.run(5);

        assertThat(primary.attempts).hasSize(1);
    }

    private void flood(int ms) {
        client.deadlineNs = 1;
        for (int sent = 0; sent < 50 * ms; sent++) {
            client.resubmit(sell("id-" + sent, 1, 100));
            if (sent % 50 == 0) {
                venue.run(1);
            }
        }
        venue.run(10);
    }
}
