package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.book.Books;
import halyard.book.memory.BookMemory;
import halyard.engine.matcher.MatchedState;
import halyard.engine.sequencer.BookRoom;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.Side;
import halyard.orders.TripLog;
import halyard.runtime.FileDisk;
import halyard.venue.Tuning;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
    private static final long MB = 1 << 20;
    private static final long LEAST_DEFAULT_HEAP = MemoryBudget.LEAST_DEFAULT_HEAP_MB * MB;
    private static final long PARTLY_USED_PAGES = 2 * MB;
    private static final long ROW_OF_A_SESSION = 64;

    private static final int A_SESSION_FOR_EACH = Integer.MAX_VALUE;
    /** Books that were collected during a measurement would hide what it adds. */
    private static final List<Object> KEPT = new ArrayList<>();

    @Test
    void theDefaultsAreCutToFitAMachineOfFourGigabytes() {
        var budget = MemoryBudget.divide(2048 * MB, LEAST_DEFAULT_HEAP, 4, Tuning.DEFAULT);

        assertThat(4 * (budget.idBytes() + 2 * budget.orders() * Books.MOST_BYTES_AN_ORDER))
                .isLessThan(1700 * MB);
        assertThat(budget.idBytes()).isGreaterThan(100 * MB);
        assertThat(budget.orders()).isGreaterThan(400_000);
    }

    @Test
    void inALocalClusterOf128GigabytesOneFirmCanRestOverTwelveMillionOrdersInOneShard() {
        var budget = MemoryBudget.divide(41_000 * MB, 8000 * MB, 4, Tuning.DEFAULT);

        assertThat(budget.idBytes()).isEqualTo(Tuning.DEFAULT.idMemoryMb() * MB);
        assertThat(BookRoom.isNearlyFull(12_000_000, budget.orders())).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"4, 640, 16", "4, 8192, 384", "16, 2048, 49", "16, 8192, 384"})
    void backlogsTakeTheirHeapFromTheOrders(int shards, long heapMb, long backlogMb) {
        var budget = MemoryBudget.divide(64_000 * MB, heapMb * MB, shards, Tuning.DEFAULT);

        assertThat(budget.backlogBytes() / MB).isEqualTo(backlogMb);
        assertThat(shards * (16 * MB + 72 * budget.orders()) + 160 * budget.orders() + budget.backlogBytes())
                .isLessThan(heapMb * MB);
    }

    @Test
    void tooLittleMemoryIsRefusedWithWhatIsNeeded() {
        assertThatThrownBy(() -> MemoryBudget.divide(512 * MB, 512 * MB, 4, Tuning.DEFAULT))
                .hasMessageContaining("at least 688 MB")
                .hasMessageContaining("has 512");
        assertThatThrownBy(() -> MemoryBudget.divide(2048 * MB, 64 * MB, 4, Tuning.DEFAULT))
                .hasMessageContaining("a heap of at least 128 MB");
    }

    @Test
    void theCostliestOrdersTakeNoMoreThanIsBudgeted() {
        long before = directBytes();

        Books books = costliestBooks(BookMemory.UNBOUNDED, 1000);

        assertThat(directBytes() - before)
                .isLessThan(books.openOrderCount() * Books.MOST_BYTES_AN_ORDER + PARTLY_USED_PAGES);
    }

    @Test
    void aSessionForEachOrderAddsOnlyItsRow() {
        long before = directBytes();

        Books books = costliestBooks(BookMemory.UNBOUNDED, A_SESSION_FOR_EACH);

        assertThat(directBytes() - before)
                .isLessThan(
                        books.openOrderCount() * (Books.MOST_BYTES_AN_ORDER + ROW_OF_A_SESSION) + PARTLY_USED_PAGES);
    }

    @Test
    void booksBeyondTheBudgetTakeNoMoreOfItAndLeaveNoFile(@TempDir Path folder) {
        long budgeted = 10_000;
        long before = directBytes();

        Books books = costliestBooks(new BookMemory(budgeted, new FileDisk(folder)::mapScratch), A_SESSION_FOR_EACH);

        assertThat(directBytes() - before).isLessThan(budgeted * Books.MOST_BYTES_AN_ORDER + PARTLY_USED_PAGES);
        assertThat(books.stateHash())
                .isEqualTo(
                        costliestBooks(BookMemory.UNBOUNDED, A_SESSION_FOR_EACH).stateHash());
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void fullRiskControlsFitBesideFullBooksInTheSmallestDefaultHeap() {
        long before = heapBytes();
        var books = new Books(1);
        books.rules().setFeatureLevel(FeatureLevel.STORED_TRIPS);
        var trips = new TripLog();
        for (int account = 1; account <= 110_000; account++) {
            int firm = 1 + account % 500;
            for (var by : MarketControl.Authority.values()) {
                books.apply(
                        new MarketControl.LimitRisk(by, firm, account, 1, new MarketControl.RiskLimit(1, 1)),
                        1,
                        fill -> {});
                books.apply(new MarketControl.BlockAccount(by, firm, account, true), 1, fill -> {});
            }
            books.apply(new MarketControl.Protect(1, account, 1000, 1000, 5, 5), 1, fill -> {});
            books.apply(new MarketControl.PullQuotes(account, 1, account), 1, fill -> {}); // It leaves a fence.
            trips.add(new Notice.Freeze(1, account, account, account));
        }
        KEPT.addAll(List.of(books, trips));
        long tables = heapBytes() - before;

        assertThat(tables).isBetween(80 * MB, MemoryBudget.HEAP_OF_RISK_CONTROLS);
        long orders = MemoryBudget.divide(4096 * MB, LEAST_DEFAULT_HEAP, 4, Tuning.DEFAULT)
                .orders();
        assertThat(4 * (tables + 16 * MB + 72 * orders) + 160 * orders).isLessThan(LEAST_DEFAULT_HEAP);
    }

    @Test
    void sessionsThatHaveEndedTakeNextToNoHeap() {
        long before = heapBytes();
        MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
        for (int i = 0; i < 4 * 64_000; i++) {
            int session = SessionKey.of(1 + i % 4, 1 + i / 4);
            state.sessions.nextReportNumber(session, i);
            state.sessions.set(new SessionRecord.Stored(SessionValue.generation(session, 7), i, 1, i));
        }
        KEPT.add(state.books);

        assertThat(heapBytes() - before).isLessThan(8 * MB);
        assertThat(state.sessions.of(SessionKey.of(4, 64_000), 0).versionOf(SessionValue.Slot.GENERATION))
                .isEqualTo(7);
    }

    @Test
    void quotesTakeNextToNoHeap() {
        long before = heapBytes();
        var books = new Books(1);
        for (int account = 1; account <= 300_000; account++) {
            Action quote = TestShard.order(account, "quote", Side.BUY, 1, 1);
            quote.setQuote(90, 1, 100, 1);
            books.apply(quote, new Result(), fill -> {});
        }
        KEPT.add(books);

        assertThat(books.openOrderCount()).isEqualTo(600_000);
        assertThat(heapBytes() - before).isLessThan(8 * MB);
    }

    private static long heapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** Each order has the longest ID, a trail and an account of its own, and its price needs a fork as well as a level. */
    private static Books costliestBooks(BookMemory memory, int sessions) {
        int orders = 1 << 12;
        int instruments = 64;
        var books = new Books(1, memory);
        books.keepTrails();
        var result = new Result();
        for (int i = 0; i < instruments * orders; i++) {
            long price = 1L << 49 | Long.parseLong(Integer.toBinaryString(i % orders), 16);
            Action order = TestShard.order(1 + i, "%035dx".formatted(i), Side.SELL, 2, price);
            order.instrument = 1 + i / orders;
            order.session = 1 + i % sessions;
            books.apply(order, result, fill -> {});
            order.kind = ActionKind.REDUCE;
            order.refId.set(order.clientId);
            order.quantity = 1;
            books.apply(order, result, fill -> {});
        }
        assertThat(books.openOrderCount()).isEqualTo((long) instruments * orders);
        KEPT.add(books);
        return books;
    }

    private static long directBytes() {
        return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                .filter(pool -> pool.getName().equals("direct"))
                .mapToLong(BufferPoolMXBean::getTotalCapacity)
                .sum();
    }
}
