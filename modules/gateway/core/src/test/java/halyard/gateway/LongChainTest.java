package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.orders.ChainResolver;
import halyard.gateway.core.orders.OrderSearch;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** West's text port has shed 200 replaces, each of which named the one before. A cancel names the last. */
class LongChainTest {
    private final TestVenue venue = new TestVenue(WEST, GatewaySettings.DEFAULT, 1);
    private final GatewayCore core = venue.startCore();
    private final Session session =
            core.open(Objects.requireNonNull(core.authenticate(TestVenue.KEY)), 1, List.of(), LookupsTest.deafClient());
    private final ChainResolver resolver = new ChainResolver(1);
    private final Action cancel = cancel("cancel", sell("r200", 1, 100));

    @BeforeEach
    void shedTheReplaces() {
        sequence(sell("r0", 1, 100));
        for (int i = 1; i <= 200; i++) {
            resolver.note(core, session, amend(ActionKind.REPLACE, "r" + i, sell("r" + (i - 1), 1, 100), 1, 100));
        }
    }

    @Test
    void theOrderIsFoundInAFewRoundTrips() {
        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void anIdOnTheWayThatHasSinceBeenUsedForAnOrderNamesThat() {
        sequence(sell("r150", 1, 100));

        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r150");
    }

    @Test
    void anIdThatALaterRequestUsesAgainKeepsItsMeaning() {
        sequence(sell("other", 1, 100));
        OrderSearch search = resolver.follow(core, session, cancel, () -> {});
        for (int resent = 0; resent < 3; resent++) {
            resolver.note(core, session, amend(ActionKind.REPLACE, "r200", sell("other", 1, 100), 1, 100));
        }
        venue.run(400);

        assertThat(search.isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void aCancelMayUseAnIdOfTheChainThatItNames() {
        cancel.clientId.setText("r199");

        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void anIdWithTwoRequestsUnderWayNamesTheOneThatIsSequenced() {
        sequence(sell("other", 1, 100));
        resolver.note(core, session, amend(ActionKind.REPLACE, "r200", sell("other", 1, 100), 1, 100));
        OrderSearch search = search(200);
        assertThat(search.isOver()).isFalse();

        sequence(amend(ActionKind.REPLACE, "r200", sell("r0", 1, 100), 1, 100));
        search.tryAgain();
        venue.run(200);

        assertThat(search.isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void ifNeitherIsSequencedItNamesTheLaterInTheEnd() {
        sequence(sell("other", 1, 100));
        resolver.note(core, session, amend(ActionKind.REPLACE, "r200", sell("other", 1, 100), 1, 100));
        venue.run(2000);

        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("other");
    }

    @Test
    void anIdThatIsUsedTwiceMoreKeepsItsMeaningToo() {
        sequence(sell("other", 1, 100));
        resolver.follow(core, session, cancel, () -> {});
        resolver.note(core, session, amend(ActionKind.REPLACE, "r200", sell("other", 1, 100), 1, 100));
        resolver.note(core, session, amend(ActionKind.REPLACE, "r200", sell("third", 1, 100), 1, 100));
        venue.run(400);

        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void soDoesOneThatIsSequencedForAnotherOrderMeanwhile() {
        sequence(sell("other", 1, 100));
        resolver.follow(core, session, cancel, () -> {});
        useForOther("r200");
        venue.run(400);

        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void andOneFurtherBackThatWasUsedAgainBeforeTheCancelCame() {
        sequence(sell("other", 1, 100));
        useForOther("r199");

        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void aRowOfIdsThatWereAllUsedAgainStillLeadsToItsOrder() {
        for (int i = 1; i < 200; i++) {
            note("r" + i, "other");
        }

        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void aFailedOrdersIdThatIsUsedAgainLeadsToNoOrder() {
        sequence(sell("other", 1, 100));
        resolver.note(core, session, sell("failed", 1, 100));
        note("head", "failed");
        useForOther("failed");
        cancel.refId.setText("head");

        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("failed");
        assertThat(cancel.guessesRef).isFalse();
    }

    @Test
    void anIdThatWasInUseAllAlongNamesItsOrderWhateverElseHadIt() {
        sequence(sell("live", 1, 100));
        note("live", "r0");
        venue.run(2500);
        cancel.refId.setText("live");
        resolver.follow(core, session, cancel, () -> {});
        resolver.note(core, session, sell("live", 1, 100));
        venue.run(400);

        assertThat(cancel.refId).hasToString("live");
    }

    @Test
    void soDoesOneWhoseUseTheGatewayHasYetToHearOf() {
        venue.shard.in(WEST).holdingEvents = true;
        sequenceUnheard(sell("live", 1, 100));
        venue.run(5);
        note("live", "r0");
        cancel.refId.setText("live");
        resolver.follow(core, session, cancel, () -> {});
        resolver.note(core, session, sell("live", 1, 100));
        venue.shard.in(WEST).holdingEvents = false;
        venue.run(400);

        assertThat(cancel.refId).hasToString("live");
    }

    @Test
    void soDoesOneWhoseFirstUseIsStillUnderWay() {
        sequence(sell("other", 1, 100));
        note("twice", "r0");
        note("twice", "other");
        cancel.refId.setText("twice");
        OrderSearch search = resolver.follow(core, session, cancel, () -> {});
        note("twice", "r0");
        sequence(amend(ActionKind.REPLACE, "twice", sell("r0", 1, 100), 1, 100));
        venue.run(300);

        assertThat(search.isOver()).isTrue();
        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void aReplaceThatIsResentBehindItsShedOrderIsNotItsOwnRival() {
        Action order = sell("shed", 1, 100);
        resolver.note(core, session, order);
        note("head", "shed");
        resolver.onIdTaken(core, session, order);
        note("head", "shed");
        sequence(order);
        cancel.refId.setText("head");

        assertThat(search(400).isOver()).isTrue();
        assertThat(cancel.refId).hasToString("shed");
    }

    @Test
    @KnownBug("id-reused-elsewhere-redirects-request")
    void anIdThatIsUsedAgainAtAnotherPortKeepsItsMeaningHere() {
        sequence(sell("other", 1, 100));
        sequence(amend(ActionKind.REPLACE, "r199", sell("other", 1, 100), 1, 100));

        search(400);

        assertThat(cancel.refId).hasToString("r0");
    }

    @Test
    void aRingOfIdsThatWereAllUsedAgainEndsTheSearch() {
        note("a", "c");
        note("b", "a");
        note("c", "b");
        note("a", "c");
        note("head", "a");
        List.of("a", "b", "c").forEach(id -> note(id, "r0"));
        cancel.refId.setText("head");

        assertThat(search(400).isOver()).isTrue();
    }

    @Test
    void aSearchThatIsJustSlowDoesNotBlameThePrimary() {
        assertThat(search(100).causeOfDelay()).isEqualTo(RejectCause.OVERLOAD);
    }

    @Test
    void oneThatLackedAPrimaryDoesNotBlameTheLoad() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(100);
        OrderSearch search = search(100);
        venue.shard.lead(WEST);
        venue.run(100);

        assertThat(search.causeOfDelay()).isEqualTo(RejectCause.NO_PRIMARY);
    }

    private OrderSearch search(int forMs) {
        OrderSearch search = resolver.follow(core, session, cancel, () -> {});
        venue.run(forMs);
        return search;
    }

    private void note(String id, String named) {
        resolver.note(core, session, amend(ActionKind.REPLACE, id, sell(named, 1, 100), 1, 100));
    }

    private void useForOther(String id) {
        note(id, "other");
        sequence(amend(ActionKind.REPLACE, id, sell("other", 1, 100), 1, 100));
    }

    private void sequence(Action order) {
        sequenceUnheard(order);
        venue.run(100);
    }

    private void sequenceUnheard(Action order) {
        order.session = SessionKey.of(1, 2);
        venue.shard.timeMicros = core.wallMicros() - venue.shard.position;
        venue.shard.sequence(order);
    }
}
