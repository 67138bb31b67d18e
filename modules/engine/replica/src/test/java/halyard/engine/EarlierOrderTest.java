package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.Books;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.OpenOrder;
import halyard.orders.Result;
import halyard.orders.Side;
import org.junit.jupiter.api.Test;

class EarlierOrderTest {
    @Test
    @KnownBug("known-07-reports-lack-history")
    void anOrderThatTradedBeforeTheUpgradeHasAnAveragePrice() {
        var books = new Books(1);
        Action bid = TestShard.order(1, "bid", Side.BUY, 10, 100);
        books.apply(bid, new Result(), fill -> {});
        books.apply(TestShard.order(2, "hit", Side.SELL, 3, 100), new Result(), fill -> {});

        books.keepTrails();

        var order = new OpenOrder();
        books.findOpen(bid.account, bid.instrument, bid.clientId, order);
        assertThat(order.trail.value.isKnown()).isTrue();
    }
}
