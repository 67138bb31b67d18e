package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.MalformedDataException;
import halyard.orders.OpenOrder;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BooksLoaderTest {
    @Property(tries = 100)
    void restoredBooksCarryOnAlike(@ForAll long seed) {
        var flow = new RandomFlow(seed);
        var books = new Books(seed);
        for (int i = 0; i < 1500; i++) {
            Transcripts.apply(books, flow.next());
        }
        var loader = new BooksLoader(seed + 1);
        books.forEachSequence(loader::sequence);
        var saved = new ArrayList<OpenOrder>();
        OrderView view = books.view(OrderFilter.ALL, order -> saved.add(copy(order)));
        books.viewPositions(loader::position).advance(Integer.MAX_VALUE);
        long savedHash = books.stateHash();
        var later = new LinkedHashMap<Action, List<String>>();
        while (!view.advance(1) || later.size() < 500) {
            Action action = flow.next();
            later.put(action, Transcripts.apply(books, action));
        }
        Collections.shuffle(saved, new Random(seed));
        saved.forEach(loader::order);

        Books restored = loader.finish();

        assertThat(restored.stateHash()).isEqualTo(savedHash);
        later.forEach((action, expected) ->
                assertThat(Transcripts.apply(restored, action)).isEqualTo(expected));
        assertThat(restored.stateHash()).isEqualTo(books.stateHash());
        assertThat(Transcripts.orders(restored, OrderFilter.ALL)).isEqualTo(Transcripts.orders(books, OrderFilter.ALL));
    }

    @Test
    void queuesAreRebuiltByPriorityOfAnySize() {
        var loader = new BooksLoader(1);
        loader.sequence(1, Long.MAX_VALUE - 1);
        long[] priorities = {1L << 62, 5000, 1L << 33, 7, (1L << 33) - 1};
        for (long priority : priorities) {
            OpenOrder order = order();
            order.clientId.setText("p" + priority);
            order.priority = priority;
            order.orderId = priority;
            loader.order(order);
        }
        var market = new TestMarket(loader.finish());

        market.buy(2, "b", 10, 100, TimeInForce.IOC);

        assertThat(market.makerOrderIds).containsExactly(7L, 5000L, (1L << 33) - 1, 1L << 33, 1L << 62);
    }

    @Test
    void theStateHashCoversEveryFieldAndSequence() {
        List<Consumer<OpenOrder>> changes = List.of(
                order -> {},
                order -> order.instrument++,
                order -> order.account++,
                order -> order.session++,
                order -> order.clientId.setText("x".repeat(36)),
                order -> order.clientId.setText("x".repeat(35) + "y"),
                order -> order.orderId++,
                order -> order.priority++,
                order -> order.side = Side.BUY,
                order -> order.postOnly = true,
                order -> order.price++,
                order -> order.openQuantity++,
                order -> order.filledQuantity++);
        var hashes = new ArrayList<Long>();
        for (Consumer<OpenOrder> change : changes) {
            for (int busier = 1; busier <= 2; busier++) {
                var loader = new BooksLoader(1);
                loader.sequence(busier, 9);
                loader.sequence(3 - busier, 8);
                OpenOrder order = order();
                change.accept(order);
                loader.order(order);
                hashes.add(loader.finish().stateHash());
            }
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }

    @Test
    void anImpossibleOrderIsRefused() {
        OpenOrder order = order();
        order.openQuantity = 0;
        assertThatThrownBy(() -> new BooksLoader(1).order(order)).isInstanceOf(MalformedDataException.class);
    }

    private static OpenOrder order() {
        var order = new OpenOrder();
        order.instrument = 1;
        order.account = 1;
        order.clientId.setText("a");
        order.orderId = 1;
        order.priority = 2;
        order.side = Side.SELL;
        order.price = 10;
        order.openQuantity = 5;
        return order;
    }

    private static OpenOrder copy(OpenOrder order) {
        var bytes = new UnsafeBuffer(new byte[OpenOrder.MAX_ENCODED_LENGTH]);
        order.write(new ByteWriter().wrap(bytes, 0));
        var copy = new OpenOrder();
        copy.read(new ByteReader().wrap(bytes, 0, bytes.capacity()));
        return copy;
    }
}
