package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers move by exactly the journal's steps, and by the gap before each epoch. */
class CorrectedClockTest extends TimedBooks {

    @ParameterizedTest
    @ValueSource(longs = {-HOUR, -20 * SECOND, -1, 1, 20 * SECOND, HOUR})
    void aStepChangesNoTimersLength(long step) {
        startTimersOf32Seconds();
        step(step, NOW + 21 * SECOND);

        assertTimersEndAt(NOW + step + 32 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR, -20 * SECOND, 20 * SECOND, HOUR})
    void norDoesTheGapBeforeAnEpoch(long gap) {
        startTimersOf32Seconds();
        books.setClock(NOW + 21 * SECOND);
        books.startEpoch(NOW + 21 * SECOND + gap);

        assertTimersEndAt(NOW + gap + 32 * SECOND);
    }

    @Test
    void aCallsExtraTimeCountsThoughItIsDrawnAfterItsMinimumAndAStep() {
        books.setClock(NOW);
        books.apply(new MarketControl.StartCall(1, CallKind.OPENING, SECOND, TradingState.OPEN, true), 1, IGNORE);
        step(HOUR, NOW + SECOND);
        books.apply(new MarketControl.DrawEnd(1, 1, SECOND / 4), 2, IGNORE);

        assertThat(phaseAt(NOW + HOUR + SECOND)).isEqualTo(TradingPhase.CALL);
    }

    @Test
    void anEndlessFreezeStays() {
        books.setClock(NOW);
        protect(0);
        fillAQuote(6);
        step(HOUR, NOW);

        assertThat(isFrozenAt(NOW + 100 * HOUR)).isTrue();
        assertThat(dueAt(NOW + 101 * HOUR)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR, HOUR})
    void aFillKeepsItsAge(long step) {
        books.setClock(NOW);
        protect(0);
        fillAQuote(3);
        step(step, NOW + SECOND / 10);
        books.setClock(NOW + step + SECOND / 5);
        fillAQuote(3);
        assertThat(isFrozenAt(NOW + step + SECOND / 5)).isFalse();

        step(step, NOW + step + SECOND / 5);
        fillAQuote(3);
        assertThat(isFrozenAt(NOW + 2 * step + SECOND / 5)).isTrue();
    }

    @Test
    void theTimeIsJournaledEachSecondOfACall() {
        books.setClock(NOW);
        startCall(32 * SECOND);
        phaseAt(NOW);

        assertThat(dueAt(NOW + SECOND - 1)).isEmpty();
        assertThat(dueAt(NOW + SECOND)).containsExactly(MarketControl.ClockStep.NONE);
        phaseAt(NOW + 32 * SECOND);
        assertThat(dueAt(NOW + HOUR)).isEmpty();
    }

    @Test
    void andOfAFreezeAndAtItsEnd() {
        books.setClock(NOW);
        protect(3 * SECOND / 2);
        fillAQuote(6);
        books.setClock(NOW + SECOND / 4);
        assertThat(dueAt(NOW + 5 * SECOND / 4)).containsExactly(MarketControl.ClockStep.NONE);

        books.setClock(NOW + 5 * SECOND / 4);
        assertThat(dueAt(NOW + 3 * SECOND / 2 - 1)).isEmpty();
        assertThat(dueAt(NOW + 3 * SECOND / 2)).containsExactly(MarketControl.ClockStep.NONE);
        books.setClock(NOW + 3 * SECOND / 2);
        assertThat(dueAt(NOW + HOUR)).isEmpty();
    }

    @Test
    void andWhenAFillLeavesItsWindowSoThatNoLaterEpochCountsIt() {
        books.setClock(NOW);
        protect(0);
        fillAQuote(3);

        assertThat(dueAt(NOW + SECOND / 5)).containsExactly(MarketControl.ClockStep.NONE);
        books.setClock(NOW + SECOND / 5);
        assertThat(dueAt(NOW + HOUR)).isEmpty();
    }

    @Test
    void aCallWaitsWhileOneOfItsOrdersMayHaveExpired() {
        books.setClock(NOW);
        startCall(SECOND);
        restUntil("expired", NOW + SECOND);
        restUntil("doubtful", NOW + 60 * SECOND);
        books.setClock(NOW + 2 * SECOND);

        assertThat(books.dueEntries(NOW + 2 * SECOND, 58 * SECOND, new SplittableRandom(1)))
                .isEmpty();
        assertThat(books.dueEntries(NOW + 2 * SECOND, 57 * SECOND, new SplittableRandom(1)))
                .containsExactly(new MarketControl.Tick(1));
    }

    private void restUntil(String id, long expiresMicros) {
        var order = new Action();
        order.account = 1;
        order.instrument = 1;
        order.side = Side.BUY;
        order.price = 100;
        order.quantity = 1;
        order.clientId.setText(id);
        var terms = new OrderTerms();
        terms.expiresMicros = expiresMicros;
        order.setTerms(terms);
        books.apply(order, new Result(), IGNORE);
    }

    private void startTimersOf32Seconds() {
        books.setClock(NOW);
        protect(32 * SECOND);
        fillAQuote(6);
        startCall(32 * SECOND);
    }

    private void assertTimersEndAt(long micros) {
        assertThat(isFrozenAt(micros - 1)).isTrue();
        assertThat(phaseAt(micros - 1)).isEqualTo(TradingPhase.CALL);
        assertThat(isFrozenAt(micros)).isFalse();
        assertThat(phaseAt(micros)).isEqualTo(TradingPhase.CONTINUOUS);
    }

    private List<Control> dueAt(long micros) {
        return books.dueEntries(micros, 0, new SplittableRandom(1));
    }
}
