package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TradingState;
import halyard.venue.DirectoryPlan;
import halyard.venue.Instrument;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What operators do to a running venue shows in what is read from its folders. */
class ControlsTest {
    @TempDir
    Path root = Path.of("");

    @Test
    void anInstrumentThatWasListedLaterHasItsOwnStepsAndTheVenuesCancelsEndItsOrders() throws IOException {
        List<Action> orders = List.of(Flow.order(1, "bid", Side.BUY, 30, 7), Flow.order(2, "hit", Side.SELL, 10, 7));
        orders.forEach(order -> order.instrument = 3);
        Replica replica = new TradingShard(root)
                .change(new Setting.Listing(3, "ZINC", "0.5", "0.1"))
                .trade(orders)
                .change(new Setting.Trading(3, TradingState.HALTED))
                .change(new Setting.Block(1, true))
                .replica(Site.SOUTH);

        var trades = new StringWriter();
        var all = new TradeExport.Filter(0, Long.MAX_VALUE, 0);
        new TradeExport(TradingShard.names(replica), all, trades, note -> {}).write(replica, new Mark(0, 0, 0));
        assertThat(trades.toString()).hasLineCount(2).contains(",ZINC,2,1,3.5,1.0,sell,acme,1,bid,1,acme,2,hit,2,");

        Names names = TradingShard.names(replica);
        Instrument zinc = names.instrument("zinc");
        var life = new StringWriter();
        new OrderTrace(replica, zinc, names, note -> {}).write(new OrderTrace.Name(1, ClientId.of("bid")), life);
        assertThat(life.toString()).hasLineCount(4).endsWith(",3,block,,acme,9,1,buy,,,,cancelled,0.0,1.0,,\n");

        assertThat(new PastBook(replica, zinc, 2, note -> {}).sorted()).hasSize(1);
        assertThat(new PastBook(replica, zinc, PastBook.LATEST, note -> {}).sorted())
                .isEmpty();
        assertThat(Verifier.verify(replica).findings()).isEmpty();
    }

    @Test
    void aGatewaysChangeOfAccountsIsNoPartOfTheCommandAroundIt() throws IOException {
        List<Setting> halts = IntStream.rangeClosed(1, 2400)
                .<Setting>mapToObj(id -> new Setting.Trading(id, TradingState.HALTED))
                .toList();
        Setting.Accounts firm = DirectoryPlan.of(TradingShard.VENUE).accounts().get(0);
        Replica replica = new TradingShard(root)
                .define(firm, TradingShard.GOLD.toListing(), new Setting.Seeded(1))
                .changeBeside(halts, new Setting.Access(firm.firm(), "gateway", 1, firm.first(), firm.first()))
                .replica(Site.SOUTH);

        var rows = new StringWriter();
        new ControlExport(TradingShard.names(replica), rows, note -> {}).write(replica, 0, Long.MAX_VALUE);

        assertThat(rows.toString()).hasLineCount(1 + halts.size()).doesNotContain(",other,");
    }

    @Test
    void aChangeToTheDirectoryThatAGatewayBringsBackHasARowWithNoOperator() throws IOException {
        var directory = new Directory();
        directory.append(new DirectoryChange.Listed(TradingShard.GOLD.toListing(), 0, false));
        directory.append(new DirectoryChange.Complete(0));
        var shard = new TradingShard(root).define(directory.changesAfter(0).toArray(Setting[]::new));
        directory.append(new DirectoryChange.Listed(new Setting.Listing(3, "ZINC", "0.5", "0.1"), 0, false));
        directory.append(new DirectoryChange.Complete(1));
        Replica replica =
                shard.define(directory.changesAfter(2).toArray(Setting[]::new)).replica(Site.SOUTH);

        var rows = new StringWriter();
        new ControlExport(TradingShard.names(replica), rows, note -> {}).write(replica, 0, Long.MAX_VALUE);

        assertThat(rows.toString()).contains("Z,,listed,ZINC,").hasLineCount(2);
    }

    @Test
    void anUnsignedListingFromBeforeTheSeedWasAnOperatorsAndASettingWithoutAListingIsShownById() throws IOException {
        Replica replica = new TradingShard(root)
                .define(new Setting.Listing(3, "ZINC", "0.5", "0.1"))
                .define(
                        DirectoryPlan.of(TradingShard.VENUE).accounts().get(0),
                        TradingShard.GOLD.toListing(),
                        new Setting.Seeded(1))
                .change(new Setting.Trading(9, TradingState.HALTED))
                .replica(Site.SOUTH);

        var rows = new StringWriter();
        new ControlExport(TradingShard.names(replica), rows, note -> {}).write(replica, 0, Long.MAX_VALUE);

        assertThat(rows.toString()).hasLineCount(3).contains("Z,,listed,ZINC,", ",halted,unlisted-9,");
    }
}
