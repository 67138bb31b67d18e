package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.markets.Market;
import halyard.book.risk.WideSum;
import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the reference book doesn't have: the bounds on one entry's work, and sums and clocks at their extremes. */
class MarketBoundsTest {
    private static final StepListener IGNORE = fill -> {};
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final Books books = new Books(1);
    private final Action action = new Action();
    private final OrderTerms terms = new OrderTerms();
    private final Result result = new Result();
    private int ids;

    @ParameterizedTest
    @CsvSource({"200, 0, 9223372036854775807, 150000", "0, 0, 5, 150000", "0, 1, 9223372036854775807, 3031"})
    void aFirmGetsThreeQuartersOfABooksStopsExpiriesOrHiddenPeaks(long stop, long peak, long expires, int taken) {
        terms.stopPrice = stop;
        terms.peak = peak;
        terms.expiresMicros = expires;
        while (!order(1, 1, Side.BUY).isRefusal()) {}

        assertThat(result.outcome).isEqualTo(Outcome.REFUSED_TOO_MANY);
        assertThat(books.openOrderCount()).isEqualTo(taken);
        assertThat(order(1, 2, Side.BUY).isRefusal()).as("in another book").isFalse();
        assertThat(books.cancel(1, 1, ClientId.of("o1"), CancelCause.MASS_CANCEL, IGNORE))
                .isOne();
        assertThat(order(1, 1, Side.BUY).isRefusal()).as("after a cancel").isFalse();
        assertThat(order(2, 1, Side.BUY).isRefusal()).as("of another firm").isFalse();
    }

    @Test
    void callsThatEndTogetherAreTickedAFewAtATime() {
        for (int instrument = 1; instrument <= 6; instrument++) {
            books.apply(
                    new MarketControl.StartCall(instrument, CallKind.OPENING, 0, TradingState.OPEN, true), 1, IGNORE);
            books.apply(new MarketControl.DrawEnd(instrument, 1, 0), 1, IGNORE);
            for (int i = 0; i < 12_500; i++) {
                order(1, instrument, Side.values()[i % 2]);
            }
        }
        var rounds = new ArrayList<Integer>();
        for (List<Control> due = due(0); !due.isEmpty(); due = due(0)) {
            rounds.add(due.size());
            due.forEach(tick -> books.apply((MarketControl) tick, 1, IGNORE));
        }

        assertThat(rounds).containsExactly(2, 2, 2);
        assertThat(books.openOrderCount()).isZero();
    }

    @Test
    void aClockThatWasFarAheadDoesNotHoldUpLaterCalls() {
        books.setClock(9000 * HOUR_MICROS);
        books.startEpoch(HOUR_MICROS);
        books.apply(new MarketControl.StartCall(1, CallKind.OPENING, HOUR_MICROS, TradingState.OPEN, true), 1, IGNORE);
        books.apply(new MarketControl.DrawEnd(1, 1, 0), 2, IGNORE);
        books.setClock(2 * HOUR_MICROS);
        books.setClock(2 * HOUR_MICROS - 1_000_000);
        books.apply(new MarketControl.Tick(1), 3, IGNORE);

        assertThat(books.statusOf(1).phase()).isEqualTo(TradingPhase.CONTINUOUS);
    }

    @Test
    void aWideSumIsExactOnBothSidesOfZero() {
        var random = new SplittableRandom(1);
        var sum = new WideSum();
        BigInteger exact = BigInteger.ZERO;
        BigInteger most = BigInteger.valueOf(Long.MAX_VALUE);
        for (int i = 0; i < 10_000; i++) {
            long quantity = random.nextLong();
            exact = exact.add(BigInteger.valueOf(quantity));
            assertThat(sum.add(quantity).toBigInteger()).isEqualTo(exact);
            assertThat(sum.clamped())
                    .isEqualTo(exact.min(most).max(most.negate()).longValueExact());
        }
    }

    @Test
    void aCorridorsReachIsExactAtAnyPriceAndWidth() {
        var random = new SplittableRandom(1);
        var market = new Market(1);
        for (int i = 0; i < 10_000; i++) {
            long price = 1 + (random.nextLong(Action.MAX_PRICE) >> random.nextInt(50));
            long width = 1 + (random.nextLong(Action.MAX_QUANTITY) >> random.nextInt(40));
            market.widths[Corridor.WIDE.ordinal()] = width;
            BigInteger exact = BigInteger.valueOf(price)
                    .multiply(BigInteger.valueOf(width))
                    .divide(BigInteger.valueOf(10_000));
            assertThat(Math.min(Action.MAX_PRICE, market.reach(Corridor.WIDE, price)))
                    .isEqualTo(exact.min(BigInteger.valueOf(Action.MAX_PRICE)).longValueExact());
        }
    }

    private List<Control> due(long stampMicros) {
        return books.dueEntries(stampMicros, 0, new SplittableRandom(1));
    }

    private Outcome order(int firm, int instrument, Side side) {
        action.session = SessionKey.of(firm, 1);
        action.account = firm;
        action.instrument = instrument;
        action.clientId.setText("o" + ++ids);
        action.side = side;
        action.price = 100;
        action.quantity = 100;
        action.setTerms(terms);
        books.apply(action, result, IGNORE);
        return result.outcome;
    }
}
