package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.risk.CountedFirms;
import halyard.fakeruntime.KnownBug;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.MarketControl.AddToRecount;
import halyard.orders.MarketControl.BeginRecount;
import halyard.orders.MarketControl.EndRecount;
import halyard.orders.Outcome;
import halyard.orders.SessionKey;
import halyard.orders.TimeInForce;
import java.util.stream.IntStream;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionsTest {
    private static final int FIRM = 3;
    private static final int ACCOUNT = 1;
    private static final MarketControl NONE_FOR_ANOTHER_ACCOUNT = new MarketControl.LimitRisk(
            MarketControl.Authority.FIRM,
            FIRM,
            ACCOUNT + 1,
            0,
            new MarketControl.RiskLimit(MarketControl.UNLIMITED, MarketControl.UNLIMITED));

    private TestMarket market = new TestMarket();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstLimitCountsTheDaysTrades(boolean restarts) {
        buy(ACCOUNT, 1, 70);
        market.books.endDay(5);
        buy(ACCOUNT, 1, 1000);
        if (restarts) {
            reload();
        }
        limit(500);

        assertThat(longUse()).isEqualTo(1000);
        assertThat(market.buy(ACCOUNT, "more", 5, 1, TimeInForce.GTC).outcome).isEqualTo(Outcome.REFUSED_RISK);
        assertThat(market.sell(ACCOUNT, "flat", 20, 1000).outcome).isEqualTo(Outcome.RESTED);
    }

    @Test
    void theStateHashCoversTheLatestTrade() {
        buy(ACCOUNT, 1, 70);
        long hash = market.books.stateHash();
        reload();

        assertThat(market.books.stateHash()).isEqualTo(hash);
    }

    @Test
    void beforeTheLevelItDoesNot() {
        market.books.rules().setFeatureLevel(FeatureLevel.COUNTED_POSITIONS - 1);
        buy(ACCOUNT, 1, 1000);
        limit(500);

        assertThat(longUse()).isZero();
    }

    @Test
    void millionsOfPositionsRefuseNoOrder() {
        limit(MarketControl.UNLIMITED);
        buy(2, 3_200_000, 1);

        assertThat(market.buy(ACCOUNT, "plain", 5, 1, TimeInForce.GTC).outcome).isEqualTo(Outcome.RESTED);
        assertThat(IntStream.iterate(2, account -> account < 3_200_000, account -> account + 997))
                .allMatch(account -> market.books.riskOf(FIRM, account, 1, 0).longUse() == 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFirstLimitThatCannotKnowTheDayIsDeclinedUntilItEnds(boolean followsNone) {
        buy(ACCOUNT, 800_000, 1);
        if (followsNone) {
            assertThat(limit(MarketControl.UNLIMITED)).isTrue();
        }
        reload();
        assertThat(limit(500)).isFalse();

        market.books.endDay(5);
        buy(ACCOUNT, followsNone ? 800_000 : 1, 7);

        assertThat(limit(500)).isTrue();
        assertThat(longUse()).isEqualTo(7);
    }

    @Test
    @KnownBug("first-limit-ignores-position")
    void aFirmThatHasPassedItsShareOfPositionsCanHaveAFirstLimit() {
        buy(ACCOUNT, 800_000, 1);

        assertThat(limit(500)).as("the limit is taken").isTrue();
        assertThat(longUse()).isEqualTo(1);
    }

    @Test
    void aLimitOfNoneOnOneAccountKeepsNoOtherFromItsRecount() {
        buy(ACCOUNT, 800_000, 1);
        apply(NONE_FOR_ANOTHER_ACCOUNT);
        apply(new BeginRecount(1, 0, FIRM), new AddToRecount(1, FIRM, ACCOUNT, 1, 1), new EndRecount(1));
        limit(500);

        assertThat(longUse()).isEqualTo(1);
    }

    @Test
    void norDoesItEndARecountThatHasBegun() {
        buy(ACCOUNT, 800_000, 1);
        apply(new BeginRecount(1, 0, FIRM), new AddToRecount(1, FIRM, ACCOUNT, 1, 1));
        buy(ACCOUNT, 1, 20);
        apply(NONE_FOR_ANOTHER_ACCOUNT);
        buy(ACCOUNT, 1, 300);
        apply(new EndRecount(1));

        assertThat(limit(500)).isTrue();
        assertThat(longUse()).isEqualTo(321);
    }

    @Test
    void aRecountOfItsOwnLetsItHaveOne() {
        buy(ACCOUNT, 800_000, 1);
        apply(new BeginRecount(1, 0, FIRM), new AddToRecount(1, FIRM, ACCOUNT, 1, 1));
        buy(ACCOUNT, 1, 20);
        apply(new BeginRecount(2, 0, FIRM));
        buy(ACCOUNT, 1, 300);
        apply(new AddToRecount(2, FIRM, ACCOUNT, 1, 21), new EndRecount(1));
        assertThat(limit(500)).isFalse();
        apply(new EndRecount(2), new BeginRecount(3, 0, FIRM), new EndRecount(3));

        assertThat(limit(500)).isTrue();
        assertThat(longUse()).isEqualTo(321);
        assertThat(sellersShortUseUnderAFirstLimit()).isEqualTo(800_320);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsRecountTakesNoRoomFromOtherFirmsAndGivesThemNone(boolean endsDay) {
        buy(ACCOUNT, 800_000, 1);
        apply(new BeginRecount(1, 0, FIRM));
        buy(ACCOUNT, CountedFirms.ROWS_WITHOUT_LIMITS, 1);

        if (endsDay) {
            market.books.endDay(5);
            buy(ACCOUNT, 800_000, 1);
            assertThat(limit(500)).isFalse();
        } else {
            market.buy(ACCOUNT, "bid", 10, 1, TimeInForce.GTC);
            market.session = SessionKey.of(FIRM + 1, 1);
            market.sell(Integer.MAX_VALUE - 1, "new row", 10, 1);
            assertThat(sellersShortUseUnderAFirstLimit()).isEqualTo(800_000 + CountedFirms.ROWS_WITHOUT_LIMITS);
        }
    }

    private void apply(MarketControl... steps) {
        for (MarketControl step : steps) {
            market.books.apply(step, 8, fill -> {});
            reload();
        }
    }

    private long sellersShortUseUnderAFirstLimit() {
        var limit = new MarketControl.RiskLimit(1, 1);
        market.books.apply(
                new MarketControl.LimitRisk(MarketControl.Authority.OPERATOR, FIRM + 1, 0, 0, limit), 9, fill -> {});
        return market.books.riskOf(FIRM + 1, Integer.MAX_VALUE, 1, 0).shortUse();
    }

    private void buy(int firstAccount, int accounts, long quantity) {
        String id = "o" + market.books.sequence(1);
        market.session = SessionKey.of(FIRM + 1, 1);
        market.sell(Integer.MAX_VALUE, id, 10, accounts * quantity);
        market.session = SessionKey.of(FIRM, 1);
        for (int i = 0; i < accounts; i++) {
            market.buy(firstAccount + i, id, 10, quantity, TimeInForce.IOC);
        }
    }

    /** Returns whether it changed anything. */
    private boolean limit(long lots) {
        long before = market.books.stateHash();
        var limit = new MarketControl.RiskLimit(lots, lots);
        market.books.apply(
                new MarketControl.LimitRisk(MarketControl.Authority.OPERATOR, FIRM, 0, 0, limit), 9, fill -> {});
        return market.books.stateHash() != before;
    }

    private long longUse() {
        return market.books.riskOf(FIRM, ACCOUNT, 1, 0).longUse();
    }

    /** No order may be open. */
    private void reload() {
        Books old = market.books;
        var bytes = new ExpandableArrayBuffer();
        ByteWriter out = new ByteWriter().wrap(bytes, 0);
        old.writeMarkets(out);
        var loader = new BooksLoader(2);
        old.forEachSequence(loader::sequence);
        loader.markets(new ByteReader().wrap(bytes, 0, out.offset()));
        old.viewPositions(loader::position).advance(Integer.MAX_VALUE);
        market = new TestMarket(loader.finish());
        market.session = SessionKey.of(FIRM, 1);
        assertThat(market.books.stateHash()).isEqualTo(old.stateHash());
    }
}
