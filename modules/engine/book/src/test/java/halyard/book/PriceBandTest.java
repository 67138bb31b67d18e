package halyard.book;

import static halyard.orders.Action.MARKET_PRICE;
import static halyard.orders.Action.MAX_QUANTITY;
import static halyard.orders.TimeInForce.FOK;
import static halyard.orders.TimeInForce.GTC;
import static halyard.orders.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ByteReader;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Setting;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class PriceBandTest {
    private static final Setting BAND = new Setting.Limits(1, MAX_QUANTITY, 90, 110);

    private final TestMarket market = new TestMarket();

    @Test
    void aMarketSellStopsAtTheBandsLowEnd() {
        market.buy(1, "far", 1, 5, GTC);
        market.buy(1, "edge", 90, 5, GTC);
        market.books.rules().apply(BAND);

        Result result = market.sell(2, "market", MARKET_PRICE, 10);

        assertThat(result.outcome).isEqualTo(Outcome.CANCELLED_UNFILLED);
        assertThat(market.makerOrderIds).containsExactly(2L);
    }

    @Test
    void aFillOrKillCountsOnlyWhatIsInTheBand() {
        market.sell(1, "edge", 110, 5);
        market.sell(1, "far", 111, 5);
        market.books.rules().apply(BAND);

        assertThat(market.buy(2, "six", MARKET_PRICE, 6, FOK).filledQuantity).isZero();
        assertThat(market.buy(2, "five", MARKET_PRICE, 5, FOK).outcome).isEqualTo(Outcome.TRADED);
    }

    @Test
    void anOlderOrderOnTheNearSideOfTheBandNeverTrades() {
        market.sell(1, "cheap", 89, 5);
        market.sell(1, "edge", 90, 5);
        market.buy(2, "bid", 80, 5, GTC);
        market.books.rules().apply(BAND);

        assertThat(market.buy(2, "limit", 100, 1, GTC).outcome).isEqualTo(Outcome.REFUSED_PRICE_BAND);
        assertThat(market.buy(2, "market", MARKET_PRICE, 1, FOK).outcome).isEqualTo(Outcome.REFUSED_PRICE_BAND);
        Result replace = market.replace(2, "bid", 100, 5);
        assertThat(replace.outcome).isEqualTo(Outcome.REFUSED_PRICE_BAND);
        assertThat(replace.openQuantity).isEqualTo(5);

        market.replace(1, "cheap", 95, 5);
        assertThat(market.buy(2, "again", 100, 10, IOC).outcome).isEqualTo(Outcome.TRADED);
    }

    @Test
    void aBandThatTheFirstReleaseStoredReplaysAsItDid() {
        byte[] stored = {0x52, 1, 100, 90, 110};
        Setting old = Setting.read(new ByteReader().wrap(new UnsafeBuffer(stored), 0, stored.length));
        market.buy(1, "far", 1, 10, GTC);
        market.books.rules().apply(old);

        assertThat(Setting.encode(List.of(old))).isEqualTo(stored);
        assertThat(market.sell(2, "limit", 1, 5).outcome).isEqualTo(Outcome.REFUSED_PRICE_BAND);
        assertThat(market.sell(2, "market", MARKET_PRICE, 5).outcome).isEqualTo(Outcome.TRADED);

        assertThat(market.books.rules().apply(new Setting.Limits(1, 100, 90, 110)))
                .isTrue();
        assertThat(market.sell(2, "renewed", MARKET_PRICE, 5).filledQuantity).isZero();
    }
}
