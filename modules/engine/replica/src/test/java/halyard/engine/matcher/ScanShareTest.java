package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.Books;
import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.engine.ReplicaSettings;
import halyard.engine.ShardLink;
import halyard.engine.TestShard;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanShareTest {
    private static final long SECOND = 1000 * TestShard.MS;
    private static final int DEPTH = 20_000;
    /** Account 2 has no order, which no counter can tell. */
    private static final List<Action> ORDERS = IntStream.range(0, DEPTH)
            .mapToObj(i -> TestShard.order(1 + i % 2 * 2, "o" + i, Side.BUY, 1, 100))
            .toList();

    @Test
    void scansInVainShareAFifthOfTheTimeAndOneThatWastesNothingNeverWaits() {
        var books = new Books(1);
        ORDERS.forEach(order -> books.apply(order, new Result(), fill -> {}));
        var share = new ScanShare();
        var inVain = new OrderFilter(2, 2, new int[] {ORDERS.get(0).instrument});
        var views = new OrderView[3];
        var scans = new ScanShare.Scan[views.length];
        var wastedNs = new long[views.length];
        long nowNs = 0;
        for (; nowNs < 10 * SECOND; nowNs += TestShard.MS / 5) {
            for (int i = 0; i < views.length; i++) {
                if (scans[i] == null) {
                    views[i] = books.view(inVain, order -> {});
                    scans[i] = share.pace(views[i]);
                }
                if (scans[i].isDue(nowNs) && scans[i].advance(1024, nowNs)) {
                    wastedNs[i] += views[i].wastedNs();
                    scans[i] = null;
                }
            }
        }

        assertThat(Arrays.stream(wastedNs))
                .allSatisfy(each -> assertThat(each).isBetween(2 * SECOND / 3, 4 * SECOND / 5));
        ScanShare.Scan all = share.pace(books.view(OrderFilter.ALL, order -> {}));
        assertThat(all.advance(1024, nowNs)).isFalse();
        assertThat(share.isSpent(nowNs)).isTrue();
        assertThat(all.isDue(nowNs)).isTrue();
    }

    @Test
    void massCancelsThatFindNothingArePacedAndAllEnd() {
        var world = new FakeWorld(1);
        var shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
        shard.trade(ORDERS);
        ShardLink link = shard.connect(shard.primary());
        long startNs = world.nowNs();

        for (int i = 0; i < 150; i++) {
            var request = MassCancel.ofAccount(2, ORDERS.get(0).instrument, ClientId.of("m" + i));
            assertThat(link.massCancel(9, request).cancelled()).isZero();
        }

        assertThat(world.nowNs() - startNs).isGreaterThan(SECOND);
    }

    @Test
    void manyFirmsBlocksTakeOneScanAndDoNotWaitForTheAllowanceThatMassCancelsSpent() {
        var world = new FakeWorld(1);
        var shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
        shard.trade(ORDERS);
        shard.trade(
                IntStream.rangeClosed(11, 50).mapToObj(ScanShareTest::quoteOf).toList());
        ShardLink link = shard.connect(shard.primary());
        for (int i = 0; i < 150; i++) {
            link.massCancel(9, MassCancel.ofAccount(2, ORDERS.get(0).instrument, ClientId.of("m" + i)));
        }

        link.change(IntStream.rangeClosed(11, 50)
                .<Setting>mapToObj(firm -> new Setting.Block(firm, true))
                .toList());
        world.runFor(20 * TestShard.MS);

        assertThat(link.openOrders().size()).isEqualTo(DEPTH);
    }

    @Test
    void aSessionsOneOrderIsFoundWithoutPassingAllOthers() {
        var books = new Books(1);
        ORDERS.forEach(order -> books.apply(order, new Result(), fill -> {}));
        Action quote = quoteOf(11);
        books.apply(quote, new Result(), fill -> {});
        var ofSession = new OrderFilter(List.of(), List.of(quote.session), List.of(), new int[0]);

        assertThat(books.view(ofSession, order -> {}).advance(DEPTH / 10)).isTrue();
    }

    private static Action quoteOf(int firm) {
        Action quote = TestShard.order(firm, "quote", Side.BUY, 1, 100);
        quote.session = SessionKey.of(firm, 1);
        return quote;
    }
}
