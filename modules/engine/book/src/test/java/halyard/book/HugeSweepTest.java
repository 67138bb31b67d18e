package halyard.book;

import static halyard.orders.Result.MAX_MEETINGS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.CallKind;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import org.agrona.collections.MutableInteger;
import org.junit.jupiter.api.Test;

/** Counts the work of one entry, for which the whole shard waits, in a book with more orders than an entry may meet. */
class HugeSweepTest {
    private static final int ORDERS = MAX_MEETINGS + 10;
    private static final int MAKER = 1;
    private static final int TAKER = 2;

    private final TestMarket market = new TestMarket();

    HugeSweepTest() {
        market.books.describeOrders();
        for (int i = 0; i < ORDERS; i++) {
            market.sell(MAKER, "s" + i, 100, 1);
        }
    }

    @Test
    void anOrderStopsAtTheBoundAndTheNextTakesTheRest() {
        Result sweep = market.buy(TAKER, "sweep", 100, ORDERS, TimeInForce.GTC);

        assertThat(sweep.fillCount).isEqualTo(MAX_MEETINGS);
        assertThat(sweep.outcome).isEqualTo(Outcome.CANCELLED_UNFILLED);
        assertThat(market.buy(TAKER, "rest", 100, 10, TimeInForce.GTC).outcome).isEqualTo(Outcome.TRADED);
    }

    @Test
    void anOwnOrderJustPastTheBoundIsNeverMet() {
        market.buy(TAKER, "some", 100, ORDERS - MAX_MEETINGS, TimeInForce.IOC);
        market.sell(TAKER, "own", 101, 1);

        assertThat(market.buy(TAKER, "sweep", 101, ORDERS, TimeInForce.IOC).outcome)
                .isEqualTo(Outcome.CANCELLED_UNFILLED);
    }

    @Test
    void cancelsOfItsOwnOrdersCountInAReplaceToo() {
        market.terms.selfTrade = SelfTradeMode.CANCEL_RESTING;
        market.buy(MAKER, "low", 1, 1, TimeInForce.GTC);

        Result sweep = market.replace(MAKER, "low", 100, 1);

        assertThat(sweep.cutCount).isEqualTo(MAX_MEETINGS);
        assertThat(market.books.openOrderCount()).isEqualTo(10);
    }

    @Test
    void stopsShareTheBoundWithTheOrderThatTriggersThem() {
        market.terms.stopPrice = 100;
        market.buy(TAKER, "first", 100, ORDERS / 2, TimeInForce.GTC);
        market.buy(TAKER, "second", 100, ORDERS / 2, TimeInForce.GTC);
        market.terms.stopPrice = OrderTerms.NO_STOP;

        market.buy(TAKER, "trigger", 100, 1, TimeInForce.GTC);

        assertThat(market.makerOrderIds.size()).isEqualTo(MAX_MEETINGS);
        assertThat(market.books.openOrderCount()).isEqualTo(10);
    }

    @Test
    void aFillOrKillThatNeedsMoreTradesNothing() {
        assertThat(market.buy(TAKER, "more", 100, MAX_MEETINGS + 1, TimeInForce.FOK).fillCount)
                .isZero();
        assertThat(market.buy(TAKER, "most", 100, MAX_MEETINGS, TimeInForce.FOK).outcome)
                .isEqualTo(Outcome.TRADED);
    }

    @Test
    void anEarlierLevelReplaysWithoutTheBound() {
        market.books.rules().setFeatureLevel(FeatureLevel.MARKETS);

        assertThat(market.buy(TAKER, "sweep", 100, ORDERS, TimeInForce.GTC).outcome)
                .isEqualTo(Outcome.TRADED);
    }

    @Test
    @KnownBug("iceberg-sweeps-stall-shard")
    void anUncrossKeepsToTheBound() {
        var fills = new MutableInteger();
        market.books.apply(
                new MarketControl.StartCall(1, CallKind.OPENING, 0, TradingState.OPEN, false), 1, fill -> {});
        market.buy(TAKER, "all", 100, ORDERS, TimeInForce.GTC);

        market.books.apply(new MarketControl.Uncross(1), 2, fill -> fills.increment());

        assertThat(fills.get()).isBetween(1, MAX_MEETINGS);
    }
}
