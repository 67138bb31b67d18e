package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.TimeInForce;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The books' timers, after stamps that were ahead have come back. */
class CorrectedClockTest {
    private static final StepListener IGNORE = fill -> {};
    private static final long SECOND = 1_000_000;
    private static final long HOUR = 3600 * SECOND;
    private static final long NOW = 1000 * HOUR;

    private final Books books = new Books(1);
    private int ids;

    @ParameterizedTest
    @ValueSource(longs = {30 * SECOND, HOUR})
    void aCallKeepsItsLength(long error) {
        books.setClock(NOW + error);
        startCall(2 * SECOND);

        assertThat(phaseAt(NOW)).isEqualTo(TradingPhase.CALL);
        assertThat(phaseAt(NOW + SECOND)).isEqualTo(TradingPhase.CALL);
        assertThat(phaseAt(NOW + 2 * SECOND)).isEqualTo(TradingPhase.CONTINUOUS);
    }

    @Test
    void butNotInAnEarlierReleasesJournal() {
        books.rules().setFeatureLevel(FeatureLevel.SHIFTED_TIMERS - 1);
        books.setClock(NOW + HOUR);
        startCall(2 * SECOND);
        books.setClock(NOW);

        assertThat(phaseAt(NOW + 2 * SECOND)).isEqualTo(TradingPhase.CALL);
    }

    @Test
    void aSmallErrorThatThePrimarySawProlongsNothing() {
        books.setClock(NOW);
        protect(32 * SECOND);
        fillAQuote(6);
        startCall(32 * SECOND);

        setForward(20 * SECOND, NOW + 21 * SECOND);
        books.setClock(NOW + 21 * SECOND);

        assertThat(isFrozenAt(NOW + 32 * SECOND - 1)).isTrue();
        assertThat(phaseAt(NOW + 32 * SECOND - 1)).isEqualTo(TradingPhase.CALL);
        assertThat(phaseAt(NOW + 32 * SECOND)).isEqualTo(TradingPhase.CONTINUOUS);
        assertThat(isFrozenAt(NOW + 32 * SECOND)).isFalse();
    }

    @Test
    @KnownBug("small-clock-error-prolongs-calls")
    void norDoesOneThatNoPrimarySaw() {
        books.setClock(NOW + 20 * SECOND);
        startCall(32 * SECOND);

        books.setClock(NOW + 41 * SECOND);
        books.setClock(NOW + 21 * SECOND);

        assertThat(phaseAt(NOW + 32 * SECOND)).isEqualTo(TradingPhase.CONTINUOUS);
    }

    @Test
    void aCallFromBeforeTheErrorKeepsItsEnd() {
        books.setClock(NOW);
        startCall(2 * HOUR);
        books.setClock(NOW + HOUR);
        books.setClock(NOW + SECOND);

        assertThat(phaseAt(NOW + 2 * HOUR - 1)).isEqualTo(TradingPhase.CALL);
        assertThat(phaseAt(NOW + 2 * HOUR)).isEqualTo(TradingPhase.CONTINUOUS);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, HOUR})
    void aFreezeEndsOnTimeThoughNothingIsJournaled(long error) {
        books.setClock(NOW + error);
        protect(SECOND);
        fillAQuote(6);
        books.setClock(NOW);

        assertThat(isFrozenAt(NOW + SECOND - 1)).isTrue();
        assertThat(isFrozenAt(NOW + SECOND)).isFalse();
    }

    @Test
    void aStepBackThatWasItselfTheErrorEndsNothing() {
        books.setClock(NOW);
        protect(600 * SECOND);
        fillAQuote(6);
        startCall(600 * SECOND);

        books.setClock(NOW - HOUR);
        setForward(HOUR, NOW - HOUR + 6 * SECOND);

        assertThat(isFrozenAt(NOW + 7 * SECOND)).isTrue();
        assertThat(phaseAt(NOW + 7 * SECOND)).isEqualTo(TradingPhase.CALL);
        assertThat(isFrozenAt(NOW + 599 * SECOND)).isTrue();
        assertThat(phaseAt(NOW + 600 * SECOND)).isEqualTo(TradingPhase.CONTINUOUS);
        assertThat(isFrozenAt(NOW + 600 * SECOND)).isFalse();
    }

    @Test
    void aFreezeFromBeforeTheErrorKeepsItsEnd() {
        books.setClock(NOW);
        protect(600 * SECOND);
        fillAQuote(6);

        books.setClock(NOW + 300 * SECOND);
        books.setClock(NOW + SECOND);

        assertThat(isFrozenAt(NOW + 600 * SECOND - 1)).isTrue();
    }

    @Test
    void anEndlessFreezeStays() {
        books.setClock(NOW + HOUR);
        protect(0);
        fillAQuote(6);
        books.setClock(NOW);

        assertThat(isFrozenAt(Long.MAX_VALUE - 1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {30 * SECOND, HOUR})
    void aWindowGoesOnSliding(long error) {
        books.setClock(NOW + error);
        protect(0);
        for (int second = 0; second < 5; second++) {
            fillAQuote(2);
            books.setClock(NOW + second * SECOND);
        }

        assertThat(isFrozenAt(NOW)).isFalse();
    }

    private void setForward(long micros, long fromMicros) {
        books.setClock(fromMicros);
        books.apply(new MarketControl.ClockStep(micros), 3, IGNORE);
    }

    private void startCall(long micros) {
        books.apply(new MarketControl.StartCall(1, CallKind.OPENING, micros, TradingState.OPEN, true), 1, IGNORE);
        books.apply(new MarketControl.DrawEnd(1, 1, 0), 2, IGNORE);
    }

    private TradingPhase phaseAt(long micros) {
        books.setClock(micros);
        books.apply(new MarketControl.Tick(1), 3, IGNORE);
        return books.statusOf(1).phase();
    }

    private void protect(long freezeMicros) {
        books.apply(new MarketControl.Protect(1, 1, SECOND / 5, 5, 5, freezeMicros), 1, IGNORE);
    }

    private boolean isFrozenAt(long micros) {
        return books.riskOf(1, 1, 1, 1, micros).isFrozen();
    }

    private void fillAQuote(long quantity) {
        var quote = new Action();
        quote.account = 1;
        quote.instrument = 1;
        quote.clientId.setText("quote-" + ids++);
        quote.setQuote(90, 10, 100, 10);
        books.apply(quote, new Result(), IGNORE);
        new TestMarket(books).buy(2, "buy-" + ids++, 100, quantity, TimeInForce.IOC);
    }
}
