package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueriesTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final RawClient client = venue.logOn(7);

    @Test
    void aFirmSeesItsOwnOrdersOnEveryShardAndNoOthers() {
        Action second = sell("b", 5, 200);
        second.instrument = 2;
        client.submit(sell("a", 10, 100));
        client.submit(second);
        venue.run(5);
        client.answers.clear();
        RawClient other = venue.logOn(TestVenue.OTHER_KEY, 7);

        for (RawClient asker : List.of(client, other)) {
            asker.send(asker.statusRequest(1, 1, "a"));
            venue.run(5);
            asker.send(asker.openOrdersRequest(0, 0));
            venue.run(5);
            asker.send(asker.openOrdersRequest(1, 2));
            venue.run(5);
        }

        assertThat(client.answers)
                .containsExactly(
                        "status OPEN 10@100",
                        "open a session 7",
                        "open b session 7",
                        "no more",
                        "open b session 7",
                        "no more");
        String refusal = "invalid: the account is not the firm's";
        assertThat(other.answers).containsExactly(refusal, "no more", refusal);
    }

    @Test
    void anAnswerFromBeforeTheConfirmedPositionIsNotPassedOn() {
        venue.shard.in(Site.NORTH).confirmsAhead = 1;
        client.send(client.statusRequest(1, 1, "a"));
        client.send(client.openOrdersRequest(0, 0));
        venue.run(20);

        assertThat(client.answers).containsExactly("reject 1 UNREACHABLE", "reject 2 UNREACHABLE");
    }

    @Test
    void manyOpenOrdersComeInParts() {
        venue.restElsewhere(2, "m", 2500);
        client.send(client.openOrdersRequest(0, 1));
        venue.run(100);

        assertThat(client.answers).hasSize(2501).doesNotHaveDuplicates().endsWith("no more");
    }

    @Test
    void queriesAreBoundedAndEndWithTheirReplica() {
        venue.shard.in(Site.NORTH).loop.killSilently();
        for (int i = 0; i < 10; i++) {
            client.send(client.statusRequest(1, 1, "a"));
        }
        venue.run(5);
        assertThat(client.answers).containsExactly("reject 9 OVERLOAD", "reject 10 OVERLOAD");
        venue.run(300);
        assertThat(client.answers)
                .filteredOn(line -> line.endsWith("UNREACHABLE"))
                .hasSize(8);

        client.send(client.statusRequest(1, 1, "a"));
        venue.run(5);
        assertThat(client.answers).endsWith("status UNKNOWN 0@0");
    }

    @Test
    void aListThatABusyReplicaHasNotBegunIsRejectedInTime() {
        venue.shard.in(Site.NORTH).ignoresViews = true;

        client.send(client.openOrdersRequest(0, 0));
        venue.run(1600);

        assertThat(client.answers).containsExactly("reject 1 OVERLOAD");
    }
}
