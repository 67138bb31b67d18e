package halyard.book;

import halyard.book.markets.GuessedSteps;
import halyard.book.markets.Markets;
import halyard.book.markets.Protections;
import halyard.book.markets.TimerShift;
import halyard.orders.FeatureLevel;
import halyard.orders.Rules;

/** Moves the books' time by the journal's stamps, and their timers by its steps. */
final class BookClock {

    private final Markets markets;
    private final Protections protections;
    private final Rules rules;

    BookClock(Parts parts) {
        markets = parts.resting().markets();
        protections = parts.protections();
        rules = parts.rules();
    }

    void onStamp(long stampMicros) {
        if (guessesSteps() && rules.featureLevel() >= FeatureLevel.SHIFTED_TIMERS) {
            step(GuessedSteps.setbackAt(markets.nowMicros(), stampMicros));
        }
        long earlierMicros = markets.nowMicros();
        markets.setNow(
                guessesSteps()
                        ? GuessedSteps.timeAfter(earlierMicros, stampMicros)
                        : Math.max(earlierMicros, stampMicros));
        protections.onClockMovedFrom(earlierMicros);
    }

    /** Two primaries stamped the two ends of the gap, so it proves nothing about the time that has passed. */
    void onEpochStart(long stampMicros) {
        if (!guessesSteps()) {
            step(stampMicros - markets.nowMicros());
            markets.clockGainMicros = 0;
        }
    }

    /** Moves the clock with no time passing. */
    void step(long micros) {
        if (micros == 0) {
            return;
        }
        TimerShift shift = TimerShift.by(micros);
        if (guessesSteps()) {
            shift = GuessedSteps.shift(markets.nowMicros(), micros, markets.clockGainMicros);
            markets.clockGainMicros = Math.max(0, markets.clockGainMicros + micros);
        }
        protections.shift(shift, micros);
        markets.shift(shift, micros);
    }

    private boolean guessesSteps() {
        return rules.featureLevel() < FeatureLevel.JOURNALED_STEPS;
    }
}
