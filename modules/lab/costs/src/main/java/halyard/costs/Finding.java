package halyard.costs;

import java.util.Locale;
import java.util.Optional;

/** @param share what the stage's budget limits */
record Finding(Stage stage, Ratio toBaseline, double share) {
    private static final String ROW = "%-10s %10s %11s %6s  %s";

    static final String HEADING = ROW.formatted("CPU ns", "baseline", "this build", "ratio", "budget");

    String row() {
        return ROW.formatted(
                        stage,
                        Math.round(toBaseline.otherNs()),
                        Math.round(toBaseline.costNs()),
                        decimal(toBaseline.value()),
                        verdict())
                .stripTrailing();
    }

    String pair() {
        return stage + "=" + decimal(toBaseline.value());
    }

    Optional<String> problem() {
        if (!isMeasured()) {
            return Optional.of(stage + " did no work in one build, so the run is too short or its threads are renamed");
        }
        return share <= stage.budget ? Optional.empty() : Optional.of(stage + " is over its budget");
    }

    private boolean isMeasured() {
        return toBaseline.costNs() > 0 && toBaseline.otherNs() > 0;
    }

    private String verdict() {
        if (Double.isInfinite(stage.budget)) {
            return "";
        }
        String verdict = !isMeasured() ? "not measured" : problem().isEmpty() ? "met" : "MISSED";
        return stage == Stage.REPEAT
                ? "1 new action: " + verdict + ", at " + decimal(share)
                : decimal(stage.budget) + ": " + verdict;
    }

    private static String decimal(double value) {
        return String.format(Locale.ROOT, "%.2f", value);
    }
}
