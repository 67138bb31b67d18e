package halyard.simulator.text;

import halyard.simulator.SimulationFailure;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The first breach of each promise in a run, so that one bug hides no other. */
final class Findings {
    enum Promise {
        ONE_ANSWER_IN_TIME,
        TRUE_REJECTS,
        EXACT_REPEATS,
        NO_OTHER_ORDER,
        CHAINS_ARE_FOLLOWED,
        TRUE_REPORTS,
        TRUE_FIX_REPORTS,
        SAME_REPORTS,
        NOTHING_PASSES_A_REPLAY,
        REPORTS_IN_ORDER,
        NO_REPORT_LOST,
        WHOLE_REPLAY,
        NO_EARLY_START,
        NO_LATE_START
    }

    private final Map<Promise, String> breaches = new EnumMap<>(Promise.class);

    void require(boolean holds, Promise promise, Supplier<String> otherwise) {
        if (!holds) {
            breaches.computeIfAbsent(promise, first -> otherwise.get());
        }
    }

    void throwIfAny() {
        if (!breaches.isEmpty()) {
            throw new SimulationFailure(breaches.entrySet().stream()
                    .map(breach -> breach.getKey() + ": " + breach.getValue())
                    .collect(Collectors.joining("\n    ")));
        }
    }
}
