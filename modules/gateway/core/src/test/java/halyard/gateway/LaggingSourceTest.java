package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.GatewayCore;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Instrument;
import org.junit.jupiter.api.Test;

/** A gateway takes nothing for missing that only the replica which it follows has yet to hear of. */
class LaggingSourceTest {
    private final TestVenue venue = new TestVenue(Site.WEST);

    @Test
    void backInTouchItKnowsAllListingsOnlyOnceItHasCaughtUp() {
        GatewayCore core = venue.startCore();
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        venue.shard.in(Site.WEST).stalled = true;
        var listing = new Setting.Listing(5, "E", "1", "1");
        venue.shard.books.rules().apply(listing);
        venue.shard.set(listing);

        venue.shard.lead(Site.NORTH);
        venue.run(50);
        assertThat(core.canReach(0)).isTrue();
        assertThat(core.instruments().all()).hasSize(4);
        assertThat(core.knowsAllListings()).isFalse();

        venue.run(1000);
        assertThat(core.knowsAllListings()).isTrue();
        assertThat(core.instruments().all()).hasSize(5);
    }

    @Test
    void itListsNoSymbolOfItsFileThatAShardOutOfTouchMayHave() {
        GatewayCore core = venue.startCore();
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(100);
        assertThat(core.canReach(0)).isFalse();

        core.update(venue.withOneMore(new Instrument(6, "E")));
        venue.run(500);
        assertThat(venue.secondShard.books.rules().definitions().listingOf("E")).isNull();

        venue.shard.lead(Site.NORTH);
        venue.run(1000);
        assertThat(venue.secondShard.books.rules().definitions().listingOf("E")).isNotNull();
    }

    @Test
    void ofTwoFilesThatWaitedWithOneSymbolOnlyOneListsIt() {
        GatewayCore first = venue.startCore();
        GatewayCore second = venue.startCore();
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(100);
        first.update(venue.withOneMore(new Instrument(5, "E")));
        second.update(venue.withOneMore(new Instrument(6, "E")));

        venue.shard.lead(Site.NORTH);
        venue.run(2000);

        assertThat(venue.shard.books.rules().definitions().listingOf("E")).isNotNull();
        assertThat(venue.secondShard.books.rules().definitions().listingOf("E")).isNull();
    }

    @Test
    void aListOfOpenOrdersLeavesOutNoAccountThatItHearsOfMeanwhile() {
        RawClient client = venue.logOn(TestVenue.OTHER_KEY, 1);
        venue.shard.books.rules().apply(new Setting.Accounts(2, "second", TestVenue.OTHER_ACCOUNT, 250));
        Action order = sell("a", 1, 100);
        order.account = 240;
        order.session = SessionKey.of(2, 2);
        venue.shard.sequence(order);

        client.send(client.openOrdersRequest(0, 1));
        venue.run(200);
        assertThat(client.answers).singleElement().asString().startsWith("reject");

        client.answers.clear();
        client.send(client.openOrdersRequest(0, 1));
        venue.run(200);
        assertThat(client.answers).containsExactly("open a session 2", "no more");
    }

    @Test
    void aFirmWhoseRangesLieAroundAnothersGetsJustItsOwnOrders() {
        RawClient client = venue.logOn(1);
        venue.shard.books.rules().apply(new Setting.Accounts(1, "first", 201, 300));
        venue.restElsewhere(2, "own", 1);
        Action foreign = sell("foreign", 1, 100);
        foreign.account = TestVenue.OTHER_ACCOUNT;
        foreign.session = SessionKey.of(2, 2);
        venue.shard.sequence(foreign);
        client.send(client.openOrdersRequest(0, 1));
        venue.run(200);
        client.answers.clear();

        client.send(client.openOrdersRequest(0, 1));
        venue.run(200);

        assertThat(client.answers).containsExactly("open own1 session 2", "no more");
    }

    @Test
    void aLookupThatIsLostWithThePrimaryIsAskedOfTheNext() {
        RawClient client = venue.logOn(1);
        venue.shard.in(Site.NORTH).swallowing = true;
        client.deadlineNs = 1;
        client.resubmit(sell("a", 1, 100));
        venue.run(100);

        venue.shard.lead(Site.SOUTH);
        venue.run(300);

        assertThat(client.answers).singleElement().asString().startsWith("reject");
    }

    @Test
    void anExpiredResubmissionOfAReduceIsLookedUpInThePrimaryToo() {
        RawClient client = venue.logOn(1);
        venue.shard.in(Site.WEST).stalled = true;
        Action reduce = amend(ActionKind.REDUCE, "r", sell("a", 10, 100), 1, 0);
        reduce.session = SessionKey.of(1, 2);
        venue.shard.sequence(reduce);

        client.deadlineNs = 1;
        client.resubmit(reduce);
        venue.run(100);

        assertThat(client.answers).singleElement().asString().startsWith("repeat r ");
    }
}
