package halyard.gateway;

import static halyard.gateway.ReportsTest.numbers;
import static halyard.gateway.TestVenue.amend;
import static halyard.gateway.TestVenue.buy;
import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.reports.Cursor;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedTest {
    private final TestVenue venue = new TestVenue(Site.SOUTH);
    private final RawClient trader = venue.logOn(1);
    private final RawClient watcher = venue.logOn(TestVenue.OTHER_KEY, 0);

    @Test
    void everySequenceNumberHasAnUpdate() {
        watcher.subscribe(false, List.of());
        venue.run(1);
        Action ask = sell("a", 10, 101);
        Action bid = buy("b", 20, 100);
        List.of(
                        ask,
                        bid,
                        amend(ActionKind.REDUCE, "r", ask, 2, 0),
                        amend(ActionKind.REPLACE, "p", bid, 20, 101),
                        cancel("c1", ask),
                        cancel("c2", bid))
                .forEach(trader::submit);
        venue.run(200);

        assertThat(watcher.feed)
                .containsExactly(
                        "1 #1, ADD 1 SELL 10@101",
                        "1 #2, ADD 2 BUY 20@100",
                        "1 #3, RESIZE 1 SELL 8@0",
                        "1 #4, REMOVE 2 BUY 0@0, TRADE 1 SELL 8@101, ADD 2 BUY 12@101",
                        "1 #5",
                        "1 #6, REMOVE 2 BUY 0@0");
        assertThat(watcher.feedPosition).isEqualTo(7);
        assertThat(watcher.answers).isEmpty();
    }

    @Test
    void aSubscriberHearsOnlyItsInstrumentsAndOnlyWhileSubscribed() {
        watcher.subscribe(true, List.of(3, 3));
        watcher.subscribe(false, List.of(9));
        venue.run(5);
        sellOnEveryInstrument("a");
        watcher.send(watcher.unsubscription());
        venue.run(1);
        sellOnEveryInstrument("b");

        assertThat(watcher.feed).containsExactly("snapshot at 1", "3 #1, ADD 1 SELL 1@100");
        assertThat(watcher.answers).containsExactly("invalid: there is no such instrument");
        assertThat(watcher.feedPosition).isEqualTo(-1);
    }

    @Test
    void aSnapshotThatFailsStartsAgainAndThenMeetsTheFeed() {
        venue.restElsewhere(2, "m", 3000);
        venue.shard.in(Site.SOUTH).failures = 1;
        watcher.subscribe(true, List.of(1));
        for (int i = 0; i < 100; i++) {
            trader.submit(buy("b" + i, 3, 100));
            venue.run(1);
        }
        venue.run(100);

        assertThat(watcher.feed).filteredOn(line -> line.startsWith("snapshot")).hasSize(2);
        assertThat(watcher.sequences).isEqualTo(numbers(watcher.sequences.get(0), 3100));
        assertThat(List.copyOf(watcher.book.keySet())).isEqualTo(numbers(301, 3000));
    }

    @Test
    void aFeedResumesFromItsCursor() {
        venue.restElsewhere(2, "m", 3000);
        venue.run(20);
        watcher.subscribe(true, List.of(1), new Cursor(0, 101, 0));
        venue.run(200);

        assertThat(watcher.sequences).isEqualTo(numbers(101, 3000));
    }

    @Test
    void heartbeatsKnowSequencesFromBeforeTheGatewayStarted() {
        venue.restElsewhere(2, "m", 5);
        venue.restartGateway();
        RawClient late = venue.logOn(0);
        late.subscribe(false, List.of(1, 2));
        venue.run(1200);

        assertThat(late.feed).isEmpty();
        assertThat(late.feedHeartbeats).containsExactly("1 #5", "2 #0");
    }

    @Test
    void aBusyInstrumentNeedsNoHeartbeat() {
        watcher.subscribe(false, List.of(1, 3));
        for (int i = 0; i < 12; i++) {
            trader.submit(sell("a" + i, 1, 100));
            venue.run(100);
        }

        assertThat(watcher.feedHeartbeats).containsExactly("3 #0");
    }

    private void sellOnEveryInstrument(String id) {
        for (int instrument = 1; instrument <= 4; instrument++) {
            Action action = sell(id, 1, 100);
            action.instrument = instrument;
            trader.submit(action);
        }
        venue.run(200);
    }
}
