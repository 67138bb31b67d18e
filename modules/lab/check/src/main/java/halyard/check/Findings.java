package halyard.check;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** Gathers violations and verdicts from all threads. */
final class Findings {
    /** Each place in the checker that reports a violation is a kind of its own. */
    private final Map<Promise, Map<StackTraceElement, Violation.Kind>> kinds = new EnumMap<>(Promise.class);

    private final Map<Verdict, LongAdder> verdicts = new EnumMap<>(Verdict.class);
    private boolean hasActivity;

    Findings() {
        for (Verdict verdict : Verdict.values()) {
            verdicts.put(verdict, new LongAdder());
        }
    }

    void report(Promise promise, long atMicros, String detail) {
        StackTraceElement place = StackWalker.getInstance()
                .walk(frames -> frames.dropWhile(frame -> frame.getClassName().equals(Findings.class.getName()))
                        .findFirst())
                .orElseThrow()
                .toStackTraceElement();
        synchronized (this) {
            kinds.computeIfAbsent(promise, unused -> new LinkedHashMap<>())
                    .merge(place, new Violation.Kind(atMicros, detail, 1), Violation.Kind::plus);
        }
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
        List<Violation> violations = kinds.entrySet().stream()
                .map(broken -> new Violation(
                        broken.getKey(),
                        broken.getValue().values().stream()
                                .sorted(Comparator.comparingLong(Violation.Kind::atMicros))
                                .toList()))
                .toList();
        return new CheckResult(violations, Collections.unmodifiableMap(counts), hasActivity);
    }
}
