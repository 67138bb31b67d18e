package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.history.StoredHistory;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.Site;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrderTraceTest {
    @TempDir
    Path root = Path.of("");

    @Test
    void anOrderIsFollowedThroughEachChangeByAnyOfItsNames() throws IOException {
        var shard = new TradingShard(root);
        for (Action action : List.of(
                Flow.order(1, "mine", Side.BUY, 10_000, 400),
                Flow.order(3, "mine", Side.BUY, 1, 300),
                Flow.order(2, "hit", Side.SELL, 2000, 400),
                Flow.amend(ActionKind.REDUCE, 1, "less", "mine", 1000, 0),
                Flow.order(2, "offer", Side.SELL, 9000, 405),
                Flow.amend(ActionKind.REPLACE, 1, "up", "mine", 9000, 405),
                Flow.amend(ActionKind.CANCEL, 1, "late", "mine", 0, 0))) {
            shard.trade(List.of(action));
        }
        Replica west = shard.rest().replica(Site.WEST);
        var trace = new OrderTrace(west, TradingShard.GOLD, TradingShard.names(west), note -> {});

        String life = write(trace, new OrderTrace.Name(1, ClientId.of("mine")));

        assertThat(life.lines().skip(1).map(row -> row.split(",", 4)[3]))
                .containsExactly(
                        "1,new,mine,acme,9,1,buy,gtc,100.00,10.000,rested,10.000,0.000,,",
                        "3,maker_fill,mine,acme,9,1,buy,,100.00,2.000,rested,8.000,2.000,2,hit",
                        "4,reduce,less,acme,9,1,buy,,,1.000,rested,7.000,2.000,,",
                        "6,replace,up,acme,9,1,buy,,101.25,9.000,traded,0.000,9.000,,",
                        "6,taker_fill,up,acme,9,1,buy,,101.25,7.000,,,,2,offer",
                        "7,cancel,late,acme,9,,,,,,refused_no_open_order,,,,");
        assertThat(write(trace, new OrderTrace.Name(1, ClientId.of("up")))).isEqualTo(life);
        assertThat(write(trace, trace.nameOf(1))).isEqualTo(life);
        assertThatThrownBy(() -> trace.nameOf(4)).hasMessageContaining("GOLD has no order 4");
        assertThatThrownBy(() -> write(trace, new OrderTrace.Name(4, ClientId.of("mine"))))
                .hasMessageContaining("no action of account 4 on GOLD");
    }

    @Test
    void theIndexFindsEachOrderThatAScanOfTheWholeHistoryFinds() throws IOException {
        Replica replica =
                new TradingShard(root).trade(Flow.random(10, 1500)).rest().replica(Site.NORTH);
        var trace = new OrderTrace(replica, TradingShard.GOLD, TradingShard.names(replica), note -> {});
        List<String> lives = new ArrayList<>();
        List<OrderTrace.Name> names = new ArrayList<>();
        long latestStart = 0;
        try (var events = new Events(replica, TradingShard.GOLD.id(), 0, note -> {})) {
            for (EventReader event = events.event; events.next(); ) {
                var name = new OrderTrace.Name(event.action.account, event.action.clientId.copy());
                if (event.kind == EventKind.ACTION && event.action.kind == ActionKind.NEW && event.position % 3 == 0) {
                    assertThat(trace.nameOf(event.result.sequence)).isEqualTo(name);
                    names.add(name);
                    lives.add(write(trace, name));
                    latestStart = replica.ask(history -> history.index().searchStart(name.account(), 1, name.id()));
                }
            }
        }
        assertThat(latestStart).isGreaterThan(replica.ask(StoredHistory::end) / 2);

        for (Path run : FileTree.files(replica.folder(), "history/ids-")) {
            Files.delete(run);
        }
        for (int i = 0; i < names.size(); i++) {
            assertThat(write(trace, names.get(i))).isEqualTo(lives.get(i));
        }
    }

    @Test
    void aCancelThatCameMuchTooLateIsFoundByItsOwnId() throws IOException {
        var shard = new TradingShard(root)
                .trade(List.of(Flow.order(1, "mine", Side.BUY, 1, 400), Flow.order(2, "hit", Side.SELL, 1, 400)));
        shard.world.runFor((OrderTrace.LATE_SECONDS + 1) * 1000 * TradingShard.MS);
        shard.trade(List.of(Flow.order(2, "unrelated", Side.SELL, 1, 400)));
        shard.trade(List.of(Flow.amend(ActionKind.CANCEL, 1, "late", "mine", 0, 0)))
                .rest();
        List<String> notes = new ArrayList<>();
        var trace = new OrderTrace(
                shard.replica(Site.NORTH),
                TradingShard.GOLD,
                TradingShard.names(shard.replica(Site.NORTH)),
                notes::add);

        assertThat(write(trace, new OrderTrace.Name(1, ClientId.of("mine")))).hasLineCount(3);
        assertThat(notes).singleElement().asString().contains("were not looked for");
        assertThat(write(trace, new OrderTrace.Name(1, ClientId.of("late"))))
                .hasLineCount(4)
                .contains("refused_no_open_order");
    }

    private static String write(OrderTrace trace, OrderTrace.Name name) throws IOException {
        var out = new StringWriter();
        trace.write(name, out);
        return out.toString();
    }
}
