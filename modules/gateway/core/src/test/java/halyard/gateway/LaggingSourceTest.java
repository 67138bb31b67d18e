package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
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
        assertThat(core.directory.knowsAllListings()).isFalse();

        venue.run(1000);
        assertThat(core.directory.knowsAllListings()).isTrue();
        assertThat(core.instruments().all()).hasSize(5);
    }

    @Test
    @KnownBug("new-listing-called-invalid")
    void anInstrumentThatWasJustListedIsNotCalledUnknown() {
        RawClient client = venue.logOn(1);
        venue.shard.in(Site.WEST).stalled = true;
        var listing = new Setting.Listing(5, "E", "1", "1");
        venue.shard.books.rules().apply(listing);
        venue.shard.set(listing);
        Action order = sell("a", 1, 100);
        order.instrument = 5;
        order.session = SessionKey.of(1, 2);
        venue.shard.sequence(order);

        client.send(client.statusRequest(order.account, 5, "a"));
        Action cancel = TestVenue.cancel("c", order);
        cancel.instrument = 5;
        client.submit(cancel);
        catchUpSoon();

        assertThat(client.answers).hasSize(2).noneMatch(answer -> answer.startsWith("invalid"));
    }

    @Test
    @KnownBug("new-listing-called-invalid")
    void anAccountThatWasJustGrantedIsNotCalledAnothers() {
        RawClient client = venue.logOn(TestVenue.OTHER_KEY, 1);
        venue.shard.in(Site.WEST).stalled = true;
        grant(new Setting.Accounts(2, "second", TestVenue.OTHER_ACCOUNT, 250));
        Action order = sell("a", 1, 100);
        order.account = 240;
        order.session = SessionKey.of(2, 2);
        venue.shard.sequence(order);

        client.send(client.statusRequest(240, order.instrument, "a"));
        catchUpSoon();

        assertThat(client.answers).isNotEmpty().noneMatch(answer -> answer.startsWith("invalid"));
    }

    @Test
    void aListOfOpenOrdersLeavesOutNoAccountThatItHearsOfMeanwhile() {
        RawClient client = venue.logOn(TestVenue.OTHER_KEY, 1);
        grant(new Setting.Accounts(2, "second", TestVenue.OTHER_ACCOUNT, 250));
        Action order = sell("a", 1, 100);
        order.account = 240;
        order.session = SessionKey.of(2, 2);
        venue.shard.sequence(order);

        client.send(client.openOrdersRequest(0, 1));
        venue.run(200);
        assertThat(client.answers).containsExactly("close UNAVAILABLE");

        client = venue.logOn(TestVenue.OTHER_KEY, 1);
        client.send(client.openOrdersRequest(0, 1));
        venue.run(200);
        assertThat(client.answers).containsExactly("open a session 2", "no more");
    }

    @Test
    void aFirmWhoseRangesLieAroundAnothersGetsJustItsOwnOrders() {
        grant(new Setting.Accounts(1, "first", 201, 300));
        venue.restartGateway();
        RawClient client = venue.logOn(1);
        venue.restElsewhere(2, "own", 1);
        Action foreign = sell("foreign", 1, 100);
        foreign.account = TestVenue.OTHER_ACCOUNT;
        foreign.session = SessionKey.of(2, 2);
        venue.shard.sequence(foreign);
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

    private void catchUpSoon() {
        venue.run(35);
        venue.shard.in(Site.WEST).stalled = false;
        venue.shard.in(Site.WEST).publishRules();
        venue.run(200);
    }

    /** No replica tells of it until it is asked something. */
    private void grant(Setting.Accounts accounts) {
        Directory draft = venue.shard.books.rules().definitions().directory().draft();
        draft.append(new DirectoryChange.Grant(accounts));
        draft.changesAfter(draft.number() - 1).forEach(venue.shard.books.rules()::apply);
    }
}
