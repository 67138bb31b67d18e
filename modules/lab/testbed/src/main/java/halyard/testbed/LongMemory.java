package halyard.testbed;

import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.node.NodeKind;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;

/** After a long history, the very first IDs still get their first outcomes, whichever replica leads. */
final class LongMemory implements Scenario.Script {
    private static final double MB = 1 << 20;

    private final Trial trial;
    private final ScenarioSize size;
    private final Profile bulk;
    private final List<Double> residentMb = new ArrayList<>();

    LongMemory(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        bulk = Profile.of(Profile.freshSeed(), new Phase(size.rate(), size.actions()));
    }

    @Override
    public double expectedSeconds() {
        return bulk.seconds() + size.seconds();
    }

    @Override
    public void play() {
        int capMb = IdMemory.cap(trial.cluster, size.idMemoryMb());
        trial.start();
        FlowSource flow = trial.flow(bulk);
        FirstIds first = new FirstIds(trial.cluster.folder(), flow);
        LoadReport report = trial.loadUnrecorded(flow, this::sampleMemory);

        Scorecard card = trial.card;
        long actions = report.acked() + FirstIds.COUNT;
        long tenthNs = report.elapsedNs() / 10;
        Window early = report.window(tenthNs, 3 * tenthNs);
        Window late = report.window(8 * tenthNs, 10 * tenthNs);
        card.note(Text.format(
                "Each replica's IDs are capped at %,d MB; an engine has %d replicas.",
                capMb, trial.cluster.venue().shardCount()));
        card.atLeast("actions", (double) actions, (double) size.actions());
        card.show("acks a second, early", early.perSecond(early.acksArrived()));
        card.atLeast(
                "acks a second, late", late.perSecond(late.acksArrived()), 0.95 * early.perSecond(early.acksArrived()));
        card.show("p99, early, ms", Scorecard.p99(early));
        card.atMost("p99, late, ms", Scorecard.p99(late), 1.5 * Scorecard.p99(early));
        card.atMost("rejected, %", report.window(0, Long.MAX_VALUE).rejectedPercent(), 0.01);
        card.noteEach(
                "An engine's resident MB after each tenth",
                residentMb.stream().mapToDouble(Double::doubleValue).toArray());
        card.show("bytes on a site's disk for each action", Folders.size(trial.dataOf(Site.NORTH)) / (double) actions);
        trial.attempt(() -> first.resubmitThroughFaults(trial, size));
    }

    private void sampleMemory(CheckedLoad load) {
        long tenthNs = (long) (bulk.seconds() * Trial.SECOND_NS / 10);
        for (int tenth = 1; tenth <= 10; tenth++) {
            long dueNs = tenth * tenthNs;
            load.awaitElapsedOrEnd(dueNs);
            residentMb.add(Usage.of(trial.cluster, NodeKind.ENGINE).residentBytes() / MB / Site.COUNT);
            if (load.elapsedNs() < dueNs) {
                return;
            }
        }
    }
}
