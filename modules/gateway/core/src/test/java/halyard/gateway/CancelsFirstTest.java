package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.shardprotocol.sbe.Phase;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No limit of a gateway sheds a cancel or a reduce that is within its session's rate, while new orders may pass. */
class CancelsFirstTest {
    private final Action order = sell("a", 10, 100);
    private final Action reduce = amend(ActionKind.REDUCE, "r", order, 1, 0);

    @Test
    void aLookupThatAnOutageLeftUnansweredIsNotCalledOverload() {
        var venue = new TestVenue(SOUTH);
        RawClient client = venue.logOn(1);
        halt(venue);
        venue.shard.in(SOUTH).swallowing = true;

        client.resubmit(reduce);
        venue.run(1000);
        venue.shard.lead(NORTH);
        venue.run(600);

        assertThat(client.answers).singleElement().asString().endsWith("NO_PRIMARY");
    }

    @Test
    void aResubmissionWhoseLookupNobodyAnswersIsUnknownAndNotShed() {
        var venue = new TestVenue(SOUTH);
        RawClient client = venue.logOn(1);
        client.submit(order);
        venue.run(50);
        client.answers.clear();
        venue.shard.replicas.forEach(replica -> replica.swallowing = true);

        client.deadlineNs = 1;
        client.resubmit(order);
        venue.run(1600);

        assertThat(client.answers).singleElement().asString().startsWith("unknown");
    }

    @Test
    void aReduceThatAColdPrimaryLeavesUnansweredIsNotCalledOverload() {
        var venue = new TestVenue(SOUTH);
        RawClient client = venue.logOn(1);
        venue.run(50);
        venue.shard.replicas.forEach(replica -> replica.swallowing = true);

        client.submit(reduce);
        venue.run(1600);

        assertThat(client.answers).singleElement().asString().startsWith("unknown");
    }

    @Test
    void aReducePassesWhileHeldCancelsFillTheLink() {
        var venue = new TestVenue(SOUTH, GatewaySettings.DEFAULT, 1);
        RawClient client = venue.logOn(1);
        halt(venue);
        for (int session = 2; session < 18; session++) {
            RawClient other = venue.logOn(session);
            String stem = "a-long-id-that-fills-the-link-" + (char) ('a' + session);
            IntStream.range(0, 6000).forEach(i -> other.submit(cancel(stem + i, order)));
        }
        venue.run(50);
        venue.gateway.setSendWindow(1024);
        venue.shard.lead(NORTH);
        venue.run(10);

        client.resubmit(reduce);
        venue.gateway.setSendWindow(1 << 20);
        venue.run(500);

        assertThat(client.answers).singleElement().asString().startsWith("r REFUSED_NO_OPEN_ORDER");
    }

    @Test
    void aSessionWithManyOrdersUnansweredMayCancelThemAll() {
        var venue = new TestVenue(SOUTH);
        RawClient client = venue.logOn(1);
        venue.shard.in(NORTH).swallowing = true;
        IntStream.range(0, 96).forEach(i -> client.submit(sell("o" + i, 1, 100)));
        IntStream.range(0, 96).forEach(i -> client.submit(cancel("c" + i, sell("o" + i, 1, 100))));
        venue.run(20);

        assertThat(client.answers).isEmpty();
        assertThat(venue.shard.in(NORTH).attempts).hasSize(192);
    }

    private static void halt(TestVenue venue) {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
    }
}
