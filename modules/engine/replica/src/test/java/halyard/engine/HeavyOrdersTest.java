package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.venue.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** While the matcher stands still, a firm sends one order to each of several books, and then another firm cancels and trades. */
class HeavyOrdersTest {
    enum Weight {
        ICEBERGS,
        UNMATCHED_ICEBERGS,
        QUOTED_ICEBERGS,
        ICEBERGS_BY_A_REPLACE,
        PLAIN_ORDERS,
        OWN_ORDERS,
        STOPS
    }

    private static final int BOOKS = 3;
    private static final int WORK = 140_000;
    private static final int MAKER = 1;
    private static final int TAKER = 2;
    private static final int OTHER = 3;
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard =
            new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.of(new Tuning(120, 0, 128, 64, 0)));
    private final ShardLink link = shard.connect(shard.primary());
    private int ids;
    private long expiresMicros = OrderTerms.NEVER;

    HeavyOrdersTest() {
        link.resubmits = false;
        link.follow();
    }

    @ParameterizedTest
    @EnumSource
    void othersWaitForOnlyOneHeavyOrder(Weight weight) {
        link.submit(order(MAKER, BOOKS + 1, Side.SELL, 5, 100));
        if (weight == Weight.UNMATCHED_ICEBERGS) {
            stallMatcher();
        }
        List<Action> heavy = IntStream.rangeClosed(1, BOOKS)
                .mapToObj(book -> prepare(weight, book))
                .toList();
        if (weight != Weight.UNMATCHED_ICEBERGS) {
            shard.await(() -> link.matched.size() == ids - BOOKS);
            stallMatcher();
        }

        Action cancel = cancel();
        Action trade = order(OTHER, BOOKS + 1, Side.BUY, 5, 100);
        assertMatchedAs(
                List.of(heavy.get(0), heavy.get(1), heavy.get(2), cancel, trade),
                List.of(heavy.get(0), cancel, trade, heavy.get(1), heavy.get(2)));
    }

    @Test
    void smallOrdersInHeavyBooksDoNotWait() {
        for (int book = 1; book <= BOOKS; book++) {
            rest(MAKER, book, WORK / 100, 100_000, 1000, OrderTerms.NO_STOP);
            rest(MAKER, book, WORK / 2, 1, OrderTerms.NO_PEAK, 50);
        }
        shard.await(() -> link.matched.size() == ids);
        stallMatcher();

        var sent = new ArrayList<Action>();
        for (int i = 0; i < 2000; i++) {
            sent.add(order(TAKER, 1 + i % BOOKS, Side.BUY, 3000, 100));
        }
        sent.add(cancel());
        assertMatchedAs(sent, sent);
    }

    @Test
    void aFastClockOnThePrimaryChargesNoExpiries() {
        expiresMicros = shard.loops.get(0).wallMicros() + HOUR_MICROS;
        for (int book = 1; book <= 2; book++) {
            rest(MAKER, book, WORK, 1, OrderTerms.NO_PEAK, OrderTerms.NO_STOP);
        }
        shard.await(() -> link.matched.size() == ids);
        shard.loops.get(shard.primary().ordinal()).jumpWallClock(2 * HOUR_MICROS);
        world.runFor(200 * TestShard.MS);
        stallMatcher();

        List<Action> sent = List.of(order(TAKER, 1, Side.BUY, 1, 1), order(TAKER, 2, Side.BUY, 1, 1), cancel());
        assertMatchedAs(sent, sent);
    }

    /** Fills a book, and returns the action that sets it all off. */
    private Action prepare(Weight weight, int book) {
        switch (weight) {
            case PLAIN_ORDERS -> rest(MAKER, book, WORK, 1, OrderTerms.NO_PEAK, OrderTerms.NO_STOP);
            case OWN_ORDERS -> rest(TAKER, book, WORK, 1, OrderTerms.NO_PEAK, OrderTerms.NO_STOP);
            case STOPS -> {
                rest(MAKER, book, 1, 1, OrderTerms.NO_PEAK, OrderTerms.NO_STOP);
                rest(MAKER, book, WORK / 2, 1, OrderTerms.NO_PEAK, 100);
            }
            default -> rest(MAKER, book, WORK / 100, 100, 1, OrderTerms.NO_STOP);
        }
        Action taker =
                order(TAKER, book, Side.BUY, weight == Weight.OWN_ORDERS || weight == Weight.STOPS ? 1 : WORK, 100);
        if (weight == Weight.QUOTED_ICEBERGS) {
            taker.setQuote(100, WORK, 0, 0);
        } else if (weight == Weight.OWN_ORDERS) {
            var terms = new OrderTerms();
            terms.selfTrade = SelfTradeMode.CANCEL_RESTING;
            taker.setTerms(terms);
        } else if (weight == Weight.ICEBERGS_BY_A_REPLACE) {
            Action low = order(TAKER, book, Side.BUY, 1, 1);
            link.submit(low);
            taker.kind = ActionKind.REPLACE;
            taker.refId.set(low.clientId);
        }
        return taker;
    }

    private void rest(int firm, int book, int count, long quantity, long peak, long stopPrice) {
        var terms = new OrderTerms();
        terms.peak = peak;
        terms.stopPrice = stopPrice;
        terms.expiresMicros = expiresMicros;
        for (int i = 1; i <= count; i++) {
            Action order = order(firm, book, Side.SELL, quantity, 100);
            order.setTerms(terms);
            link.submit(order);
            if (i % 2000 == 0) {
                world.runFor(20 * TestShard.MS);
            }
        }
    }

    private void assertMatchedAs(List<Action> sent, List<Action> expected) {
        List<String> names =
                expected.stream().map(each -> each.clientId.toString()).toList();
        sent.forEach(link::submit);
        world.runFor(1000 * TestShard.MS);

        assertThat(link.rejected).isEmpty();
        assertThat(link.matched.stream().filter(Set.copyOf(names)::contains).distinct())
                .isEqualTo(names);
    }

    private void stallMatcher() {
        shard.loops.get(shard.primary().ordinal()).stallSpawned(50 * TestShard.MS);
    }

    private Action cancel() {
        Action cancel = order(OTHER, BOOKS + 1, Side.BUY, 1, 1);
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.set(cancel.clientId);
        return cancel;
    }

    private Action order(int firm, int book, Side side, long quantity, long price) {
        Action order = TestShard.order(firm, "o-" + ++ids, side, quantity, price);
        order.session = SessionKey.of(firm, 1);
        order.instrument = book;
        return order;
    }
}
