package halyard.gateway;

import static halyard.gateway.TestVenue.MS;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.Site;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A full gateway takes about 5 ms for a turn, and reads 4 KB of a connection in each. The rest waits in the socket. */
class UnboundedPipelineTest {
    private final TestVenue venue = new TestVenue(Site.NORTH, GatewaySettings.DEFAULT, 1);
    private final RawClient client = venue.logOn(1);
    private final Action resting = sell("resting", 1, 100);

    @BeforeEach
    void fillTheGateway() {
        client.submit(resting);
        venue.run(5);
        client.answers.clear();
        client.loop.setSendWindow(4096);
        venue.gateway.setSlowness(500);
        venue.gateway.setSocketsFilled(true);
    }

    @Test
    void aShortPipelineIsAnsweredWithinTwoSeconds() {
        assertAnsweredOrClosedWithinTwoSeconds(5000);
    }

    @Test
    void aLongPipelineIsAnsweredOrClosedWithinTwoSeconds() {
        assertAnsweredOrClosedWithinTwoSeconds(40_000);
    }

    @Test
    void soIsOneAtAGatewayWhoseTurnsAreLong() {
        venue.gateway.setSlowness(6000);

        assertAnsweredOrClosedWithinTwoSeconds(40_000);
    }

    @Test
    void soIsOneOfResubmissions() {
        IntStream.range(0, 40_000).forEach(i -> client.resubmit(sell("id-" + i, 1, 100)));
        venue.run(2000);

        assertThat(client.closed ? 0 : 40_000 - client.answers.size()).isZero();
    }

    @Test
    void ordersInDoubtAreSequencedSoThatTheyStopComingBack() {
        IntStream.range(0, 5000).forEach(i -> client.resubmit(sell("id-" + i, 1, 100)));
        venue.run(2000);

        assertThat(client.answers.stream()
                        .filter(answer -> answer.contains("RESTED"))
                        .count())
                .isEqualTo(5000);
    }

    @Test
    @KnownBug("known-29-cancels-not-always-first")
    void aCancelPassesTheOrdersThatWaitInItsSocket() {
        int orders = 5000;
        pipeline(orders);
        client.submit(cancel("cancel", resting));
        venue.run(2000);

        int cancelled = IntStream.range(0, client.answers.size())
                .filter(i -> client.answers.get(i).startsWith("cancel CANCELLED"))
                .findFirst()
                .orElseThrow();
        assertThat(cancelled).as("orders answered before the cancel").isLessThan(orders / 2);
    }

    @Test
    void aCancelOnAnotherConnectionPassesThem() {
        RawClient other = venue.logOn(2);
        venue.run(50);
        int orders = 5000;
        pipeline(orders);
        other.submit(cancel("cancel", resting));

        venue.world.runUntil(() -> !other.answers.isEmpty(), 2000 * MS);

        assertThat(other.answers).singleElement().asString().startsWith("cancel CANCELLED");
        assertThat(client.answers).hasSizeLessThan(orders / 10);
    }

    @Test
    void aWaitInTheSocketAndOneForASilentPrimaryDoNotAddUp() {
        venue.shard.in(Site.NORTH).swallowing = true;
        int cancels = 8000;
        IntStream.range(0, cancels).forEach(i -> client.submit(cancel("id-" + i, resting)));

        venue.run(2000);

        assertThat(client.answers.size()).isEqualTo(cancels);
    }

    private void assertAnsweredOrClosedWithinTwoSeconds(int orders) {
        pipeline(orders);
        venue.world.runUntil(() -> client.answers.size() >= orders, 2000 * MS);

        assertThat(client.closed ? 0 : orders - client.answers.size())
                .as("orders that still wait")
                .isZero();
    }

    private void pipeline(int orders) {
        IntStream.range(0, orders).forEach(i -> client.submit(sell("id-" + i, 1, 100)));
    }
}
