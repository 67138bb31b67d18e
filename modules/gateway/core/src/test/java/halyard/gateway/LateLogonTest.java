package halyard.gateway;

import static halyard.gateway.TestVenue.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

class LateLogonTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);

    @Test
    void aLogonOnAnOlderConnectionLeavesTheNewerAlone() {
        RawClient predecessor = venue.connect();
        RawClient successor = venue.logOn(1);

        predecessor.logOn(KEY, 1);
        venue.run(50);

        assertThat(predecessor.answers).containsExactly("close UNAVAILABLE");
        assertThat(successor.closed).isFalse();
    }

    @Test
    void anOlderConnectionMayHaveASessionThatIsFreeAgain() {
        RawClient older = venue.connect();
        venue.logOn(1).hangUp();
        venue.run(5);

        older.logOn(KEY, 1);
        venue.run(50);

        assertThat(older.closed).isFalse();
        assertThat(older.symbols).isNotEmpty();
    }

    @Test
    void ofLivingRivalsTheNewestWins() {
        RawClient first = venue.logOn(1);
        RawClient late = venue.connect();
        RawClient second = venue.logOn(1);
        venue.run(5);
        late.logOn(KEY, 1);
        venue.run(5);

        assertThat(first.answers).containsExactly("close SUPERSEDED");
        assertThat(second.closed).isFalse();
    }

    @Test
    void aConnectionThatEndsBehindItsLogonIsNoRival() {
        RawClient successor = venue.logOn(1);
        RawClient dead = venue.connect();

        dead.logOn(KEY, 1);
        dead.hangUp();
        venue.run(50);

        assertThat(successor.answers).containsExactly("close UNAVAILABLE");
    }

    @Test
    @KnownBug("dead-logon-stops-successor")
    void aConnectionThatArrivesLateAndNeverSpeaksAgainIsNoRival() {
        RawClient successor = venue.logOn(1);
        RawClient dead = venue.connect();
        dead.pinging = false;

        dead.logOn(KEY, 1);
        venue.run(2000);

        assertThat(successor.answers).doesNotContain("close SUPERSEDED");
    }
}
