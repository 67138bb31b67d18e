package halyard.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * What a check found.
 *
 * @param violations the first of each broken promise
 * @param actions how many actions got each verdict
 * @param hasActivity whether the record has any action, report or feed; logons and heartbeats test no promise
 */
public record CheckResult(List<Violation> violations, Map<Verdict, Long> actions, boolean hasActivity) {
    public boolean passed() {
        return violations.isEmpty();
    }

    public long count(Verdict verdict) {
        return actions.getOrDefault(verdict, 0L);
    }

    /** The report that the command prints. */
    @Override
    public String toString() {
        if (passed() && !hasActivity) {
            return "There was nothing to check: no action, report or feed was recorded.";
        }
        var lines = new ArrayList<String>();
        for (Promise promise : Promise.values()) {
            lines.add(violations.stream()
                    .filter(violation -> violation.promise() == promise)
                    .findFirst()
                    .map(Violation::toString)
                    .orElse(promise + ": no violation"));
        }
        lines.add("Actions:");
        for (Verdict verdict : Verdict.values()) {
            if (verdict == Verdict.VERIFIED || count(verdict) > 0) {
                lines.add(String.format(Locale.ROOT, "%,13d %s", count(verdict), verdict.wording()));
            }
        }
        return String.join("\n", lines);
    }
}
