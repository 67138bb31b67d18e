package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.OriginCode;
import halyard.journal.Journal;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two programs send one ID with one tag on one session. Only the one whose attempt was sequenced may hear that it was. */
final class EqualTagsTest extends PlainScenario {
    private static final long TAG = 7;

    @Test
    void ofTwoSharers() {
        PlainClient far = share(Site.WEST);
        PlainClient near = share(Site.NORTH);

        race(far, near);

        assertThat(near.isAckOwn).isTrue();
        assertThat(far.isAckOwn).isFalse();
        assertThat(far.ackOrigin).isEqualTo(OriginCode.OTHER);
    }

    @Test
    void ofANewProgramAndTheOneThatItIsAboutToDisplace() {
        PlainClient earlier = logOnWithOrder(Site.NORTH);
        PlainClient later = logOn(Site.WEST);

        race(later, earlier);

        assertThat(earlier.isAckOwn).isTrue();
        assertThat(later.isAckOwn).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ofTheHolderAndADisplacedProgramsCancel(boolean isResubmitted) {
        PlainClient earlier = logOnWithOrder(Site.WEST);
        PlainClient later = logOn(Site.NORTH);
        earlier.attemptTag = TAG;
        earlier.cancel("both", "order");
        later.buy("first");
        later.awaitAnswer("first");
        run(5);
        Journal journal = venue.replica(Site.NORTH, 0).replica().journal();
        long end = journal.end();
        world.runUntil(() -> journal.end() > end, SimulatedVenue.SECOND); // The cancel from West is not yet final.

        later.attemptTag = TAG;
        later.resubmits = isResubmitted;
        later.cancel("both", "order");
        run(200);

        assertThat(later.ackOrigin).isEqualTo(OriginCode.OTHER);
        assertThat(later.isAckOwn).isFalse();
    }

    /** Its gateway has no word from the primary, and reads its own site's replica. */
    @Test
    void aDisplacedProgramHearsNoneOfItsSuccessorsAcks() {
        PlainClient earlier = logOnWithOrder(Site.WEST);
        PlainClient later = logOn(Site.NORTH);
        network.cut(NORTH, WEST);
        later.buy("first");
        later.awaitAnswer("first");
        later.buy("second");
        run(1000);

        assertThat(earlier.heard).noneMatch(line -> line.startsWith("first") || line.startsWith("second"));
        assertThat(earlier.closeCause).isEqualTo(CloseCode.SUPERSEDED);
    }

    private void race(PlainClient loser, PlainClient winner) {
        loser.attemptTag = TAG;
        winner.attemptTag = TAG;
        loser.buy("both");
        winner.buy("both");
        run(500);
    }
}
