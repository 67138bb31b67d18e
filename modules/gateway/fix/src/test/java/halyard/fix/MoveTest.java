package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MoveTest extends SharedVenue {
    private static final String PASSED = "a later connection of the session has acted";
    private static final long AHEAD = 1L << 60;

    @Test
    void aLogonOutranksALibraryThatHasReconnectedSinceItLastActed() {
        int session = venue().newSession();
        assertThat(venue().sendOrderOutsideFix(session, AHEAD)).isEqualTo("acked");

        assertThat(orderBehindALaterLogon(session, AHEAD + 5)).isEqualTo(PASSED);
    }

    @Test
    void aLogonOutranksAnEarlierLibraryThatHasNotActed() {
        long startedMicros = (System.currentTimeMillis() - 1000) * 1000;

        assertThat(orderBehindALaterLogon(venue().newSession(), startedMicros)).isEqualTo(PASSED);
    }

    @Test
    void evenIfThatOnesClockIsAhead() {
        assertThat(orderBehindALaterLogon(venue().newSession(), AHEAD)).isEqualTo(PASSED);
    }

    @Test
    void aLogonOutranksAnInventedGenerationThatHasReachedNoShard() {
        long startedMicros = (System.currentTimeMillis() - 1000) * 1000;

        assertThat(orderBehindALaterLogon(venue().newSession(), startedMicros, false))
                .isEqualTo(PASSED);
    }

    @Test
    void evenIfThatGenerationIsAheadOfTheClock() {
        assertThat(orderBehindALaterLogon(venue().newSession(), AHEAD, false)).isEqualTo(PASSED);
    }

    @Test
    void logonsKeepTheirOrderOnAShardThatWasAwayForThem(@TempDir Path folder) throws InterruptedException {
        try (var venue = new TestVenue(folder)) {
            assertThat(venue.sendOrderOutsideFix(71, 1000)).isEqualTo("acked");
            for (Site site : List.of(NORTH, SOUTH)) {
                try (var other = venue.trader(site)) {
                    other.ask(order("a-" + site, 1, "S2", "buy", "1", "5")).has("150=0");
                }
            }
            venue.restartEnginesWith(List.of(1));
            try (var old = RawClient.loggedOn(venue.address(NORTH), ACME_KEY, 71);
                    var next = RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, 71)) {
                // So the earlier logon is the last to reach the shard.
                CompletableFuture<Boolean> thaw = venue.freezeGateway(NORTH);
                try {
                    List.of(Site.values()).forEach(site -> venue.startEngine(site, List.of(0)));
                    answerOnceShardIsBack(next, "first").has("150=0|11=first");
                } finally {
                    thaw.complete(true);
                }

                assertThat(venue.sendOrderOutsideFix(71, 1000)).isEqualTo(PASSED);
                answerOnceShardIsBack(old, "late").has("35=5").says("a later connection");
                enter(next, "second");
            }
        }
    }

    @Test
    void whatAFrozenGatewayHadNotReadIsNotSequencedBehindTheNextConnection() throws InterruptedException {
        String symbol = venue().newSymbol();
        try (var old = venue().trader(SOUTH);
                var next = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, old.session)) {
            CompletableFuture<Boolean> thaw = venue().freezeGateway(SOUTH);
            try {
                old.send(order("first", 1, symbol, "buy", "1", "5"));
                next.ask(order("second", 1, symbol, "buy", "1", "5")).has("150=0|11=second");
            } finally {
                thaw.complete(true);
            }

            // The gateway may hear of the next connection before it reads the order.
            Received message = old.next();
            for (; !message.get(35).equals("5"); message = old.next()) {
                message.has(message.get(35).equals("j") ? "379=first|20020=OVERLOAD" : "35=8|11=second");
            }
            message.has("58=" + PASSED);
            next.ask(order("first", 1, symbol, "buy", "2", "5")).has("150=0|11=first|38=2.0");
        }
    }

    /** On the first shard. It skips the reports of the session's other orders. */
    private static void enter(RawClient client, String id) {
        Received answer = client.ask(order(id, 1, "S1", "buy", "1", "5"));
        while (answer.get(11).startsWith("other-")) {
            answer = client.next();
        }
        answer.has("150=0|11=" + id);
    }

    /** Sends an order to the first shard until that is back. It skips the reports of the session's other orders. */
    private static Received answerOnceShardIsBack(RawClient client, String id) {
        String order = order(id, 1, "S1", "buy", "1", "5");
        Received answer = client.ask(order);
        while (!answer.get(35).equals("5")
                && !(answer.get(35).equals("8") && answer.get(11).equals(id))) {
            answer = answer.get(35).equals("j") ? client.ask(order) : client.next();
        }
        return answer;
    }

    private String orderBehindALaterLogon(int session, long generation) {
        return orderBehindALaterLogon(session, generation, true);
    }

    private String orderBehindALaterLogon(int session, long generation, boolean awaitsShard) {
        return venue().sendOrderOutsideFix(session, generation, awaitsShard, () -> {
            try (var next = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, session)) {
                enter(next, "later-" + session);
            }
        });
    }
}
