package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A session keeps two connections open. Only its sharers may both go on. */
final class StandbyConnectionTest extends PlainScenario {
    @ParameterizedTest
    @EnumSource(names = {"NORTH", "SOUTH"})
    void whatTheMainOneLeftInTheNetworkStaysBehindALaterStandby(Site standbysSite) {
        PlainClient main = logOnWithOrder(Site.NORTH);
        PlainClient standby = logOn(standbysSite);
        run(1200);
        buy(main, "while the standby only pings");

        assertMoveKeepsOrder(main, standby);
    }

    @ParameterizedTest
    @EnumSource(names = {"NORTH", "SOUTH"})
    void anEarlierStandbyHearsTheReportsAndIsEndedIfItActs(Site standbysSite) {
        PlainClient standby = logOn(standbysSite);
        PlainClient main = logOnWithOrder(Site.NORTH);
        run(1200);

        standby.replace("first", "order");
        run(100);

        assertThat(standby.heard).contains("order RESTED");
        assertThat(standby.closeCause).isEqualTo(CloseCode.SUPERSEDED);
        assertThat(main.heard).containsExactly("order RESTED");
    }

    @Test
    void leavingOneOfTwoBusyConnectionsWithoutAPause() {
        PlainClient one = logOnWithOrder(Site.WEST);
        PlainClient other = logOn(Site.SOUTH);
        keepBusy("busy", 50, one, other);

        one.replace("first", "order");
        one.close();
        other.replace("second", "order");

        assertOnlyTheSecondIsSequenced(other);
    }

    @Test
    void sharersAreNeverShedBesideEachOtherOrAHolder() {
        PlainClient[] all = {share(Site.NORTH), logOn(Site.NORTH), share(Site.WEST)};

        keepBusy("busy", 2000, all);
        run(200);

        assertThat(all)
                .flatExtracting(client -> client.heard)
                .hasSize(3 * 3 * 40)
                .allMatch(line -> line.endsWith("RESTED"));
    }

    /** Its rank is the highest, though its client has long moved on. */
    @ParameterizedTest
    @EnumSource(names = {"NORTH", "SOUTH"})
    void aLogonThatIsReadLateStopsNobodyWithWhatCameBehindIt(Site successorsSite) {
        PlainClient live = logOnWithOrder(successorsSite);
        PlainClient stale = new PlainClient(venue, Site.NORTH, Site.COUNT + 5, 1, OptionalLong.empty(), client -> {
            client.cancelOnDisconnect(500);
            client.buy("early");
        });
        stale.stopPinging();
        assertThat(stale.awaitAnswer("early")).isEqualTo("early RESTED");
        run(200);

        buy(live, "later");
        var asSharers = new ArrayList<String>();
        HistoryReader.read(venue, 0, event -> {
            if (event.beginsAnswer() && event.action.isShared) {
                asSharers.add(event.action.clientId.toString());
            }
        });
        assertThat(asSharers).containsExactly("early");
    }

    private void keepBusy(String stem, int forMs, PlainClient... clients) {
        for (int ms = 0; ms < forMs; ms += 50) {
            for (PlainClient client : clients) {
                client.buy(stem + client.zone + "-" + ms);
            }
            run(50);
        }
    }

    private void assertMoveKeepsOrder(PlainClient fromNorth, PlainClient to) {
        network.block(fromNorth.zone, NORTH);
        fromNorth.replace("first", "order");
        fromNorth.cancelAll("first of all");
        fromNorth.close();

        to.replace("second", "order");
        to.awaitAnswer("second");
        network.heal();

        assertOnlyTheSecondIsSequenced(to);
    }

    private void assertOnlyTheSecondIsSequenced(PlainClient client) {
        run(3000);
        assertThat(client.heard)
                .filteredOn(line -> line.matches("(first|second) .*|order MASS_CANCEL"))
                .containsExactly("second RESTED");
    }

    private static void buy(PlainClient client, String id) {
        client.buy(id);
        assertThat(client.awaitAnswer(id)).endsWith("RESTED");
    }
}
