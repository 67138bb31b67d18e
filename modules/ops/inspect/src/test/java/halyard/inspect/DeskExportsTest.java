package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.Site;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How an operator's cancels and busts show in the exports. */
class DeskExportsTest {
    private static final MarketControl.Party SELLER =
            new MarketControl.Party(1, SessionKey.of(1, 9), ClientId.of("s"), 1);
    private static final MarketControl.Party BUYER =
            new MarketControl.Party(2, SessionKey.of(1, 9), ClientId.of("b"), 2);
    private static final MarketControl.Bust BUST =
            new MarketControl.Bust(1, 2, 0, 9, 3, 400, 10, Side.BUY, BUYER, SELLER);

    private final StringWriter out = new StringWriter();
    private final TradingShard shard;
    private final Replica replica;

    DeskExportsTest(@TempDir Path root) {
        shard = new TradingShard(root)
                .trade(List.of(Flow.order(1, "s", Side.SELL, 10, 400), Flow.order(2, "b", Side.BUY, 10, 400)));
        replica = shard.replica(Site.SOUTH);
    }

    @Test
    void aFirmsIdInAControlsDetailStaysText() throws IOException {
        shard.trade(List.of(Flow.order(1, "a;=1+1", Side.SELL, 10, 400))).change(cancelOf("a;=1+1"));

        assertThat(controls()).containsExactly("cancel,GOLD,account=1 id=a;'=1+1");
    }

    @Test
    void whatTheShardDeclinedIsNoChange() throws IOException {
        shard.trade(List.of(Flow.order(1, "open", Side.SELL, 10, 400)));
        List.of(cancelOf("s"), cancelOf("open"), cancelOf("open"), BUST, BUST).forEach(shard::change);

        assertThat(controls()).containsExactly("cancel,GOLD,account=1 id=open", "bust,GOLD,sequence=2 fill=1");
    }

    @Test
    void norIsACopyOfATripThatItHadObeyed() throws IOException {
        IntStream.of(5, 5, 4, 6).forEach(trip -> shard.change(new MarketControl.PullQuotes(trip, 1, trip)));

        assertThat(controls()).containsExactly("quotes_pulled,,account=5", "quotes_pulled,,account=6");
    }

    @Test
    void aBustIsNotCountedAsATrade() throws IOException {
        shard.change(BUST);
        var export = new TradeExport(
                TradingShard.names(replica), new TradeExport.Filter(0, Long.MAX_VALUE, 0), out, note -> {});

        export.write(replica, new Mark(0, 0, 0));

        assertThat(export.count()).isEqualTo(1);
        assertThat(out.toString()).contains(",GOLD,2,1,100.00,0.010,", ",GOLD,2,1,100.00,-0.010,");
    }

    /** The bust is past the index, in a young run, or in a slice. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200, 3000})
    void aTraceHasABustHoweverLateItCame(int ordersAfterIt) throws IOException {
        shard.world.runFor(20_000 * TradingShard.MS);
        shard.trade(bids("before-", 600))
                .change(BUST)
                .trade(bids("after-", ordersAfterIt))
                .rest();

        for (MarketControl.Party party : List.of(SELLER, BUYER)) {
            var life = new StringWriter();
            new OrderTrace(replica, TradingShard.GOLD, TradingShard.names(replica), note -> {})
                    .write(new OrderTrace.Name(party.account(), party.id()), life);
            assertThat(life.toString()).containsOnlyOnce(",bust," + party.id() + ",");
        }
    }

    private List<String> controls() throws IOException {
        new ControlExport(TradingShard.names(replica), out, note -> {}).write(replica, 0, Long.MAX_VALUE);
        return out.toString()
                .lines()
                .skip(1)
                .map(line -> String.join(",", List.of(line.split(",", -1)).subList(2, 5)))
                .toList();
    }

    private static MarketControl cancelOf(String id) {
        return new MarketControl.Cancel(1, 1, ClientId.of(id), 0);
    }

    private static List<Action> bids(String stem, int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> Flow.order(3, stem + number, Side.BUY, 1, 1))
                .toList();
    }
}
