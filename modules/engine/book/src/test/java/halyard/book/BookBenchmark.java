package halyard.book;

import halyard.book.memory.PageReserve;
import halyard.book.resting.OrderFilter;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.OpenOrder;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;

/** Times the books alone. docs/scenarios.md has the command. */
public final class BookBenchmark {
    private static final StepListener IGNORE_FILLS = fill -> {};
    private static final int MILLION = 1_000_000;

    private final Action action = new Action();
    private final Action[] group =
            Stream.generate(Action::new).limit(Books.PREFETCH_GROUP).toArray(Action[]::new);
    private final Result result = new Result();
    private final SplittableRandom random = new SplittableRandom(1);
    private long idCount;
    private Books books = new Books(1);

    private BookBenchmark() {}

    public static void main(String[] parts) {
        for (String part : parts) {
            var benchmark = new BookBenchmark();
            switch (part) {
                case "one" -> benchmark.rate(1, 1);
                case "many" -> benchmark.rate(2400, 1);
                case "sparse" -> benchmark.rate(1, 1009);
                case "many-sparse" -> benchmark.rate(2400, 1009);
                case "deep" -> benchmark.deep();
                case "start" -> benchmark.start();
                case "levels" -> benchmark.levels();
                default -> throw new IllegalArgumentException("docs/scenarios.md names the parts");
            }
        }
    }

    private void rate(int instruments, int spacing) {
        int warmUp = 3 * MILLION;
        int length = warmUp + 10 * MILLION;
        var flow = new BenchmarkFlow(instruments, length, spacing);
        for (int run = 0; run < 4; run++) {
            boolean grouped = run % 2 == 1;
            books = new Books(1);
            play(flow, 0, warmUp, grouped);
            double ms = millis(() -> play(flow, warmUp, length, grouped));
            if (books.stateHash() != flow.finalHash()) {
                throw new IllegalStateException("the replay ended in another state");
            }
            System.out.printf(
                    "%d instruments, %d resting, prices %d apart, %s: %.1f million actions/s%n",
                    instruments,
                    books.openOrderCount(),
                    spacing,
                    grouped ? "in groups" : "one by one",
                    (length - warmUp) / ms / 1e3);
        }
    }

    private void play(BenchmarkFlow flow, int from, int to, boolean grouped) {
        for (int i = from; i < to; i += group.length) {
            if (grouped) {
                playGroup(flow, i);
            } else {
                playSingly(flow, i);
            }
        }
    }

    private void playSingly(BenchmarkFlow flow, int from) {
        for (int i = 0; i < group.length; i++) {
            flow.read(from + i, action);
            books.apply(action, result, IGNORE_FILLS);
        }
    }

    /** As an engine does. */
    private void playGroup(BenchmarkFlow flow, int from) {
        for (int i = 0; i < group.length; i++) {
            flow.read(from + i, group[i]);
        }
        books.prefetch(group, group.length);
        for (Action each : group) {
            books.apply(each, result, IGNORE_FILLS);
        }
    }

    private void deep() {
        int count = 10 * MILLION;
        long before = usedMemory();
        var reserve = new Thread(BookBenchmark::keepPagesReady);
        reserve.setDaemon(true);
        reserve.start();
        long longestNs = 0;
        int slow = 0;
        for (int i = 0; i < count; i++) {
            int instrument = i % 4 == 0 ? 1 : random.nextInt(2, 2401);
            prepare(instrument, Side.SELL, TimeInForce.GTC, 1000 + (long) (20 * random.nextExponential()), 1);
            long startNs = System.nanoTime();
            books.apply(action, result, IGNORE_FILLS);
            long ns = System.nanoTime() - startNs;
            // The first inserts wait for classes to be loaded.
            longestNs = i < 1000 ? 0 : Math.max(longestNs, ns);
            slow += ns > 100_000 ? 1 : 0;
        }
        System.out.printf(
                "10 million resting: %d bytes an order, longest insert %.2f ms, %d over 0.1 ms%n",
                (usedMemory() - before) / count, longestNs / 1e6, slow);

        System.out.printf("view of all: %.1f ms%n", millis(() -> view(OrderFilter.ALL, order -> {})));
        var small = new OrderFilter(1, Integer.MAX_VALUE, new int[] {2});
        System.out.printf("view of one book of 3,000: %.1f ms%n", millis(() -> view(small, order -> {})));
        timeRestore(new OrderFilter(1, Integer.MAX_VALUE, new int[] {1}));
        for (int run = 0; run < 5; run++) {
            prepare(1, Side.BUY, TimeInForce.IOC, Action.MARKET_PRICE, 100_000);
            double sweepMs = millis(() -> books.apply(action, result, IGNORE_FILLS));
            System.out.printf("sweep of %d orders: %.1f ms%n", result.fillCount, sweepMs);
        }
    }

    /** As an engine's main thread does. */
    private static void keepPagesReady() {
        try {
            PageReserve.keepFilled();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void timeRestore(OrderFilter filter) {
        var saved = new ExpandableArrayBuffer();
        var writer = new ByteWriter().wrap(saved, 0);
        view(filter, order -> order.write(writer));
        var loader = new BooksLoader(1);
        long startNs = System.nanoTime();
        var order = new OpenOrder();
        for (var reader = new ByteReader().wrap(saved, 0, writer.offset()); reader.hasMore(); ) {
            order.read(reader);
            loader.order(order);
        }
        long loaded = loader.finish().openOrderCount();
        System.out.printf("restore of %d orders: %.0f ms%n", loaded, (System.nanoTime() - startNs) / 1e6);
    }

    private void start() {
        int count = 100_000;
        double ms = millis(() -> {
            for (int i = 0; i < count; i++) {
                books = new Books(1);
                prepare(1, Side.SELL, TimeInForce.GTC, 1, 1);
                books.apply(action, result, IGNORE_FILLS);
            }
        });
        System.out.printf("new books and their first order: %.1f us%n", ms * 1e3 / count);
    }

    private void levels() {
        for (int run = 0; run < 2; run++) {
            timeLevels("rising", i -> 1 + i);
            timeLevels("falling", i -> MILLION - i);
            timeLevels("scattered", i -> random.nextLong(1, Action.MAX_PRICE));
        }
    }

    private void timeLevels(String pattern, LongUnaryOperator priceOf) {
        books = new Books(1);
        long before = usedMemory();
        double insertMs = millis(() -> {
            for (int i = 0; i < MILLION; i++) {
                prepare(1, Side.SELL, TimeInForce.GTC, priceOf.applyAsLong(i), 1);
                books.apply(action, result, IGNORE_FILLS);
            }
        });
        long bytes = (usedMemory() - before) / MILLION;
        prepare(1, Side.BUY, TimeInForce.FOK, Action.MAX_PRICE, MILLION + 1);
        double fokMs = millis(() -> books.apply(action, result, IGNORE_FILLS));
        prepare(1, Side.BUY, TimeInForce.IOC, Action.MAX_PRICE, MILLION);
        double sweepMs = millis(() -> books.apply(action, result, IGNORE_FILLS));
        System.out.printf(
                "a million %s levels: insert %.0f ms, %d bytes an order, failing fok %.3f ms, sweep %.0f ms%n",
                pattern, insertMs, bytes, fokMs, sweepMs);
    }

    /** Makes a new order whose ID is as long as a UUID's packed form. */
    private void prepare(int instrument, Side side, TimeInForce timeInForce, long price, long quantity) {
        if (action.clientId.isEmpty()) {
            action.clientId.setText(new UUID(0, 0).toString());
        }
        action.clientId.setWord(1, ++idCount);
        action.account = side == Side.BUY ? 1 : random.nextInt(2, 1_800_000);
        action.instrument = instrument;
        action.side = side;
        action.timeInForce = timeInForce;
        action.price = price;
        action.quantity = quantity;
    }

    private void view(OrderFilter filter, Consumer<OpenOrder> consumer) {
        books.view(filter, consumer).advance(Integer.MAX_VALUE);
    }

    private static double millis(Runnable work) {
        long startNs = System.nanoTime();
        work.run();
        return (System.nanoTime() - startNs) / 1e6;
    }

    private static long usedMemory() {
        var memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        LockSupport.parkNanos(500_000_000); // Another thread frees the direct memory of collected books.
        return memory.getHeapMemoryUsage().getUsed()
                + ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                        .mapToLong(BufferPoolMXBean::getMemoryUsed)
                        .sum();
    }
}
