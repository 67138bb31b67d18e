package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Control;
import halyard.orders.FeatureLevel;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an event says of its order, so that FIX need not read the history for it. */
class EarlierEventsTest {
    private static final Predicate<EventReader> HAS_PRICE = event -> event.result.orderPrice > 0;
    private static final Predicate<EventReader> HAS_AVERAGE_PRICE =
            event -> event.result.filledQuantity == 0 || event.result.trail.value.isKnown();

    @Test
    void aCancelHasItsOrdersPrice(@TempDir Path folder) throws IOException {
        assertThat(testCancels(FeatureLevel.DESCRIBED_ORDERS, folder, HAS_PRICE))
                .containsOnly(true);
    }

    @Test
    void aCancelHasItsOrdersAveragePrice(@TempDir Path folder) throws IOException {
        assertThat(testCancels(FeatureLevel.TRAILS, folder, HAS_AVERAGE_PRICE)).containsOnly(true);
    }

    @Test
    void aBustHasItsOpenOrdersQuantities() {
        assertThat(quantitiesAtABust(FeatureLevel.DESCRIBED_BUSTS)).containsExactly("70 open, 0 filled");
    }

    /** An order for 100 trades 30, which is then busted. */
    private static List<String> quantitiesAtABust(int level) {
        var busts = new ArrayList<Control>();
        var told = new ArrayList<String>();
        var shard = new OfflineShard(level, event -> {
            if (event.kind == EventKind.FILL) {
                busts.add(event.bustOfFill(0));
            } else if (event.kind == EventKind.BUST) {
                OpenOrder buy = event.bustedOrders == null ? null : event.bustedOrders.buy();
                told.add(buy == null ? "none" : buy.openQuantity + " open, " + buy.filledQuantity + " filled");
            }
        });
        shard.match(1, order(1, Side.BUY, 100)::write);
        shard.match(2, order(2, Side.SELL, 30)::write);
        shard.match(3, busts.get(0)::write);
        return told;
    }

    private static Action order(int account, Side side, long quantity) {
        var order = new Action();
        order.session = SessionKey.of(1, account);
        order.account = account;
        order.instrument = 1;
        order.clientId.setText("order");
        order.side = side;
        order.quantity = quantity;
        order.price = 90;
        return order;
    }

    private static List<Boolean> testCancels(int format, Path folder, Predicate<EventReader> test) throws IOException {
        var world = new FakeWorld(1);
        StoredFormatsTest.unpack(format, folder);
        TestShard shard = StoredFormatsTest.open(world, folder);
        shard.trade(List.of());
        world.runFor(1000 * TestShard.MS); // The primary restores the trails of formats that had none.
        var results = new ArrayList<Boolean>();
        ShardLink link = shard.connect(shard.primary());
        link.listener = event -> {
            if (event.kind == EventKind.ACTION
                    && event.action.kind == ActionKind.CANCEL
                    && event.result.outcome == Outcome.CANCELLED) {
                results.add(test.test(event));
            }
        };
        link.readHistory();
        world.runFor(100 * TestShard.MS);
        return results;
    }
}
