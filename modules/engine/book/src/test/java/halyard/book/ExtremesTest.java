package halyard.book;

import static halyard.orders.Action.MARKET_PRICE;
import static halyard.orders.Action.MAX_PRICE;
import static halyard.orders.Action.MAX_QUANTITY;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import halyard.book.memory.BookMemory;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.resting.RestingOrders;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExtremesTest {
    private final TestMarket market = new TestMarket();

    @ParameterizedTest
    @CsvSource({"1000000, 1", "1000, 1000000000000", "100000, 0"})
    void oneOrderSweepsAWholeSideInOrder(int count, long ticksApart) {
        for (int i = 0; i < count; i++) {
            market.sell(1, "a" + i, 1 + (count - 1 - i) * ticksApart, 2);
        }
        long lastPrice = 1 + (count - 1) * ticksApart;
        assertThat(market.buy(2, "b1", lastPrice, 2L * count + 1, TimeInForce.FOK).outcome)
                .isEqualTo(Outcome.CANCELLED_UNFILLED);

        Result result = market.buy(2, "b2", lastPrice, 2L * count, TimeInForce.FOK);

        assertThat(result.outcome).isEqualTo(Outcome.TRADED);
        assertThat(result.fillCount).isEqualTo(count);
        long[] expected = new long[count];
        Arrays.setAll(expected, i -> ticksApart == 0 ? i + 1 : count - i);
        assertThat(Arrays.mismatch(market.makerOrderIds.toLongArray(), expected))
                .isEqualTo(-1);
        assertThat(market.books.openOrderCount()).isZero();
    }

    @Test
    void theLargestValuesTrade() {
        market.instrument = Action.MAX_INSTRUMENT;
        String id = "~".repeat(ClientId.MAX_TEXT_LENGTH);
        market.sell(Integer.MAX_VALUE, id, MAX_PRICE, MAX_QUANTITY);

        assertThat(market.buy(1, "b", MARKET_PRICE, MAX_QUANTITY - 1, TimeInForce.FOK).outcome)
                .isEqualTo(Outcome.TRADED);

        var order = new OpenOrder();
        assertThat(market.books.findOpen(Integer.MAX_VALUE, Action.MAX_INSTRUMENT, ClientId.of(id), order))
                .isTrue();
        assertThat(Transcripts.of(order))
                .isEqualTo(
                        "[1000000, 2147483647, 0, " + id + ", 1, 1, SELL, false, 1000000000000000, 1, 999999999999]");
    }

    @Test
    void totalsPastTheRangeOfALongAreNotTrusted() {
        var resting = new RestingOrders(1, BookMemory.UNBOUNDED);
        var crowded = new TestMarket(new Books(resting));
        crowded.sell(1, "a", 10, MAX_QUANTITY);
        // Stands in for ten million more such orders behind it, which would need a gigabyte.
        int more = 10_000_000;
        long offers = Book.ladder(resting.book(1), Side.SELL);
        resting.ladders().addQuantity(offers, resting.ladders().at(Ladder.best(offers)), more * MAX_QUANTITY);
        Book.countOrders(resting.book(1), more);

        assertThat(crowded.buy(2, "b", 10, 5, TimeInForce.FOK).outcome).isEqualTo(Outcome.TRADED);
    }

    @Test
    void aReplaceThatRacesAFillNeverOverfills() {
        market.sell(1, "a", 10, 10);
        market.buy(2, "b", 10, 6, TimeInForce.IOC);

        assertThat(Transcripts.of(market.replace(1, "a", 11, 8))).isEqualTo("[RESTED, MOVED, 3, 1, SELL, 2, 6, 0, 0]");
        assertThat(Transcripts.of(market.replace(1, "a", 11, 6)))
                .isEqualTo("[CANCELLED, REMOVED, 4, 1, SELL, 0, 6, 0, 0]");
    }

    @Test
    void aSteadyFlowMakesNoGarbage() {
        int length = 600_000;
        var flow = new BenchmarkFlow(1, length);
        var action = new Action();
        var result = new Result();
        StepListener fills = fill -> {};
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = 0;
        for (int i = 0; i < length; i++) {
            before = i == length / 2 ? threads.getCurrentThreadAllocatedBytes() : before;
            flow.read(i, action);
            market.books.apply(action, result, fills);
        }
        // Less than a byte an action, which allows for the handle of a page that a table still adds.
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(length / 2);
    }
}
