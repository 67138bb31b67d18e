package halyard.gateway;

import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a gateway passes on to a primary that has asked for a fair rate. */
class ThrottleTest {
    private final TestVenue venue = new TestVenue(SOUTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica primary = venue.shard.in(NORTH);
    private final RawClient loud = venue.logOn(1);
    private final RawClient quiet = venue.logOn(2);
    private int ids;

    @Test
    void aLoudSessionIsHeldToTheRateAndAQuietOneTradesOn() {
        for (int ms = 0; ms < 200; ms++) {
            primary.announceFairRate(2000);
            venue.run(ms == 0 ? 5 : 1);
            sendOrders(loud, 1, 20);
            sendOrders(quiet, 3, 1);
        }
        venue.run(20);

        assertThat(loud.answers).hasSize(4000);
        assertThat(4000 - rejects(loud)).isBetween(420L, 460L);
        assertThat(quiet.answers).hasSize(200);
        assertThat(rejects(quiet)).isZero();
    }

    @Test
    void aFloodedInstrumentDoesNotUseUpItsSessionsRate() {
        limitTo(100);
        sendOrders(loud, 1, 100);
        venue.run(1);
        sendOrders(quiet, 1, 100);
        venue.run(1);
        long onFloodedInstrument = rejects(quiet);
        sendOrders(quiet, 3, 10);
        venue.run(20);

        assertThat(onFloodedInstrument).isGreaterThanOrEqualTo(99);
        assertThat(rejects(quiet)).isEqualTo(onFloodedInstrument);
    }

    @Test
    void cancelsPassUpToTheirSessionsOwnLimit() {
        limitTo(100);
        sendOrders(loud, 1, 100);
        Action order = sell("gone", 1, 100);
        IntStream.range(0, 8000).forEach(unused -> loud.submit(cancel("id-" + ++ids, order)));
        venue.run(10);
        long withinLimit = rejects(loud);
        IntStream.range(0, 5000).forEach(unused -> loud.submit(cancel("id-" + ++ids, order)));
        venue.run(20);

        assertThat(withinLimit).isBetween(51L, 52L);
        assertThat(rejects(loud) - withinLimit).isBetween(4000L, 4808L);
    }

    @Test
    void aResubmissionPastTheRateStillGetsItsFirstOutcome() {
        Action order = sell("first", 1, 100);
        loud.submit(order);
        limitTo(100);
        sendOrders(loud, 1, 100);
        venue.run(1);
        loud.resubmit(order);
        venue.run(20);

        assertThat(loud.answers)
                .filteredOn(answer -> answer.contains("first RESTED #1"))
                .hasSize(2);
    }

    @Test
    void theRateLapsesUnlessThePrimaryRepeatsIt() {
        limitTo(100);
        venue.run(110);
        venue.shard.in(SOUTH).announceFairRate(100);
        venue.run(5);
        sendOrders(loud, 1, 100);
        venue.run(20);

        assertThat(loud.answers).hasSize(100);
        assertThat(rejects(loud)).isZero();
    }

    @Test
    void whileAcksAreHalfASecondLateOnlyQuietSessionsAndCancelsPass() {
        venue.shard.replicas.forEach(replica -> replica.stalled = true);
        sendOrders(loud, 1, 100);
        venue.run(450);
        sendOrders(loud, 1, 100);
        venue.run(100);
        assertThat(loud.answers).isEmpty();

        sendOrders(loud, 1, 10);
        sendOrders(quiet, 1, 10);
        loud.submit(cancel("cancel", sell("id-1", 1, 100)));
        venue.run(10);
        venue.shard.replicas.forEach(replica -> replica.stalled = false);
        venue.run(100);
        sendOrders(loud, 1, 100);
        venue.run(20);

        assertThat(loud.answers).hasSize(311);
        assertThat(rejects(loud)).isEqualTo(10);
        assertThat(quiet.answers).hasSize(10);
        assertThat(rejects(quiet)).isZero();
    }

    @Test
    void oneLateAttemptAmongPromptOnesShedsNothing() {
        primary.swallowing = true;
        sendOrders(quiet, 1, 1);
        venue.run(10);
        primary.swallowing = false;

        for (int i = 0; i < 10; i++) {
            sendOrders(loud, 1, 100);
            venue.run(100);
        }

        assertThat(loud.answers).hasSize(1000);
        assertThat(rejects(loud)).isZero();
    }

    private void limitTo(int perSecond) {
        primary.announceFairRate(perSecond);
        venue.run(5);
    }

    private void sendOrders(RawClient client, int instrument, int count) {
        for (int i = 0; i < count; i++) {
            Action order = sell("id-" + ++ids, 1, 100);
            order.instrument = instrument;
            client.submit(order);
        }
    }

    private static long rejects(RawClient client) {
        return client.answers.stream()
                .filter(answer -> answer.endsWith("OVERLOAD"))
                .count();
    }
}
