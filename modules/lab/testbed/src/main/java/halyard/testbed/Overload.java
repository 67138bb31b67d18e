package halyard.testbed;

import halyard.flow.FlowScope;
import halyard.flow.Phase;
import halyard.load.LoadSettings;

/** Three times the capacity of some instruments, in actions a second. */
record Overload(FlowScope scope, int capacity) {
    static final int SHARD = 0;
    static final int RAMP_SECONDS = Ramp.longestSeconds(1);

    /** Past this a backlog is growing, though nothing may have been rejected yet. */
    private static final double SUSTAINED_P99_MS = 100;

    /** On the whole venue or on one shard, as the size says. */
    static Overload of(Trial trial, ScenarioSize size) {
        return of(trial, size, size.excess().oneShard() ? trial.oneShard(SHARD) : trial.wholeVenue());
    }

    /** Finds the capacity by a ramp, unless the size gives it. */
    static Overload of(Trial trial, ScenarioSize size, FlowScope scope) {
        Integer given = size.excess().capacity();
        int firstRate = size.rate() / 2;
        int capacity = given != null
                ? given
                : new Ramp(trial, firstRate, 1)
                        .climb(phases -> trial.traffic(scope, phases), step -> Scorecard.p99(step) < SUSTAINED_P99_MS);
        if (capacity == 0) {
            trial.card.note("No step of the ramp held, so its first stands in for the capacity.");
            capacity = firstRate;
        }
        trial.card.show(given != null ? "capacity, as given" : "capacity, from the ramp", capacity);
        return new Overload(scope, capacity);
    }

    /** Such clients also leave out the later rows about an order that was rejected. */
    static LoadSettings withoutRetries(LoadSettings settings) {
        return settings.retry(false).forgetRejected(true);
    }

    Phase lasting(double seconds) {
        return Phase.of(3 * capacity, seconds);
    }
}
