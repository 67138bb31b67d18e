package halyard.gateway;

import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.RejectCause;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

/** A session sends more cancels than the primary can look up. */
class PacingTest {
    private static final int CREDIT = GatewaySettings.DEFAULT.credit();

    private final TestVenue venue = new TestVenue(NORTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica primary = venue.shard.in(NORTH);
    private final RawClient loud = venue.logOn(1);
    private final RawClient quiet = venue.logOn(2);
    private int ids;

    @Test
    void aRefusedSessionLeavesHalfOfTheCreditToOthers() {
        haveOneRefused();
        primary.withholding = true;
        sendCancels(quiet, CREDIT);
        venue.run(10);
        sendCancels(loud, 3 * CREDIT);
        venue.run(10);
        primary.release(0, CREDIT);
        venue.run(10);
        assertThat(primary.attempts).hasSize(CREDIT + CREDIT / 2);

        sendCancels(quiet, CREDIT / 2);
        venue.run(10);

        assertThat(quiet.answers).hasSize(CREDIT + CREDIT / 2);
    }

    @Test
    void itsCancelsStillGoAsFastAsThePrimaryTakesThem() {
        haveOneRefused();

        sendCancels(loud, 10 * CREDIT);
        venue.run(50);

        assertThat(loud.answers).hasSize(10 * CREDIT).allMatch(answer -> answer.contains("REFUSED_NO_OPEN_ORDER"));
    }

    @Test
    void onceALateCancelHasComeToNothingTheRestLeaveInTimeOrNever() {
        primary.withholding = true;
        primary.swallowing = true;
        sendCancels(quiet, CREDIT);
        venue.run(10);
        sendCancels(loud, 1);
        venue.run(400);
        sendCancels(loud, 10);
        venue.run(900);
        primary.release(0, 1);
        venue.run(250);
        sendCancels(loud, 1);
        primary.attempts.clear();

        primary.release(0, CREDIT);
        venue.run(10);

        assertThat(primary.attempts).containsExactly("id-" + ids + "@" + venue.shard.epoch);
        assertThat(loud.answers)
                .filteredOn(answer -> answer.endsWith("OVERLOAD"))
                .hasSize(10);
    }

    @Test
    void cancelsThatAnOutageHeldGoHoweverLate() {
        haveOneRefused();
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        sendCancels(loud, 10);
        venue.run(1300);

        venue.shard.lead(NORTH);
        venue.run(100);

        assertThat(loud.answers).hasSize(10).allMatch(answer -> answer.contains("REFUSED_NO_OPEN_ORDER"));
    }

    private void haveOneRefused() {
        primary.rejecting = RejectCause.OVERLOAD;
        sendCancels(loud, 1);
        venue.run(5);
        primary.rejecting = null;
        primary.attempts.clear();
        loud.answers.clear();
    }

    private void sendCancels(RawClient client, int count) {
        for (int i = 0; i < count; i++) {
            client.submit(cancel("id-" + ++ids, sell("gone", 1, 100)));
        }
    }
}
