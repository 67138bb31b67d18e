package halyard.testbed;

import halyard.floor.FloorReport;
import halyard.load.Latency;
import halyard.load.Window;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** The runs of a bench at one rate. */
final class BenchTable {
    private static final List<Site> NEAR = List.of(Site.NORTH, Site.SOUTH);

    /** The written bytes are one site's, for each action. */
    record Run(FloorReport floor, Window halyard, double engineCores, double gatewayCores, double writtenBytes) {
        Latency ours(Site site) {
            return Objects.requireNonNull(halyard.latency().get(site));
        }

        FloorReport.Latency least(Site site) {
            return Objects.requireNonNull(floor.latencyMs().get(site));
        }

        double worseOf(ToDoubleFunction<Site> figure) {
            return Scorecard.worst(NEAR.stream().mapToDouble(figure).toArray());
        }

        double p99Ratio() {
            return worseOf(site -> ours(site).p99() / least(site).p99());
        }
    }

    final int rate;
    private final List<Run> runs = new ArrayList<>();

    BenchTable(int rate) {
        this.rate = rate;
    }

    void add(Run run) {
        runs.add(run);
    }

    List<String> figures() {
        List<String> lines = new ArrayList<>();
        lines.add(Text.format(
                "%-11s  p50    p99  p99.9 | floor   p99  p99.9 | ratio   p99 p99.9", Text.format("%,d/s", rate)));
        for (Site site : Site.values()) {
            String ours = Text.format(
                    "%-9s %6.2f %6.2f %6.2f",
                    site,
                    median(run -> run.ours(site).p50()),
                    median(run -> run.ours(site).p99()),
                    median(run -> run.ours(site).p999()));
            lines.add(NEAR.contains(site) ? ours + againstFloor(site) : ours);
        }
        lines.add("p99 ratio of each run, worse site: "
                + runs.stream().map(run -> Text.format("%.2f", run.p99Ratio())).collect(Collectors.joining(" ")));
        lines.add(Text.format(
                "cores: engines %.1f, gateways %.1f; a site writes %.0f bytes an action; %.3f%% rejected",
                median(Run::engineCores),
                median(Run::gatewayCores),
                median(Run::writtenBytes),
                median(run -> run.halyard.rejectedPercent())));
        return lines;
    }

    /** The figures, and then the targets for the usual clients. */
    List<String> lines() {
        List<String> lines = figures();
        lines.add(String.join(
                "; ",
                verdict(
                        "p50 <= floor + 0.3",
                        run -> run.worseOf(
                                site -> run.ours(site).p50() - run.least(site).p50()),
                        0.3),
                verdict("p99 <= 1.2 floor", Run::p99Ratio, 1.2),
                verdict("p99.9 <= 10", run -> run.worseOf(site -> run.ours(site).p999()), 10),
                verdict("west p99 <= 75", run -> run.ours(Site.WEST).p99(), 75),
                verdict("cores <= 7.5", run -> run.engineCores + run.gatewayCores, 7.5)));
        return lines;
    }

    /** The heading of {@link #line}. */
    static String heading(int rate) {
        return Text.format(
                "%-15s    p50     p99   p99.9 | floor p50   p99 | p99 ratio   worst | rejected%% cores  lag p99",
                Text.format("%,d/s", rate));
    }

    /** The worse of North and South, on one line. */
    String line(String name) {
        return Text.format(
                "%-15s %6.2f %7.2f %7.2f | %9.2f %5.2f | %9.2f %7.2f | %9.3f %5.1f %8.2f",
                name,
                median(run -> run.worseOf(site -> run.ours(site).p50())),
                median(run -> run.worseOf(site -> run.ours(site).p99())),
                median(run -> run.worseOf(site -> run.ours(site).p999())),
                median(run -> run.worseOf(site -> run.least(site).p50())),
                median(run -> run.worseOf(site -> run.least(site).p99())),
                median(Run::p99Ratio),
                Scorecard.worst(runs.stream().mapToDouble(Run::p99Ratio).toArray()),
                median(run -> run.halyard.rejectedPercent()),
                median(run -> run.engineCores + run.gatewayCores),
                median(run -> run.halyard.sendLag().p99()));
    }

    private String againstFloor(Site site) {
        return Text.format(
                " | %5.2f %5.2f %6.2f | %5.2f %5.2f %5.2f",
                median(run -> run.least(site).p50()),
                median(run -> run.least(site).p99()),
                median(run -> run.least(site).p999()),
                median(run -> run.ours(site).p50() / run.least(site).p50()),
                median(run -> run.ours(site).p99() / run.least(site).p99()),
                median(run -> run.ours(site).p999() / run.least(site).p999()));
    }

    private String verdict(String target, ToDoubleFunction<Run> figure, double limit) {
        return target + (median(figure) <= limit ? " met" : " MISSED");
    }

    double median(ToDoubleFunction<Run> figure) {
        return Scorecard.median(runs.stream().mapToDouble(figure).toArray());
    }
}
