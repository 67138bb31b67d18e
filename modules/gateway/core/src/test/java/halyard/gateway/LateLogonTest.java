package halyard.gateway;

import static halyard.gateway.TestVenue.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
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
        venue.run(600); // The newest pings.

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
    void aConnectionThatArrivesLateAndNeverSpeaksAgainIsNoRival() {
        RawClient successor = logOnAs(2);
        RawClient dead = venue.connect();
        dead.startedMicros = 1;
        dead.pinging = false;

        dead.logOn(KEY, 1);
        venue.run(2000);

        assertThat(successor.answers).isEmpty();
    }

    @Test
    void norIsOneThatDoesNotSayWhenItStarted() {
        RawClient successor = venue.logOn(1);
        RawClient dead = venue.connect();
        dead.pinging = false;

        dead.logOn(KEY, 1);
        venue.run(2000);

        assertThat(successor.answers).containsExactly("close UNAVAILABLE");
    }

    @Test
    void notByTwoOfThemEither() {
        RawClient successor = venue.logOn(1);
        for (int i = 0; i < 2; i++) {
            RawClient dead = venue.connect();
            dead.pinging = false;
            dead.logOn(KEY, 1);
            venue.run(50);
        }
        venue.run(2000);

        assertThat(successor.answers).containsExactly("close UNAVAILABLE");
    }

    @Test
    void ofThreeLivingRivalsTwoAreStopped() {
        RawClient first = venue.logOn(1);
        RawClient second = venue.logOn(1);
        RawClient third = venue.logOn(1);
        venue.run(2000);

        assertThat(first.answers).containsExactly("close SUPERSEDED");
        assertThat(second.answers).containsExactly("close SUPERSEDED");
        assertThat(third.closed).isFalse();
    }

    @Test
    void onlyAFewOfASessionsConnectionsWaitToBeTold() {
        List<RawClient> clients = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            clients.add(venue.logOn(1));
            clients.get(i).pinging = false;
        }
        venue.run(20);

        assertThat(clients).filteredOn(client -> !client.closed).hasSize(9);
        assertThat(clients).flatMap(client -> client.answers).containsOnly("close UNAVAILABLE");
    }

    @Test
    void aClientHasHeartbeatsUntilItsRivalHasShownThatItLives() {
        RawClient older = venue.logOn(1);
        RawClient newer = venue.logOn(1);
        newer.pinging = false;

        for (int ms = 0; ms < 900; ms += 150) {
            older.reachable = false;
            venue.run(150);
            assertThat(older.reachable).isTrue();
        }
        assertThat(older.closed).isFalse();
        newer.pinging = true;
        venue.run(500);

        assertThat(older.answers).containsExactly("close SUPERSEDED");
    }

    @Test
    void anOlderClientIsStoppedOnceTheNewerHasShownThatItLives() {
        RawClient newer = logOnAs(2);
        RawClient older = logOnAs(1);
        venue.run(1200);
        RawClient olderAgain = logOnAs(1);

        assertThat(older.answers).containsExactly("close UNAVAILABLE");
        assertThat(olderAgain.answers).containsExactly("close SUPERSEDED");
        assertThat(newer.closed).isFalse();
    }

    @Test
    void aSuccessorWhoseClockIsBehindIsNotStoppedByADeadHolder() {
        logOnAs(2).pinging = false;
        RawClient first = logOnAs(1);
        venue.run(500);
        RawClient second = logOnAs(1);
        venue.run(1100);
        RawClient third = logOnAs(1);

        assertThat(first.answers).containsExactly("close UNAVAILABLE");
        assertThat(second.answers).containsExactly("close UNAVAILABLE");
        assertThat(third.closed).isFalse();
    }

    private RawClient logOnAs(long startedMicros) {
        RawClient client = venue.connect();
        client.startedMicros = startedMicros;
        client.logOn(KEY, 1);
        venue.run(5);
        return client;
    }
}
