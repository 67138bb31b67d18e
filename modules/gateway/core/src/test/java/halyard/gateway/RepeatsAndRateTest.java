package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.Setting;
import halyard.orders.Site;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session may send 5 orders a second. */
class RepeatsAndRateTest {
    private final TestVenue venue = new TestVenue(Site.WEST);
    private final RawClient client = venue.logOn(1);
    private final List<Action> orders =
            IntStream.range(0, 18).mapToObj(i -> sell("o" + i, 1, 100)).toList();

    @BeforeEach
    void limitTheRate() {
        venue.shard.books.rules().apply(new Setting.Rate(1, 5));
        venue.shard.replicas.forEach(ScriptedReplica::publishRules);
        venue.run(300);
    }

    @Test
    void aBatchThatIsResentWholeGetsOnByItsRateEachTime() {
        for (int sequenced : new int[] {5, 10, 15, 18}) {
            client.answers.clear();
            orders.forEach(client::resubmit);
            venue.run(1500);

            assertThat(openOrders()).isEqualTo(orders.subList(0, sequenced));
            assertThat(client.answers)
                    .hasSize(18)
                    .filteredOn(answer -> answer.contains("RATE_LIMIT"))
                    .hasSize(18 - sequenced);
        }
    }

    @Test
    void repeatsTakeNothingFromTheNewOrdersBehindThem() {
        orders.subList(0, 5).forEach(client::submit);
        venue.run(1500);

        orders.subList(0, 5).forEach(client::resubmit);
        orders.subList(5, 18).forEach(client::submit);
        venue.run(1500);

        assertThat(openOrders()).isEqualTo(orders.subList(0, 10));
    }

    @Test
    void aResubmissionThatASkipHasDroppedHoldsUpNoLaterOrder() {
        venue.shard.replicas.forEach(replica -> {
            replica.swallowing = true;
            replica.holdingEvents = true;
        });
        client.resubmit(orders.get(0));
        venue.run(50);
        client.hangUp();
        venue.restElsewhere(2, "missed", (int) GatewaySettings.TINY.smallGap() + 1);
        venue.world.network().resetDialledLinksOf(venue.gateway);
        venue.run(1500);
        venue.shard.replicas.forEach(replica -> {
            replica.swallowing = false;
            replica.holdingEvents = false;
        });
        RawClient next = venue.logOn(1);
        venue.run(300);

        orders.subList(1, 7).forEach(next::submit);
        venue.run(100);

        assertThat(next.answers)
                .hasSize(6)
                .filteredOn(answer -> answer.contains("RATE_LIMIT"))
                .hasSize(1);
    }

    private List<Action> openOrders() {
        return orders.stream()
                .filter(order -> venue.shard.books.isOpen(order.account, order.instrument, order.clientId))
                .toList();
    }
}
