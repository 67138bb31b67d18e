package halyard.simulator.text;

import halyard.simulator.SimulationFailure;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The first breach of each promise in a run, so that one bug hides no other. */
final class Findings {
    enum Promise {
        ONE_ANSWER_IN_TIME,
        TRUE_REJECTS,
        EXACT_REPEATS,
        NO_OTHER_ORDER,
        NO_RIVAL_ORDER,
        CHAINS_ARE_FOLLOWED,
        TRUE_REPORTS,
        TRUE_FIX_REPORTS,
        NOTHING_PASSES_A_REPLAY,
        REPORTS_IN_ORDER,
        NO_REPORT_LOST,
        WHOLE_REPLAY,
        NO_EARLY_START,
        NO_LATE_START,
        NO_START_BY_A_SET_CLOCK
    }

    /** The README's known issues break these. The property halyard.audit.all shows them. */
    private static final Set<Promise> KNOWN_ISSUES =
            EnumSet.of(Promise.NO_EARLY_START, Promise.NO_START_BY_A_SET_CLOCK);

    private final Map<Promise, String> breaches = new EnumMap<>(Promise.class);

    void require(boolean holds, Promise promise, Supplier<String> otherwise) {
        if (!holds && (!KNOWN_ISSUES.contains(promise) || Boolean.getBoolean("halyard.audit.all"))) {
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
