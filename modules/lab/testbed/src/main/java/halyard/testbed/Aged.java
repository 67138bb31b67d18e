package halyard.testbed;

import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.monitor.ReplicaState;
import halyard.orders.Site;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Spikes on a venue whose IDs have long outgrown their memory. A small cap makes the generations short, so that minutes of
 * load leave the index of a venue that is days old.
 */
final class Aged implements Scenario.Script {
    private static final int USUAL_CAP_MB = 64;

    /** The share of accounts with random IDs while it ages. Any disk carries their reads. */
    private static final double FEW = 0.02;

    private static final long WARM_UP_NS = Trial.WARM_UP.toNanos();

    private final Trial trial;
    private final ScenarioSize size;
    private final Scorecard card;
    private final Profile bulk;

    Aged(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        card = trial.card;
        bulk = Profile.of(Profile.freshSeed(), new Phase(size.rate(), size.actions()))
                .withUuidShare(FEW);
    }

    @Override
    public double expectedSeconds() {
        return bulk.seconds() + 5 * spike(0).seconds() + 60;
    }

    @Override
    public void play() {
        int capMb = IdMemory.cap(trial.cluster, Objects.requireNonNullElse(size.idMemoryMb(), USUAL_CAP_MB));
        card.note(Text.format(
                "It is aged by %,d actions, with each replica's IDs capped at %,d MB.", size.actions(), capMb));
        trial.start();
        FlowSource ageing = trial.flow(bulk);
        var first = new FirstIds(trial.cluster.folder(), ageing);
        Window young = measureOrdered("new, ordered IDs");
        card.show("new, ordered IDs: p99, ms", Scorecard.p99(young));

        trial.say("Ageing the venue...");
        trial.loadUnrecorded(ageing, load -> {});

        spikeWithOrderedIds(young);
        spikeWithRandomIds();
        spikeAndLoseNorth(first);
        trial.cluster.kill(Site.NORTH.toString());
        trial.attempt(() -> first.resubmitAfterARebuild(trial));
    }

    private void spikeWithOrderedIds(Window young) {
        trial.say("A spike with ordered IDs...");
        long lookups = diskLookups();
        Window old = measureOrdered("aged, ordered IDs");
        card.atMost("aged, ordered IDs: p99, ms", Scorecard.p99(old), 1.1 * Scorecard.p99(young));
        card.atMost("aged, ordered IDs: rejected, %", old.rejectedPercent(), 0.01);
        card.show("aged, ordered IDs: disk lookups a second", (diskLookups() - lookups) / spike(0).seconds());
    }

    private void spikeWithRandomIds() {
        trial.say("A spike in which a quarter of the accounts use random IDs...");
        Profile spike = spike(Profile.DEFAULT_UUID_SHARE);
        var probe = new CancelProbe(trial.cluster.folder(), trial.flow(bulk));
        long lookups = diskLookups();
        LoadReport report = send("random IDs", spike, load -> {
            load.awaitElapsed(WARM_UP_NS);
            long endNs = System.nanoTime() + size.seconds() * Trial.SECOND_NS;
            card.atMost(
                    "random IDs: p99 of open orders' cancels, ms", probe.p99Ms(() -> System.nanoTime() < endNs), 20);
        });
        Window mixed = report.window(WARM_UP_NS, Long.MAX_VALUE);
        card.show("random IDs: disk lookups a second", (diskLookups() - lookups) / spike.seconds());
        card.show("random IDs: attempts that ended unknown", (double) report.inDoubt());
        card.show("random IDs: p99, ms", Scorecard.p99(mixed));
        card.show("random IDs: rejected, % of all", mixed.rejectedPercent());
        card.show("random IDs: p99 of rejects, ms", Scorecard.p99(mixed.rejectLatency()));
    }

    private void spikeAndLoseNorth(FirstIds first) {
        var kills = new Outages();
        Profile endless = size.endlessPeak().withUuidShare(0);
        LoadReport report = trial.load(trial.trafficFor(endless, spike(0).seconds()), load -> {
            load.awaitElapsed(WARM_UP_NS);
            long killNs = trial.announce(load, "kill north");
            trial.cluster.kill(Site.NORTH.toString());
            trial.attempt(() -> first.requireRemembered(trial, "in the spike without North", Site.SOUTH));
            kills.sitOut(load, killNs, (int) Trial.WARM_UP.toSeconds());
            load.stop();
        });
        card.atMost("without North: ack gap, ms", kills.ackGapsMs(report)[0], 300);
        Window twoSites = kills.all().get(0).afterTakeover(report);
        card.show("without North: p99, ms", Scorecard.p99(twoSites));
        card.atMost("without North: rejected, %", twoSites.rejectedPercent(), 0.01);
        card.atMost("North's restart until it could lead, s", trial.restoreWithIndexes(), 30);
    }

    /** Ordered IDs need few reads, so no disk excuses an Unknown. */
    private Window measureOrdered(String stage) {
        LoadReport report = send(stage, spike(0), load -> {});
        requireNone(stage + ": attempts that ended unknown", report.inDoubt());
        return report.window(WARM_UP_NS, Long.MAX_VALUE);
    }

    /** Only unknown rows are sent again, so only they could be abandoned. */
    private LoadReport send(String stage, Profile spike, Consumer<CheckedLoad> script) {
        LoadReport report = trial.loadUnrecorded(
                trial.flow(spike), settings -> Overload.withoutRetries(settings).followUp(true), script);
        requireNone(stage + ": unknown rows that were abandoned", report.abandoned());
        return report;
    }

    private void requireNone(String what, long count) {
        if (count > 0) {
            trial.fail(what + ": " + count);
        }
    }

    private Profile spike(double uuidShare) {
        return Profile.of(Profile.freshSeed(), Phase.of(size.rate(), WARM_UP_NS / 1e9 + size.seconds()))
                .withUuidShare(uuidShare);
    }

    private long diskLookups() {
        return trial.cluster.shards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .mapToLong(ReplicaState::diskLookups)
                .sum();
    }
}
