package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway takes nothing for missing that only the replica which it follows has yet to hear of. */
class LaggingSourceTest {
    private final TestVenue venue = new TestVenue(Site.WEST);

    @Test
    void backInTouchItKnowsAllListingsOnlyOnceItHasCaughtUp() {
        GatewayCore core = venue.startCore();
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        listBehindWestsBack();

        venue.shard.lead(Site.NORTH);
        venue.run(50);
        assertThat(core.canReach(0)).isTrue();
        assertThat(core.instruments().all()).hasSize(4);
        assertThat(core.directory.isInTouchWithAll()).isFalse();

        venue.run(1000);
        assertThat(core.directory.isInTouchWithAll()).isTrue();
        assertThat(core.instruments().all()).hasSize(5);
    }

    @Test
    void anInstrumentThatWasJustListedIsNotCalledUnknown() {
        RawClient client = venue.logOn(1);
        listBehindWestsBack();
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
    void aListingIsCompleteOnlyWithWhatWasJustListed() {
        RawClient client = venue.logOn(1);
        venue.run(500);
        listBehindWestsBack();

        client.send(client.listingRequest());
        catchUpSoon();

        assertThat(client.answers).containsExactly("5 are listed");
    }

    @Test
    void aListingThatCannotBeShownCompleteIsRejected() {
        RawClient client = venue.logOn(1);
        venue.shard.in(Site.WEST).isAlone = true;

        client.send(client.listingRequest());
        venue.run(1900);

        assertThat(client.answers).singleElement().asString().startsWith("reject");
    }

    @Test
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
    void aSubscriptionToAnInstrumentThatWasJustListedStarts() {
        RawClient client = venue.logOn(1);
        listBehindWestsBack();

        client.subscribe(true, List.of(5));
        catchUpSoon();

        assertThat(client.answers).isEmpty();
        assertThat(client.isSubscribed).isTrue();
    }

    @Test
    void oneFromNowIsRejectedSinceLaterRequestsMayHavePassedIt() {
        RawClient client = venue.logOn(1);
        listBehindWestsBack();

        client.subscribe(false, List.of(1, 5));
        catchUpSoon();

        assertThat(client.answers).singleElement().asString().startsWith("reject");
        assertThat(client.isSubscribed).isFalse();
    }

    @Test
    void aSubscriptionThatHadToWaitDoesNotReplaceALaterOne() {
        RawClient client = venue.logOn(1);
        listBehindWestsBack();

        client.subscribe(true, List.of(5));
        client.subscribe(true, List.of(1));
        catchUpSoon();

        assertThat(client.answers).singleElement().asString().startsWith("reject");
        assertThat(client.isSubscribed).isTrue();
    }

    @Test
    void mistypedNamesHoldUpNoCancelAndTakeNoOtherFirmsPlace() {
        int sprayed = GatewaySettings.TINY.queries() * 2;
        RawClient sprayer = venue.logOn(1);
        RawClient other = venue.logOn(TestVenue.OTHER_KEY, 1);
        Action order = sell("a", 1, 100);
        sprayer.submit(order);
        venue.run(100);
        sprayer.answers.clear();
        venue.shard.in(Site.WEST).isAlone = true;

        for (int i = 0; i < sprayed; i++) {
            sprayer.send(sprayer.statusRequest(1, 77, "a"));
        }
        sprayer.submit(TestVenue.cancel("c", order));
        venue.run(100);
        other.send(other.statusRequest(TestVenue.OTHER_ACCOUNT, 77, "a"));
        venue.run(10);

        assertThat(sprayer.answers).hasSize(sprayed / 2 + 1).last().asString().startsWith("c CANCELLED");
        assertThat(other.answers).as("it has a place, and waits").isEmpty();
        venue.run(1700);
        assertThat(sprayer.answers).hasSize(sprayed + 1).noneMatch(answer -> answer.startsWith("invalid"));
        assertThat(other.answers).singleElement().asString().startsWith("reject");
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

    private void listBehindWestsBack() {
        venue.shard.in(Site.WEST).stalled = true;
        var listing = new Setting.Listing(5, "E", "1", "1");
        venue.shard.books.rules().apply(listing);
        venue.shard.set(listing);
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
