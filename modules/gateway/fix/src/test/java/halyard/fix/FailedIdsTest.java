package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Replaces of the order "a" are rejected in North, and the session cancels it in South by the first of their IDs. */
class FailedIdsTest extends SharedVenue {
    /** By MsgSeqNum, which is also in each one's ClOrdID. */
    private final TreeMap<Long, String> rejected = new TreeMap<>();

    @AfterEach
    void liftTheLimit() {
        rejected.clear();
        venue().operator().change(List.of(new Setting.Rate(1, 0)));
    }

    @Test
    void theShardHasTheLatest() {
        cancelAfterAReset(3);
    }

    @Test
    void aResetLosesNoneOfTheOthers() {
        cancelAfterAReset(40);
    }

    @Test
    void norOneOfAnotherSessionsOrder() {
        String symbol = venue().newSymbol();
        try (var owner = venue().trader(WEST)) {
            owner.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
        }
        RawClient first = venue().trader(NORTH);
        rejectReplaces(first, symbol, 3);
        first.logOut();

        try (var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session)) {
            again.ask(cancel(symbol)).has("150=4|20010=a");
        }
    }

    @Test
    void anIdThatHasFailedAgainNamesItsLaterOrderEvenAtItsFirstGateway() {
        String symbol = venue().newSymbol();
        RawClient first = venue().trader(NORTH);
        first.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
        first.ask(order("z", 1, symbol, "buy", "1", "5")).has("150=0");
        rejectReplaces(first, symbol, 10);
        first.logOut();

        RawClient second = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session);
        while (!isRejected(second, rejected.firstEntry().getValue().replace("41=a", "41=z"))) {
            rejected.pollFirstEntry();
        }
        second.logOut();

        try (var third = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, first.session)) {
            third.ask(cancel(symbol)).has("150=4|20010=z");
        }
    }

    private void cancelAfterAReset(int rejects) {
        String symbol = venue().newSymbol();
        RawClient first = logOutAfterRejects(symbol, rejects);

        try (var again = RawClient.loggedOn(venue().address(SOUTH), ACME_KEY, first.session)) {
            again.ask(cancel(symbol)).has("150=4|20010=a");
        }
    }

    @Test
    void theClientIsAskedForWhatTheShardHasNoRoomForAndGetsNoSecondAnswer() {
        String symbol = venue().newSymbol();
        RawClient first = logOutAfterRejects(symbol, 700);

        try (var again = new RawClient(venue().address(SOUTH), first.session)) {
            again.number = first.number;
            // Those are the oldest, unless the log fell so far behind that it left later ones out.
            long wanted = Long.parseLong(
                    again.logOn(ACME_KEY, "789=999|20037=Y").has("35=A").get(789));
            assertThat(rejected).containsKey(wanted);
            long next = again.number;
            again.number = wanted;
            again.send(rejected.get(wanted) + "|43=Y");
            again.send("35=4|43=Y|123=Y|36=" + next);
            again.number = next;

            again.send(cancel(symbol));

            again.next().has("150=4|20010=a");
        }
    }

    private RawClient logOutAfterRejects(String symbol, int count) {
        RawClient client = venue().trader(NORTH);
        client.ask(order("a", 1, symbol, "buy", "1", "5")).has("150=0");
        rejectReplaces(client, symbol, count);
        client.clock = () -> "20990101-00:00:00.000";
        client.logOut();
        return client;
    }

    private void rejectReplaces(RawClient client, String symbol, int count) {
        venue().operator().change(List.of(new Setting.Rate(1, 1)));
        while (rejected.size() < count) {
            long number = client.number;
            String replace = "35=G|11=" + idOf(number) + "|41=a|1=1|40=2|38=1|44=6|55=" + symbol;
            if (isRejected(client, replace)) {
                rejected.put(number, replace);
            }
        }
    }

    private static boolean isRejected(RawClient client, String replace) {
        client.send(replace);
        return client.next().get(20020).equals("RATE_LIMIT");
    }

    private static String idOf(long number) {
        return "r%035d".formatted(number);
    }

    private String cancel(String symbol) {
        return "35=F|11=c|1=1|41=" + idOf(rejected.firstKey()) + "|55=" + symbol;
    }
}
