package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.book.resting.OrderFilter;
import halyard.book.resting.RestingOrders;
import halyard.book.resting.Survey;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.SelfTradeMode;
import halyard.orders.TimeInForce;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FillOrKillWithTermsTest {
    private static final int DEPTH = 20_000;
    private static final int TRIES = 500;
    private static final int TAKER = 1;
    private static final int MAKER = 2;

    private final RestingOrders resting = new RestingOrders(1, BookMemory.UNBOUNDED);
    private final TestMarket market = new TestMarket(new Books(resting));

    @ParameterizedTest
    @ValueSource(ints = {1, 2, DEPTH})
    void thoseThatWouldCancelTheirOwnOrdersDoNotWalkTheBookAgain(int ownEvery) {
        for (int i = 1; i <= DEPTH; i++) {
            market.sell(i % ownEvery == 0 ? TAKER : MAKER, "m" + i, 10 + i / 3, 1);
        }
        market.terms.selfTrade = SelfTradeMode.CANCEL_RESTING;

        assertKilledCheaply(DEPTH - DEPTH / ownEvery + 1);
    }

    @Test
    void norDoThoseThatNeedReservesBehindTheirOwnOrder() {
        market.terms.peak = 1;
        for (int i = 0; i < DEPTH; i++) {
            market.sell(MAKER, "m" + i, 10, 2);
        }
        market.terms.clear();
        market.sell(TAKER, "own", 10, 1);

        assertKilledCheaply(DEPTH + 1);
        assertThat(market.buy(TAKER, "fits", 10, DEPTH, TimeInForce.FOK).outcome)
                .isEqualTo(Outcome.TRADED);
    }

    @Test
    void norDoThoseThatMeetAnOrderBeforeTheCorridorBehindTheirOwn() {
        for (int i = 0; i < DEPTH; i++) {
            market.sell(TAKER, "m" + i, 10, 1);
        }
        market.sell(MAKER, "outside", 10, 1);
        market.sell(MAKER, "inside", 100, 1);
        market.books.apply(new MarketControl.SetLastPrice(1, 100), 1, fill -> {});
        market.books.apply(new MarketControl.SetCorridor(1, Corridor.DYNAMIC, 500), 2, fill -> {});
        market.terms.selfTrade = SelfTradeMode.CANCEL_RESTING;

        assertKilledCheaply(1);
        market.replace(MAKER, "outside", 100, 1);
        assertThat(market.buy(TAKER, "fits", 100, 2, TimeInForce.FOK).outcome).isEqualTo(Outcome.TRADED);
    }

    /** A twin gets the same orders, and an ioc there shows how much can fill. */
    @Property(tries = 150)
    void aSurveyedBookFillsExactlyWhatAnImmediateOrderWould(@ForAll long seed) {
        var surveyed = new TestMarket();
        var twin = new TestMarket();
        long limit = churn(surveyed, seed);
        churn(twin, seed);

        long available = twin.buy(TAKER, "all", limit, Action.MAX_QUANTITY, TimeInForce.IOC).filledQuantity;

        assertThat(surveyed.buy(TAKER, "more", limit, available + 1, TimeInForce.FOK).filledQuantity)
                .isZero();
        assertThat(surveyed.buy(TAKER, "all", limit, available, TimeInForce.FOK).filledQuantity)
                .isEqualTo(available);
    }

    /** Returns a limit within the book. */
    private static long churn(TestMarket market, long seed) {
        var random = new SplittableRandom(seed);
        SelfTradeMode mode = random.nextBoolean() ? SelfTradeMode.CANCEL_RESTING : SelfTradeMode.CANCEL_INCOMING;
        var order = new OpenOrder();
        for (int i = 1; i <= 3000; i++) {
            int slot = random.nextInt(1000);
            int account = slot % 4 == 0 ? TAKER : MAKER;
            long price = random.nextLong(account == TAKER ? 20 : 1, 40);
            market.terms.clear();
            if (i % 50 == 0) {
                market.buy(3, "t" + i, 40, 5, TimeInForce.IOC);
            } else if (market.books.findOpen(account, 1, ClientId.of("o" + slot), order)) {
                market.replace(account, "o" + slot, random.nextBoolean() ? price : order.price, random.nextInt(9));
            } else {
                market.terms.peak = random.nextInt(4);
                market.sell(account, "o" + slot, price, random.nextLong(1, 9));
            }
            market.terms.clear();
            market.terms.selfTrade = mode;
            if (i % 700 == 0) {
                long[] total = {0};
                market.books
                        .view(OrderFilter.ALL, each -> total[0] += each.openQuantity)
                        .advance(Integer.MAX_VALUE);
                assertThat(market.buy(TAKER, "k" + i, 40, total[0], TimeInForce.FOK).filledQuantity)
                        .isZero();
            }
        }
        return random.nextLong(15, 41);
    }

    private void assertKilledCheaply(long quantity) {
        for (int i = 0; i < TRIES; i++) {
            assertThat(market.buy(TAKER, "k" + i, Action.MARKET_PRICE, quantity, TimeInForce.FOK).outcome)
                    .isEqualTo(Outcome.CANCELLED_UNFILLED);
        }
        assertThat(resting.walked()).isLessThan(3L * DEPTH + 4L * TRIES * Survey.SHORT_WALK);
    }
}
