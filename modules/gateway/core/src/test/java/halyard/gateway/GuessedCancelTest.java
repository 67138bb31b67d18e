package halyard.gateway;

import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A text port has taken the ID that a cancel names for a new's, and it is a refused replace's. */
class GuessedCancelTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final GatewayCore core = venue.startCore();
    private final Session session =
            core.open(Objects.requireNonNull(core.authenticate(TestVenue.KEY)), 1, List.of(), LookupsTest.deafClient());

    @Test
    void itFollowsEveryLinkToItsOrder() {
        Action order = sequence(sell("order", 1, 100));
        Action replaced = replace("replaced", order);
        Action refused = replace("refused", replaced);

        cancelByGuess(replace("refused-too", refused));

        assertThat(venue.shard.books.isOpen(order.account, order.instrument, order.clientId))
                .isFalse();
    }

    @Test
    void itDoesNotGoRoundARingForLong() {
        cancelByGuess(replace("ring", sell("ring", 1, 100)));

        assertThat(venue.shard.in(Site.NORTH).attempts).hasSizeLessThan(50);
    }

    private void cancelByGuess(Action named) {
        Action cancel = cancel("cancel", named);
        cancel.guessesRef = true;
        session.submit(0, cancel, false, Long.MAX_VALUE);
        venue.run(500);
    }

    private Action replace(String id, Action named) {
        return sequence(amend(ActionKind.REPLACE, id, named, 2, 101));
    }

    private Action sequence(Action action) {
        action.session = SessionKey.of(1, 2);
        venue.shard.sequence(action);
        return action;
    }
}
