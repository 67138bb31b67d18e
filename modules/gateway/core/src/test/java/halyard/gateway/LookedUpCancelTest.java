package halyard.gateway;

import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cancel at West's text port waits for a primary, while another firm keeps sending new orders through the same port. */
class LookedUpCancelTest {
    private final TestVenue venue = new TestVenue(WEST);
    private final GatewayCore core = venue.startCore();
    private final Session canceller = open(TestVenue.KEY);
    private final Session other = open(TestVenue.OTHER_KEY);
    private final Action cancel = cancel("cancel", sell("not-seen-here", 1, 100));

    @BeforeEach
    void loseThePrimary() {
        venue.run(300);
        venue.shard.replicas.forEach(replica -> replica.become(Phase.SEEKING, venue.shard.epoch));
        venue.run(100);
    }

    @Test
    void aCancelThatNeedsNoLookupReachesTheNewPrimaryFirst() {
        submit(canceller, cancel);

        assertThat(takeOver()).first().asString().startsWith("cancel@");
    }

    @Test
    void aCancelThatNeedsALookupReachesTheNewPrimaryFirst() {
        canceller.submit(0, cancel, false, canceller.deadlineFromNow(), Naming.of(cancel.refId));

        List<String> arrivals = takeOver();

        assertThat(arrivals)
                .anyMatch(attempt -> attempt.startsWith("cancel@"))
                .contains("order250@" + venue.shard.epoch)
                .first()
                .asString()
                .startsWith("cancel@");
    }

    /** Returns what the new primary is sent for its epoch. */
    private List<String> takeOver() {
        for (int ms = 0; ms < 500; ms++) {
            if (ms == 200) {
                venue.shard.lead(NORTH);
            }
            Action order = sell("order" + ms, 1, 100);
            order.account = TestVenue.OTHER_ACCOUNT;
            submit(other, order);
            venue.run(1);
        }
        return venue.shard.in(NORTH).attempts.stream()
                .filter(attempt -> attempt.endsWith("@" + venue.shard.epoch))
                .toList();
    }

    private static void submit(Session session, Action action) {
        session.submit(0, action, false, session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
    }

    private Session open(String key) {
        return core.open(Objects.requireNonNull(core.authenticate(key)), 1, List.of(), LookupsTest.deafClient());
    }
}
