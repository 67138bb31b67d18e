package halyard.gateway;

import static halyard.gateway.TestVenue.MS;
import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import org.junit.jupiter.api.Test;

/** Orders that come too late. */
class DeadlinesTest {
    private final TestVenue venue = new TestVenue(SOUTH);
    private final RawClient client = venue.logOn(1);
    private final Action order = sell("a", 10, 100);

    @Test
    void pastTheDeadlineOrdersAreRejectedWhileRepeatsAndCancelsGoOn() {
        client.deadlineNs = client.clockNs + 50 * MS;
        client.submit(order);
        venue.run(60);
        client.submit(sell("b", 1, 100));
        client.submit(amend(ActionKind.REPLACE, "c", order, 5, 101));
        client.resubmit(sell("d", 1, 100));
        venue.run(5);
        client.resubmit(order);
        venue.run(5);
        client.submit(cancel("e", order));
        venue.run(5);

        assertThat(client.answers)
                .containsExactly(
                        "a RESTED #1",
                        "reject 2 OVERLOAD",
                        "reject 3 OVERLOAD",
                        "reject 4 OVERLOAD",
                        "repeat a RESTED #1",
                        "e CANCELLED #2");
    }

    @Test
    void aLaggingReplicasMissDoesNotSettleAnOrderThatIsPastItsDeadline() {
        client.deadlineNs = client.clockNs + 50 * MS;
        venue.run(60);
        venue.shard.in(SOUTH).stalled = true;
        venue.restElsewhere(2, "a", 1);

        client.resubmit(sell("a1", 1, 100));
        venue.run(10);

        assertThat(client.answers).containsExactly("repeat a1 RESTED #1");
    }

    @Test
    void withoutADeadlineAnOrderThatLayInAFrozenGatewaysSocketIsRejected() {
        venue.gateway.pause();
        client.submit(order);
        venue.run(1100);
        venue.gateway.resume();
        venue.run(500);
        client.submit(sell("b", 1, 100));
        venue.run(5);

        assertThat(client.answers).containsExactly("reject 1 OVERLOAD", "b RESTED #1");
    }

    @Test
    void heartbeatsKeepTheClockCurrent() {
        venue.run(3000);

        assertThat(venue.gateway.nanoTime() - client.clockNs).isBetween(0L, 120 * MS);
    }
}
