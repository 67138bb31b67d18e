package halyard.testbed;

import halyard.load.Latency;
import halyard.load.LoadReport;
import halyard.load.Window;
import java.util.ArrayList;
import java.util.List;

/**
 * A demo's figures, and whether they are good enough. Times are from the start of the load.
 *
 * @param rejoinedNs when North served again, or 0 if it never did
 */
record DemoReport(CheckedLoad.Findings findings, long spikeNs, long killedNs, long restartedNs, long rejoinedNs) {
    private static final int TAKEOVER_LIMIT_MS = 2_000;
    private static final double REJECTED_LIMIT_PERCENT = 1;
    /** Rows that were on their way when North died are the takeover's too. */
    private static final long IN_FLIGHT_NS = 100_000_000;

    private static final String ROW = "%-24s %12s %10s %9s %9s %9s";

    List<String> lines() {
        LoadReport load = findings.report();
        List<String> lines = new ArrayList<>(List.of(""));
        lines.add(Text.format(ROW, "North and South clients", "actions", "rejected", "p50 ms", "p99 ms", "max ms"));
        addRow(lines, "normal load", 0, spikeNs);
        if (rejoinedNs > 0) {
            addRow(lines, "spike, before the kill", spikeNs, takeoverStartNs());
            addRow(lines, "takeover (2 s)", takeoverStartNs(), takeoverEndNs());
            addRow(lines, "without North", takeoverEndNs(), rejoinedNs);
            addRow(lines, "North back", rejoinedNs, load.elapsedNs());
        } else {
            addRow(lines, "the rest", spikeNs, load.elapsedNs());
        }
        lines.add("");
        lines.add(Text.format("Acked:                         %,d of %,d actions", load.acked(), load.offered()));
        lines.add(Text.format("Abandoned:                     %,d", load.abandoned()));
        lines.add(Text.format("Unresolved:                    %,d", load.unresolved()));
        lines.add(Text.format(
                "Longest ack gap:               %,.0f ms (limit %,d)", load.longestAckGapMs(), TAKEOVER_LIMIT_MS));
        lines.add(Text.format(
                "Rejected outside the takeover: %.3f%% (limit %.0f%%)", rejectedPercent(), REJECTED_LIMIT_PERCENT));
        lines.add("North rejoined:                "
                + (rejoinedNs > 0
                        ? Text.format("%.1f s after it was started", (rejoinedNs - restartedNs) / 1e9)
                        : "no"));
        lines.add("");
        lines.add(findings.check().toString());
        return lines;
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>(findings.problems());
        if (findings.report().longestAckGapMs() > TAKEOVER_LIMIT_MS) {
            problems.add("a shard acked nothing for over 2 s");
        }
        if (Double.isNaN(rejectedPercent())) {
            problems.add("nothing was sent outside the takeover");
        } else if (rejectedPercent() >= REJECTED_LIMIT_PERCENT) {
            problems.add("1% or more were rejected outside the takeover");
        }
        return problems;
    }

    private double rejectedPercent() {
        LoadReport load = findings.report();
        if (killedNs == 0) {
            return 100.0 * load.rejected() / load.offered();
        }
        Window takeover = load.window(takeoverStartNs(), takeoverEndNs());
        return 100.0 * (load.rejected() - takeover.rejected()) / (load.offered() - takeover.offered());
    }

    private long takeoverStartNs() {
        return killedNs - IN_FLIGHT_NS;
    }

    private long takeoverEndNs() {
        return killedNs + TAKEOVER_LIMIT_MS * 1_000_000L;
    }

    private void addRow(List<String> lines, String name, long fromNs, long toNs) {
        if (fromNs < toNs) {
            Window window = findings.report().window(fromNs, toNs);
            Latency latency = window.northAndSouth();
            lines.add(Text.format(
                    "%-24s %,12d %,10d %9.1f %9.1f %9.1f",
                    name, window.offered(), window.rejected(), latency.p50(), latency.p99(), latency.max()));
        }
    }
}
