package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.book.Books;
import halyard.book.resting.OrderFilter;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteWriter;
import halyard.orders.OpenOrder;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.Site;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PastBookTest {
    @TempDir
    Path root = Path.of("");

    @Test
    void everyPastBookIsTheOneThatMatchingGaveThen() {
        List<Action> flow = Flow.random(3, 600);
        Replica replica = new TradingShard(root).trade(flow).rest().replica(Site.SOUTH);

        var books = new Books(1);
        var result = new Result();
        for (Action action : flow) {
            books.apply(action, result, fill -> {});
            if (action.instrument == TradingShard.GOLD.id()) {
                List<String> expected = new ArrayList<>();
                var filter = new OrderFilter(1, Integer.MAX_VALUE, new int[] {action.instrument});
                assertThat(books.view(filter, order -> expected.add(encode(order)))
                                .advance(Integer.MAX_VALUE))
                        .isTrue();

                assertThat(new PastBook(replica, TradingShard.GOLD, result.sequence, note -> {}).sorted())
                        .map(PastBookTest::encode)
                        .containsExactlyInAnyOrderElementsOf(expected);
            }
        }
    }

    @Test
    void ordersComeInTheOrderInWhichTheyWouldTrade() throws IOException {
        Replica replica = new TradingShard(root)
                .trade(List.of(
                        Flow.order(1, "a", Side.BUY, 1500, 401),
                        Flow.order(2, "b", Side.BUY, 1, 401),
                        Flow.order(3, "c", Side.BUY, 2, 402),
                        Flow.order(4, "d", Side.SELL, 3, 404),
                        Flow.order(5, "=e", Side.SELL, 4, 403),
                        Flow.amend(ActionKind.REPLACE, 1, "f", "a", 1600, 401)))
                .rest()
                .replica(Site.NORTH);
        var out = new StringWriter();

        new PastBook(replica, TradingShard.GOLD, PastBook.LATEST, note -> {}).write(TradingShard.names(replica), out);

        assertThat(out.toString()).isEqualTo("""
                side,price,open_quantity,filled_quantity,order,priority,firm,account,client_id,stop_price
                buy,100.50,0.002,0.000,3,3,acme,3,c,
                buy,100.25,0.001,0.000,2,2,acme,2,b,
                buy,100.25,1.600,0.000,1,6,acme,1,a,
                sell,100.75,0.004,0.000,5,5,acme,5,'=e,
                sell,101.00,0.003,0.000,4,4,acme,4,d,
                """);
        assertThatThrownBy(() -> new PastBook(replica, TradingShard.GOLD, 7, note -> {}))
                .hasMessageContaining("GOLD has reached only sequence 6");
    }

    private static String encode(OpenOrder order) {
        byte[] bytes = new byte[2 * OpenOrder.MAX_ENCODED_LENGTH];
        var out = new ByteWriter().wrap(new UnsafeBuffer(bytes), 0);
        order.isUntied = false; // A book doesn't show it.
        order.write(out);
        return HexFormat.of().formatHex(bytes, 0, out.offset());
    }
}
