package halyard.book;

import static halyard.book.memory.Slab.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Order;
import halyard.book.resting.OrdersAhead;
import halyard.book.resting.RestingOrders;
import halyard.orders.Action;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;

class OrdersAheadTest {
    private static final int MAKER = 1;
    private static final int TAKER = 2;

    @Property(tries = 100)
    void itListsTheOrdersThatAreThenFilled(@ForAll long seed) {
        var random = new SplittableRandom(seed);
        var resting = new RestingOrders(seed, BookMemory.UNBOUNDED);
        var market = new TestMarket(new Books(resting));
        int levels = 1 << random.nextInt(11);
        for (int i = 0; i < 2000; i++) {
            int account = random.nextInt(1000) == 0 ? TAKER : MAKER;
            market.sell(account, "s" + i, 1L + random.nextInt(1 + random.nextInt(levels)), 1L + random.nextInt(5));
        }
        long limit = 1L + random.nextInt(levels);
        long quantity = 1L + random.nextInt(8000);

        LongArrayList listed = list(resting, limit, quantity, Integer.MAX_VALUE);

        market.buy(TAKER, "sweep", limit, quantity, TimeInForce.IOC);
        assertThat(listed.toLongArray()).isEqualTo(market.makerOrderIds.toLongArray());
    }

    @Test
    void itGoesNoFurtherIntoALevelThanTheOrderMay() {
        var resting = new RestingOrders(1, BookMemory.UNBOUNDED);
        var market = new TestMarket(new Books(resting));
        for (int i = 0; i < 1000; i++) {
            market.sell(MAKER, "s" + i, 1, 1);
        }

        assertThat(list(resting, 1, Action.MAX_QUANTITY, 40).size()).isEqualTo(40);
    }

    private static LongArrayList list(RestingOrders resting, long limit, long quantity, int meetings) {
        var ahead = new OrdersAhead(resting);
        long offers = Book.ladder(resting.book(1), Side.SELL);
        ahead.list(offers, Ladder.rankOf(offers, limit), quantity, TAKER, SelfTradeMode.CANCEL_INCOMING, meetings);
        var orderIds = new LongArrayList();
        for (int order = ahead.next(); order != NONE; order = ahead.next()) {
            orderIds.addLong(Order.orderId(resting.table().at(order)));
        }
        return orderIds;
    }
}
