package halyard.gateway;

import static halyard.gateway.TestVenue.KEY;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** How soon a connection loses its session to a living rival, and how soon it is told. */
class SupersededTest {
    private static final long UNSAID = 0;

    private final TestVenue venue = new TestVenue(Site.NORTH);

    @Test
    void itIsNotStoppedByALogonThatItsOwnProgramHasGivenUp() {
        RawClient wanted = logOn(1);
        RawClient stray = logOn(1);
        stray.pinging = false;
        venue.run(2000);

        assertThat(wanted.answers).containsExactly("close UNAVAILABLE");
    }

    @Test
    void itIsToldAtOnceIfBothSayWhenTheyStarted() {
        RawClient first = logOn(1);
        RawClient second = logOn(2);

        assertThat(first.answers).containsExactly("close SUPERSEDED");
        assertThat(second.closed).isFalse();
    }

    @Test
    void otherwiseAsSoonAsItsRivalHasShownThatItLives() {
        RawClient first = logOn(UNSAID);
        RawClient second = logOn(UNSAID);
        venue.run(100);

        second.submit(sell("alive", 1, 100));
        venue.run(5);

        assertThat(first.answers).containsExactly("close SUPERSEDED");
    }

    @Test
    void untilThenItNeitherActsNorGetsReports() {
        RawClient first = logOn(UNSAID);
        RawClient second = logOn(UNSAID);

        first.submit(sell("stale", 1, 100));
        second.submit(sell("fresh", 1, 100));
        venue.run(600);

        assertThat(venue.shard.in(Site.NORTH).attempts).hasSize(1);
        assertThat(second.answers).singleElement().asString().contains("fresh");
        assertThat(first.answers).containsExactly("close SUPERSEDED");
    }

    private RawClient logOn(long startedMicros) {
        RawClient client = venue.connect();
        client.startedMicros = startedMicros;
        client.logOn(KEY, 1);
        venue.run(5);
        return client;
    }
}
