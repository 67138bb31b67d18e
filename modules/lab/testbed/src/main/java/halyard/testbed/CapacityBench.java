package halyard.testbed;

import halyard.flow.FlowScope;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.node.NodeKind;
import halyard.orders.Site;
import java.util.List;

/** The highest rate that a new cluster holds. A ramp suggests one, and it is lowered until a whole measurement holds. */
final class CapacityBench {
    private static final double MAX_P99_MS = 10;
    private static final double MAX_WEST_LAG_MS = 200;
    private static final int STEP_SECONDS = 2;
    private static final int MOST_HOLDS = 4;
    private static final double STEP_DOWN = 0.88;

    private final BenchRig rig;
    private final BenchSize size;
    private final BenchPart part;

    CapacityBench(BenchRig rig, BenchPart part) {
        this.rig = rig;
        this.part = part;
        size = rig.size;
    }

    /** Returns its table. */
    List<String> run() {
        double[] rates = new double[size.runs()];
        for (int run = 0; run < rates.length; run++) {
            rig.narrator.accept(Text.format("Run %d of %d for the highest rate (%s)", run + 1, rates.length, part));
            rates[run] = highestHeld();
        }
        rig.result(part + "_rate", Scorecard.median(rates));
        Scorecard card = new Scorecard();
        card.noteEach("The rate that each run held", rates);
        card.atLeast(
                Text.format("%s: actions a second, held for %d s", part, size.seconds()),
                Scorecard.median(rates),
                part == BenchPart.INSTRUMENT ? 1_000_000 : 2_000_000);
        return card.lines();
    }

    /** Returns 0 if none held. */
    private int highestHeld() {
        int rate = size.hold() != null
                ? size.hold()
                : rig.measure(size.rate(), Ramp.longestSeconds(STEP_SECONDS), (trial, folder) -> climb(trial));
        for (int attempt = 0; attempt < MOST_HOLDS && rate > 0; attempt++) {
            int tried = rate;
            if (rig.measure(
                    tried, size.toNs() / 1e9 + Traffic.STAND_IN_SECONDS, (trial, folder) -> holds(trial, tried))) {
                return tried;
            }
            rate = (int) (STEP_DOWN * tried);
        }
        return 0;
    }

    private int climb(Trial trial) {
        trial.start();
        try (WestLag lag = new WestLag(trial.cluster.venue())) {
            return new Ramp(trial, size.rate() / 2, STEP_SECONDS)
                    .climb(phases -> traffic(trial, phases), step -> isQuick(step, lag.takeWorstMs()));
        }
    }

    private boolean holds(Trial trial, int rate) {
        trial.start();
        Usage before = Usage.of(trial.cluster, NodeKind.ENGINE);
        Traffic traffic = traffic(trial, size.phaseAt(rate));
        double[] worstLagMs = new double[1];
        LoadReport report;
        try (WestLag lag = new WestLag(trial.cluster.venue())) {
            report = trial.load(traffic, Overload::withoutRetries, load -> worstLagMs[0] = follow(load, rate, lag));
        }
        long written = Usage.of(trial.cluster, NodeKind.ENGINE).writtenBytes() - before.writtenBytes();
        Window window = report.window(size.fromNs(), size.toNs());
        boolean held = report.health().ending() == LoadReport.Ending.FINISHED
                && Ramp.carried(window, rate)
                && isQuick(window, worstLagMs[0]);
        rig.narrator.accept(Text.format(
                "%,d/s %s: p99 %.1f ms, the generator's lag %.1f ms, %.3f%% rejected, West's lag %.0f ms, %.0f bytes an action",
                rate,
                held ? "held" : "did not hold",
                Scorecard.p99(window),
                window.sendLag().p99(),
                window.rejectedPercent(),
                worstLagMs[0],
                (double) written / Site.COUNT / report.acked()));
        return held;
    }

    /** Stops a load that can no longer meet the targets. Returns West's worst lag in ms. */
    private double follow(CheckedLoad load, int rate, WestLag lag) {
        load.awaitElapsedOrEnd(size.fromNs());
        lag.takeWorstMs();
        double worstLagMs = 0;
        long rejected = 0;
        int slowSeconds = 0;
        for (long ns = size.fromNs(); ns < size.toNs() && !load.isOver(); ns += Trial.SECOND_NS) {
            load.awaitElapsedOrEnd(ns + Trial.SECOND_NS);
            Window second = load.window(ns, ns + Trial.SECOND_NS);
            worstLagMs = Math.max(worstLagMs, lag.takeWorstMs());
            rejected += second.rejected();
            slowSeconds += second.northAndSouth().p50() > MAX_P99_MS ? 1 : 0;
            // Half of each slow second's acks count against the 1% that p99 allows.
            if (worstLagMs >= MAX_WEST_LAG_MS
                    || 100.0 * rejected / rate / size.seconds() > Ramp.MAX_REJECTED_PERCENT
                    || slowSeconds > size.seconds() / 50) {
                load.stop();
                break;
            }
        }
        return worstLagMs;
    }

    private static boolean isQuick(Window window, double westLagMs) {
        return Scorecard.p99(window) < MAX_P99_MS && westLagMs < MAX_WEST_LAG_MS;
    }

    private Traffic traffic(Trial trial, Phase... phases) {
        return trial.traffic(
                scope(trial), Profile.of(Profile.freshSeed(), phases).withEvenPace(part == BenchPart.EVEN));
    }

    private FlowScope scope(Trial trial) {
        FlowScope venue = trial.wholeVenue();
        return part == BenchPart.INSTRUMENT
                ? venue.withInstruments(venue.instruments().subList(0, 1))
                : venue;
    }
}
