package halyard.gateway;

import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.Test;

/** A resubmission gets {@code OVERLOAD} only once the primary has said that its ID has no outcome. */
class UnseenResubmissionTest {
    private static final int CREDIT = 100;

    private final TestVenue venue = new TestVenue(NORTH, GatewaySettings.TINY.withCredit(CREDIT), 1);
    private final ScriptedReplica primary = venue.shard.in(NORTH);
    private final RawClient client = venue.logOn(1);
    private final Action cancel = cancel("cancel", sell("gone", 1, 100));

    @Test
    void aCancelThatGetsNoCreditInTimeIsUnknown() {
        primary.withholding = true;
        for (int i = 0; i < CREDIT; i++) {
            client.submit(cancel("other-" + i, sell("gone", 1, 100)));
        }
        venue.run(50);
        client.answers.clear();

        client.resubmit(cancel);
        venue.run(1600);

        assertThat(client.answers).singleElement().asString().startsWith("unknown");
    }

    @Test
    void aFirmsResubmittedCancelsGetOnlyItsShareAndAnotherFirmsResubmissionItsOutcome() {
        RawClient other = venue.logOn(TestVenue.OTHER_KEY, 1);
        Action order = sell("order", 1, 100);
        order.account = TestVenue.OTHER_ACCOUNT;
        other.submit(order);
        venue.run(50);
        other.answers.clear();
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        int places = GatewaySettings.TINY.pendingAttempts();
        for (int i = 0; i < places; i++) {
            client.resubmit(cancel("flood-" + i, sell("gone", 1, 100)));
        }
        venue.run(50);

        other.deadlineNs = 1;
        other.resubmit(order);
        venue.run(50);

        assertThat(client.answers).hasSize(places / 2).allMatch(answer -> answer.startsWith("unknown"));
        assertThat(other.answers).singleElement().asString().startsWith("repeat order");
    }

    @Test
    void aCancelWhoseLookupIsGivenUpDuringAnOutageStillReachesTheNextPrimary() {
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(10);
        primary.givesUpLookups = true;
        client.resubmit(cancel);
        venue.run(50);
        primary.givesUpLookups = false;

        venue.shard.lead(NORTH);
        venue.run(100);

        assertThat(client.answers).singleElement().asString().startsWith("cancel REFUSED_NO_OPEN_ORDER");
    }

    @Test
    void anOrderThatThePrimaryLacksIsRejected() {
        client.deadlineNs = 1;
        client.resubmit(sell("order", 1, 100));
        venue.run(50);

        assertThat(client.answers).singleElement().asString().endsWith("OVERLOAD");
    }
}
