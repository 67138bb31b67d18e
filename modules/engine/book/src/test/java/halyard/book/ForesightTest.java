package halyard.book;

import static halyard.book.TestMarket.NOT_FORESEEN;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.resting.SweepPrefetcher;
import halyard.orders.Action;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The books throw if an order doesn't end as they have foreseen. */
class ForesightTest {
    private static final int MAKER = 1;
    private static final int TAKER = 2;
    private static final int LEVELS = 100;
    private static final int ORDERS_A_LEVEL = 50;
    private static final long BEST = 1000;
    private static final long LOTS = 3;
    private static final long ALL = LEVELS * ORDERS_A_LEVEL * LOTS;
    private static final int FIRST_FILLS = SweepPrefetcher.FIRST_MEETINGS - 1;

    private final TestMarket market = new TestMarket();
    private int orders;

    ForesightTest() {
        market.books.keepTrails();
        market.books.describeOrders();
        pile();
    }

    @ParameterizedTest
    @CsvSource({
        "1100, 10000, GTC, TRADED, 3334",
        "1100, 15000, FOK, TRADED, 5000",
        "1049, 10000, IOC, CANCELLED_UNFILLED, 2500",
        "1049, 10000, GTC, RESTED, 2500",
        "0, 20000, GTC, CANCELLED_UNFILLED, 5000"
    })
    void aLargeOrderIsForeseenHoweverItEnds(long limit, long lots, TimeInForce lasting, Outcome outcome, int fills) {
        Result sweep = market.buy(TAKER, "sweep", limit, lots, lasting);

        assertForeseen(sweep, outcome, fills);
    }

    @Test
    void anOwnOrderEndsItThoughLaterLevelsWereWalkedFirst() {
        market.sell(TAKER, "own", BEST + 2, 1);
        market.sell(MAKER, "behind", BEST + 2, 1);
        market.sell(TAKER, "later", BEST + 9, 1);

        assertForeseen(sweepAll(), Outcome.CANCELLED_SELF_TRADE, 3 * ORDERS_A_LEVEL);
    }

    @Test
    void anOwnOrderThatItDoesNotReachChangesNothing() {
        market.sell(TAKER, "own", BEST + 2, 1);

        Result sweep = market.buy(TAKER, "sweep", BEST + LEVELS, 3 * ORDERS_A_LEVEL * LOTS, TimeInForce.GTC);

        assertForeseen(sweep, Outcome.TRADED, 3 * ORDERS_A_LEVEL);
    }

    @Test
    void aValueBeyondALongIsForeseen() {
        market.instrument = 2;
        for (int i = 0; i < LEVELS; i++) {
            market.sell(MAKER, "s" + i, Action.MAX_PRICE - i, Action.MAX_QUANTITY / LEVELS - i);
        }

        Result sweep = market.buy(TAKER, "sweep", Action.MAX_PRICE, Action.MAX_QUANTITY, TimeInForce.IOC);

        assertForeseen(sweep, Outcome.CANCELLED_UNFILLED, LEVELS);
        assertThat(sweep.value.fitsLong()).isFalse();
    }

    @Test
    void anIcebergOnItsWayLeavesItUnforeseen() {
        addIceberg(BEST + 5);

        assertThat(sweepAll().fillCount).isEqualTo(LEVELS * ORDERS_A_LEVEL + 10);
        assertThat(market.fillsBeforeForesight).isEqualTo(NOT_FORESEEN);
    }

    @Test
    void anIcebergBeyondItsLimitDoesNot() {
        addIceberg(BEST + LEVELS + 1);

        assertForeseen(sweepAll(), Outcome.CANCELLED_UNFILLED, LEVELS * ORDERS_A_LEVEL);
    }

    @Test
    void anOrderThatRestsBehindANewPeakIsUnforeseen() {
        market.terms.peak = 1;
        market.buy(MAKER, "iceberg", 1, 10, TimeInForce.GTC);
        market.terms.peak = OrderTerms.NO_PEAK;
        market.sell(TAKER, "peaks", 1, 10);

        Result sweep = market.buy(TAKER, "sweep", BEST + 1, ALL, TimeInForce.GTC);

        assertThat(sweep.details.exists).isTrue();
        assertThat(market.fillsBeforeForesight).isEqualTo(NOT_FORESEEN);
    }

    @Test
    void aCorridorThatStopsItLeavesItUnforeseen() {
        market.books.apply(new MarketControl.SetStaticReference(1, BEST), 1, fill -> {});
        market.books.apply(new MarketControl.SetCorridor(1, Corridor.STATIC, 100), 2, fill -> {});

        assertThat(sweepAll().fillCount).isEqualTo(11 * ORDERS_A_LEVEL);
        assertThat(market.fillsBeforeForesight).isEqualTo(NOT_FORESEEN);
    }

    @ParameterizedTest
    @EnumSource(SelfTradeMode.class)
    void anOrderWithTermsIsUnforeseen(SelfTradeMode mode) {
        market.sell(TAKER, "own", BEST + 2, 1);
        market.terms.selfTrade = mode;
        market.terms.peak = 1;

        assertThat(sweepAll().fillCount).isGreaterThanOrEqualTo(3 * ORDERS_A_LEVEL);
        assertThat(market.fillsBeforeForesight).isEqualTo(NOT_FORESEEN);
    }

    @Test
    void soIsAReplace() {
        market.buy(TAKER, "low", 1, 1, TimeInForce.GTC);

        assertThat(market.replace(TAKER, "low", BEST + LEVELS, ALL).outcome).isEqualTo(Outcome.TRADED);
        assertThat(market.fillsBeforeForesight).isEqualTo(NOT_FORESEEN);
    }

    @Test
    void nothingOfOneSweepsListIsLeftForTheNext() {
        addIceberg(BEST + 1);
        market.buy(TAKER, "short", BEST + LEVELS, 2 * ORDERS_A_LEVEL * LOTS + 10, TimeInForce.IOC);
        pile();

        assertForeseen(sweepAll(), Outcome.TRADED, LEVELS * ORDERS_A_LEVEL + 34);
    }

    private void pile() {
        for (int i = 0; i < LEVELS * ORDERS_A_LEVEL; i++) {
            market.sell(MAKER, "s" + orders++, BEST + i % LEVELS, LOTS);
        }
    }

    private void addIceberg(long price) {
        market.terms.peak = 1;
        market.sell(MAKER, "iceberg", price, 10);
        market.terms.peak = OrderTerms.NO_PEAK;
    }

    private Result sweepAll() {
        return market.buy(TAKER, "sweep", BEST + LEVELS, ALL + 100, TimeInForce.IOC);
    }

    private void assertForeseen(Result sweep, Outcome outcome, int fills) {
        assertThat(sweep.outcome).isEqualTo(outcome);
        assertThat(sweep.fillCount).isEqualTo(fills);
        assertThat(market.fillsBeforeForesight).isEqualTo(FIRST_FILLS);
    }
}
