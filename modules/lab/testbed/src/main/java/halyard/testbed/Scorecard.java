package halyard.testbed;

import halyard.load.Latency;
import halyard.load.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Figures beside their targets. A figure that could not be measured is NaN, and misses its target. */
final class Scorecard {
    private static final String ROW = "%-54s %11s %12s %s";

    private final List<String> notes = new ArrayList<>();
    private final List<String> rows = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();

    /** The required figures that missed. */
    List<String> failures() {
        return List.copyOf(failures);
    }

    /** For a count of losses or wrong answers, which no slow machine excuses. */
    void requireNone(String figure, long count) {
        atMost(figure, (double) count, 0);
        if (count > 0) {
            failures.add(figure + ": " + count);
        }
    }

    /** For a count of things that must all have survived. */
    void requireAll(String figure, long count, long all) {
        atLeast(figure, (double) count, (double) all);
        if (count < all) {
            failures.add(figure + ": only " + count + " of " + all);
        }
    }

    /** For a limit that the venue promises. */
    void requireAtMost(String figure, double value, double limit) {
        atMost(figure, value, limit);
        if (!(value <= limit)) {
            failures.add(figure + ": " + number(value) + ", over " + number(limit));
        }
    }

    void atMost(String figure, double value, double target) {
        judge(figure, value, "<= " + number(target), value <= target);
    }

    void atLeast(String figure, double value, double target) {
        judge(figure, value, ">= " + number(target), value >= target);
    }

    void show(String figure, double value) {
        rows.add(Text.format(ROW, figure, number(value), "", ""));
    }

    /** Cancels are served first, whatever else goes on. */
    void judgeCancels(String stage, Window window) {
        atMost(
                stage + ": cancels rejected",
                window.cancelsAcked() + window.cancelsRejected() == 0 ? Double.NaN : (double) window.cancelsRejected(),
                0);
        atMost(stage + ": p99 of cancels, ms", p99(window.cancelLatency()), 10);
    }

    /** A fault or a bad client shows in the others' latency if it adds more than two runs differ by. */
    void judgeUnmoved(String figure, double p99Ms, Window before) {
        atMost(figure, p99Ms, 1.2 * p99(before));
    }

    void note(String line) {
        notes.add(line);
    }

    void noteEach(String what, double[] values) {
        note(what + ": "
                + Arrays.stream(values)
                        .mapToObj(value -> Long.toString(Math.round(value)))
                        .collect(Collectors.joining(" ")));
    }

    List<String> lines() {
        List<String> lines = new ArrayList<>(notes);
        lines.add(Text.format(ROW, "figure", "measured", "target", ""));
        lines.addAll(rows);
        return lines;
    }

    static double median(double[] values) {
        double[] sorted = Arrays.stream(values).sorted().toArray();
        return Double.isNaN(worst(values))
                ? Double.NaN
                : (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
    }

    static double worst(double[] values) {
        return Arrays.stream(values).max().orElse(Double.NaN);
    }

    static double least(double[] values) {
        return Arrays.stream(values).min().orElse(Double.NaN);
    }

    /** Of North's and South's clients. */
    static double p99(Window window) {
        return p99(window.northAndSouth());
    }

    static double p50(Latency latency) {
        return latency.count() == 0 ? Double.NaN : latency.p50();
    }

    static double p99(Latency latency) {
        return latency.count() == 0 ? Double.NaN : latency.p99();
    }

    private void judge(String figure, double value, String target, boolean met) {
        rows.add(Text.format(ROW, figure, number(value), target, met ? "met" : "MISSED"));
    }

    private static String number(double value) {
        if (!Double.isFinite(value)) {
            return "-";
        }
        double size = Math.abs(value);
        return Text.format(size >= 100 || value == Math.rint(value) ? "%,.0f" : size >= 1 ? "%.1f" : "%.2g", value);
    }
}
