package halyard.check;

import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** Gathers violations and verdicts from all threads. */
final class Findings {
    private final Map<Promise, Violation> firsts = new EnumMap<>(Promise.class);
    private final Map<Verdict, LongAdder> verdicts = new EnumMap<>(Verdict.class);
    private boolean hasActivity;

    Findings() {
        for (Verdict verdict : Verdict.values()) {
            verdicts.put(verdict, new LongAdder());
        }
    }

    synchronized void report(Promise promise, long atMicros, String detail) {
        firsts.merge(promise, new Violation(promise, atMicros, detail, 1), (old, added) -> {
            Violation first = added.atMicros() < old.atMicros() ? added : old;
            return new Violation(promise, first.atMicros(), first.detail(), old.count() + 1);
        });
    }

    /** Reports a message, followed by what is wrong with it. */
    void report(Promise promise, Sighting sighting, String fault) {
        report(promise, sighting.seenAt, sighting + " " + fault);
    }

    void count(Verdict verdict) {
        Objects.requireNonNull(verdicts.get(verdict)).increment();
    }

    synchronized void noteActivity() {
        hasActivity = true;
    }

    synchronized CheckResult result() {
        Map<Verdict, Long> counts = new EnumMap<>(Verdict.class);
        verdicts.forEach((verdict, count) -> counts.put(verdict, count.sum()));
        return new CheckResult(List.copyOf(firsts.values()), Collections.unmodifiableMap(counts), hasActivity);
    }
}
