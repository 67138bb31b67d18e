package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.FeatureLevel;
import halyard.orders.TradingPhase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a journal of level 7 replays, after stamps that were ahead have come back. */
class GuessedStepsTest extends TimedBooks {

    GuessedStepsTest() {
        books.rules().setFeatureLevel(FeatureLevel.SHIFTED_TIMERS);
    }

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

        step(20 * SECOND, NOW + 21 * SECOND);
        books.setClock(NOW + 21 * SECOND);

        assertThat(isFrozenAt(NOW + 32 * SECOND - 1)).isTrue();
        assertThat(phaseAt(NOW + 32 * SECOND - 1)).isEqualTo(TradingPhase.CALL);
        assertThat(phaseAt(NOW + 32 * SECOND)).isEqualTo(TradingPhase.CONTINUOUS);
        assertThat(isFrozenAt(NOW + 32 * SECOND)).isFalse();
    }

    @Test
    void oneThatNoPrimarySawProlongsACallByIt() {
        books.setClock(NOW + 20 * SECOND);
        startCall(32 * SECOND);

        books.setClock(NOW + 41 * SECOND);
        books.setClock(NOW + 21 * SECOND);

        assertThat(phaseAt(NOW + 52 * SECOND - 1)).isEqualTo(TradingPhase.CALL);
        assertThat(phaseAt(NOW + 52 * SECOND)).isEqualTo(TradingPhase.CONTINUOUS);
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
        step(HOUR, NOW - HOUR + 6 * SECOND);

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
}
