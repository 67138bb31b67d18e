package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarketStepsTest {
    @TempDir
    Path root = Path.of("");

    @Test
    void everyReaderFollowsAnAuctionAStopACutAndABust() throws IOException {
        var buyer = new MarketControl.Party(2, SessionKey.of(1, 9), ClientId.of("market"), 2);
        var seller = new MarketControl.Party(1, SessionKey.of(1, 9), ClientId.of("ice"), 1);
        Replica replica = new TradingShard(root)
                .change(new MarketControl.StartCall(1, CallKind.OPENING, 600_000_000, TradingState.OPEN, false))
                .trade(List.of(
                        with(Flow.order(1, "ice", Side.SELL, 9000, 400), terms -> terms.peak = 1000),
                        with(
                                Flow.order(2, "market", Side.BUY, 2000, Action.MARKET_PRICE),
                                terms -> terms.auctionOnly = true),
                        with(Flow.order(3, "stop", Side.BUY, 1500, 401), terms -> terms.stopPrice = 400)))
                .change(new MarketControl.Uncross(1))
                .trade(List.of(with(
                        Flow.order(1, "own", Side.BUY, 500, 400), terms -> terms.selfTrade = SelfTradeMode.DECREMENT)))
                .change(new MarketControl.Bust(1, 4, 0, 9, 3, 400, 2000, Side.BUY, buyer, seller))
                .replica(Site.SOUTH);
        Names names = TradingShard.names(replica);

        var out = new StringWriter();
        new PastBook(replica, TradingShard.GOLD, 3, note -> {}).write(names, out);
        assertThat(cells(out, 0, 1, 2, 3, 8, 9))
                .containsExactly(
                        "buy,,2.000,0.000,market,",
                        "sell,100.00,9.000,0.000,ice,",
                        "buy,100.25,1.500,0.000,stop,100.00");
        new PastBook(replica, TradingShard.GOLD, 7, note -> {}).write(names, out);
        assertThat(cells(out, 0, 1, 2, 3, 5)).containsExactly("sell,100.00,5.000,1.500,5");

        new TradeExport(names, new TradeExport.Filter(0, Long.MAX_VALUE, 0), out, note -> {})
                .write(replica, new Mark(0, 0, 0));
        assertThat(cells(out, 2, 3, 5, 9, 13))
                .containsExactly(
                        "4,1,2.000,ice,market", "5,1,1.000,ice,stop", "5,2,0.500,ice,stop", "4,1,-2.000,ice,market");

        new OrderTrace(replica, TradingShard.GOLD, names, note -> {}).write(new OrderTrace.Name(1, seller.id()), out);
        assertThat(cells(out, 3, 4, 12))
                .containsExactly(
                        "1,new,9.000",
                        "4,maker_fill,2.000",
                        "5,maker_fill,1.000",
                        "5,maker_fill,0.500",
                        "6,self_trade,0.500",
                        "7,bust,2.000");
        new OrderTrace(replica, TradingShard.GOLD, names, note -> {})
                .write(new OrderTrace.Name(3, ClientId.of("stop")), out);
        assertThat(cells(out, 4, 10, 13))
                .containsExactly("new,gtc stop=100.00,parked", "trigger,,traded", "taker_fill,,", "taker_fill,,");

        new ControlExport(names, out, note -> {}).write(replica, 0, Long.MAX_VALUE);
        assertThat(cells(out, 2, 3, 4))
                .containsExactly(
                        "call,GOLD,kind=opening seconds=600 then=open", "uncross,GOLD,", "bust,GOLD,sequence=4 fill=1");

        var findings = new ArrayList<String>();
        var order = new EventOrder(findings::add, new EventOrder.Counts(0, 0, 0, 0, Map.of()));
        try (var blocks = new Blocks(replica, 0, note -> {})) {
            while (blocks.next()) {
                order.check(blocks.buffer(), blocks.block());
            }
        }
        assertThat(findings).isEmpty();
        assertThat(order.counts().actions()).isEqualTo(7);
    }

    /** Takes the rows that have been written. */
    private static List<String> cells(StringWriter out, int... columns) {
        String text = out.toString();
        out.getBuffer().setLength(0);
        return text.lines()
                .skip(1)
                .map(line -> String.join(
                        ",",
                        IntStream.of(columns)
                                .mapToObj(column -> line.split(",", -1)[column])
                                .toList()))
                .toList();
    }

    private static Action with(Action action, Consumer<OrderTerms> change) {
        var terms = new OrderTerms();
        change.accept(terms);
        action.setTerms(terms);
        return action;
    }
}
