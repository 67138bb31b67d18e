package halyard.testbed;

import halyard.load.LoadReport;
import halyard.load.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The faults of one load run: when each began, and when its mending did. */
final class Outages {
    static final long TAKEOVER_NS = 2 * Trial.SECOND_NS;
    /** Rows that were on their way are the fault's too, and a window starts only with the timeline's next slice. */
    static final long LEAD_NS = Trial.SECOND_NS / 2;

    record Outage(long fromNs, long toNs) {
        Window whole(LoadReport report) {
            return report.window(fromNs - LEAD_NS, toNs);
        }

        Window takeover(LoadReport report) {
            return report.window(fromNs - LEAD_NS, fromNs + TAKEOVER_NS);
        }

        Window afterTakeover(LoadReport report) {
            return report.window(fromNs + TAKEOVER_NS, toNs);
        }
    }

    private final List<Outage> outages = new ArrayList<>();

    /** Lets a fault that began then last that long. */
    void sitOut(CheckedLoad load, long fromNs, int seconds) {
        load.awaitElapsed(fromNs + seconds * Trial.SECOND_NS);
        outages.add(new Outage(fromNs, load.elapsedNs()));
    }

    /** Keeps what came before out of the next fault's figures. */
    static void settle(CheckedLoad load) {
        load.awaitElapsed(load.elapsedNs() + 2 * LEAD_NS);
    }

    /** The settled part of the warm-up, which no fault has touched. */
    static Window before(LoadReport report) {
        return report.window(Trial.SECOND_NS, Trial.WARM_UP.toNanos() - LEAD_NS);
    }

    List<Outage> all() {
        return outages;
    }

    double[] each(ToDoubleFunction<Outage> figure) {
        return outages.stream().mapToDouble(figure).toArray();
    }

    /** A gap counts where it ends, so one that outlasts its fault is sought until the next fault. */
    double[] ackGapsMs(LoadReport report) {
        double[] gaps = new double[outages.size()];
        for (int i = 0; i < gaps.length; i++) {
            long nextNs = i + 1 < gaps.length ? outages.get(i + 1).fromNs - LEAD_NS : Long.MAX_VALUE;
            Outage outage = outages.get(i);
            double laterMs = report.window(outage.toNs, nextNs).longestAckGapMs();
            boolean outlasted = laterMs * 1e6 > outage.toNs - outage.fromNs - LEAD_NS;
            double gapMs = Math.max(outage.whole(report).longestAckGapMs(), outlasted ? laterMs : 0);
            gaps[i] = outage.whole(report).measured(gapMs);
        }
        return gaps;
    }

    /** From the first of these faults on. */
    double rejectedPercentOutsideTakeovers(LoadReport report) {
        long firstNs = outages.isEmpty() ? Trial.WARM_UP.toNanos() : outages.get(0).fromNs;
        Window warm = report.window(firstNs - LEAD_NS, Long.MAX_VALUE);
        long offered = warm.offered();
        long rejected = warm.rejected();
        for (Outage outage : outages) {
            Window takeover = outage.takeover(report);
            offered -= takeover.offered();
            rejected -= takeover.rejected();
        }
        return 100.0 * rejected / offered;
    }
}
