package halyard.testbed;

import halyard.load.LoadReport;
import halyard.orders.Site;
import java.util.Objects;

/** North is cut off, or its engine is frozen and woken, while its gateways keep their clients and subscribers. */
record PartitionedPrimary(Trial trial, ScenarioSize size) implements Scenario.Script {
    @Override
    public double expectedSeconds() {
        return 2 * size.runs() * (size.seconds() + 10.0);
    }

    @Override
    public void play() {
        LocalCluster cluster = trial.cluster;
        String engine = cluster.engineIn(Site.NORTH);
        Outages outages = new Outages();
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 0; run < size.runs(); run++) {
                long cutNs = trial.announce(load, "isolate north");
                cluster.isolate(Site.NORTH);
                outages.sitOut(load, cutNs, size.seconds());
                mend(load);

                long frozenNs = trial.announce(load, "pause " + engine);
                cluster.pause(engine);
                outages.sitOut(load, frozenNs, size.seconds());
                cluster.resume(engine);
                mend(load);
            }
            load.stop();
        });

        Scorecard card = trial.card;
        double[] gaps = outages.ackGapsMs(report);
        card.noteEach("Ack gaps, isolated and paused in turn, ms", gaps);
        card.show("ack gap, median, ms", Scorecard.median(gaps));
        card.requireAtMost("ack gap, worst, ms", Scorecard.worst(gaps), AckStops.LIMIT_MS);
        card.atMost("slowest reject, ms", report.rejectLatency().max(), 2_000);
        card.show(
                "slowest ack in North, with retries, ms",
                Scorecard.worst(outages.each(outage -> Objects.requireNonNull(
                                outage.whole(report).latency().get(Site.NORTH))
                        .max())));
        card.requireNone("streams with a gap", report.health().faultyStreams());
        card.show("rejected outside the takeovers, %", outages.rejectedPercentOutsideTakeovers(report));
    }

    private void mend(CheckedLoad load) {
        load.say("north is back");
        trial.mend(load);
    }
}
