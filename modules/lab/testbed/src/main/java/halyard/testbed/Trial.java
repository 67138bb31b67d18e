package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.ShardOperator;
import halyard.admin.Wait;
import halyard.check.CheckResult;
import halyard.check.CheckSettings;
import halyard.check.MarketUse;
import halyard.check.Verdict;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.Audience;
import halyard.load.LoadReport;
import halyard.load.LoadSettings;
import halyard.load.Progress;
import halyard.monitor.ReplicaState;
import halyard.monitor.ShardState;
import halyard.orders.Sharding;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the scenarios share: a new cluster, loads one after another, and the check of their records at the end. */
final class Trial {
    static final long SECOND_NS = 1_000_000_000;
    static final Duration WARM_UP = Duration.ofSeconds(5);

    private static final Duration LOAD_PATIENCE = Duration.ofSeconds(30);
    private static final Duration HANDOVER_LIMIT = Duration.ofSeconds(30);
    private static final Duration INDEX_LIMIT = Duration.ofMinutes(10);
    private static final long CLIENTS_RETURN_NS = 3 * SECOND_NS;
    private static final double LULL_SPEED = 0.1;
    private static final long DISK_RESERVE = 10_000_000_000L;
    private static final long PROGRESS_NS = 10 * SECOND_NS;

    final LocalCluster cluster;
    final Scorecard card = new Scorecard();
    final Plot plot = new Plot();
    final AckStops ackStops = new AckStops();

    private final ScratchCluster scratch;
    private final Economy economy;
    private final Consumer<String> narrator;
    private final long diskReserve;
    private final List<String> problems = new ArrayList<>();
    private final List<CheckedLoad> recorded = new ArrayList<>();
    private final List<Profile> standIns = new ArrayList<>();
    private int loads;
    private int returns;
    private boolean firstIsRecorded;
    private boolean hasMarket;
    private long nextProgressNs;
    private boolean diskRanLow;

    Trial(ScratchCluster scratch, Economy economy, Consumer<String> narrator) {
        this.scratch = scratch;
        this.economy = economy;
        this.narrator = narrator;
        cluster = scratch.cluster();
        diskReserve = Math.min(DISK_RESERVE, freeBytes() / 2);
    }

    void start() {
        cluster.up(LocalCluster.DEFAULT_PATIENCE);
    }

    FlowSource flow(Profile profile) {
        return profile.withScope(wholeVenue()).source();
    }

    FlowScope wholeVenue() {
        return FlowScope.of(cluster.venue());
    }

    FlowScope oneShard(int shard) {
        return wholeVenue()
                .withInstruments(cluster.venue().instruments().stream()
                        .filter(instrument -> shardOf(instrument.id()) == shard)
                        .toList());
    }

    int shardOf(int instrument) {
        return Sharding.shardOf(instrument, cluster.venue().shardCount());
    }

    Traffic traffic(FlowScope scope, Phase... phases) {
        return traffic(scope, Profile.of(Profile.freshSeed(), phases));
    }

    Traffic traffic(Profile profile) {
        return traffic(wholeVenue(), profile);
    }

    Traffic traffic(FlowScope scope, Profile profile) {
        return traffic(profile.withScope(scope), (double) profile.rows());
    }

    /** For a load on the whole venue that its script stops after about that long. */
    Traffic trafficFor(Profile profile, double seconds) {
        return traffic(profile.withScope(wholeVenue()), profile.peak().rate() * seconds);
    }

    private Traffic traffic(Profile profile, double expectedRows) {
        return Traffic.of(
                profile, expectedRows, economy.checkedActions(), cluster.venue().shardCount());
    }

    LoadReport load(Traffic traffic, Consumer<CheckedLoad> script) {
        return load(traffic, UnaryOperator.identity(), script);
    }

    /** Sends recorded load to its end, while the script runs on another thread. */
    LoadReport load(Traffic traffic, UnaryOperator<LoadSettings> tuning, Consumer<CheckedLoad> script) {
        Path record = scratch.path().resolve("record-" + (recorded.size() + 1));
        CheckedLoad load = prepare(traffic, record, tuning);
        if (traffic.recorded() != null) {
            card.note(Text.format(
                    "Load %d recorded %,d instruments for check.",
                    loads + 1, traffic.recorded().size()));
        }
        firstIsRecorded |= loads == 0;
        LoadReport report = send(load, script);
        recorded.add(load);
        if (traffic.standIn() != null) {
            standIns.add(traffic.standIn());
        }
        return report;
    }

    /** Gives check something real in place of each load that could not be sampled. */
    void sendStandIns() {
        while (!standIns.isEmpty() && !diskRanLow) {
            load(Traffic.whole(standIns.remove(0).source()), Overload::withoutRetries, load -> {});
        }
    }

    LoadReport loadUnrecorded(FlowSource flow, Consumer<CheckedLoad> script) {
        return loadUnrecorded(flow, UnaryOperator.identity(), script);
    }

    LoadReport loadUnrecorded(FlowSource flow, UnaryOperator<LoadSettings> tuning, Consumer<CheckedLoad> script) {
        return send(prepare(Traffic.whole(flow), null, tuning), script);
    }

    /** The script leaves no venue to answer the load, so its unresolved actions are no problem. */
    void loadUntilLost(FlowSource flow, Consumer<CheckedLoad> script) {
        var load = new CheckedLoad(
                scratch, Traffic.whole(flow), null, settings -> settings.patience(Duration.ofSeconds(2)), narrator);
        var played = new AtomicBoolean();
        var troubles = new ArrayList<String>();
        loads++;
        LoadReport report = load.send(
                () -> {
                    script.accept(load);
                    played.set(true);
                    load.stop();
                },
                progress -> watch(load, progress),
                troubles);
        if (!played.get()) {
            throw new ClusterException(troubles.get(0));
        }
        plot.append(report.timeline());
        card.show("actions before the loss", (double) report.acked());
    }

    /** From another load's script, on instruments that it leaves alone. This one is neither recorded nor plotted. */
    LoadReport loadBeside(Traffic traffic, UnaryOperator<LoadSettings> tuning, Consumer<CheckedLoad> script) {
        CheckedLoad load = prepare(traffic, null, settings -> tuning.apply(settings.warmUp(false)));
        return load.send(() -> script.accept(load), progress -> {}, problems);
    }

    /** Has the check allow for terms, calls, risk limits and desk commands. */
    void expectMarket() {
        hasMarket = true;
    }

    Audience audience() {
        return new Audience(loadSettings());
    }

    LoadSettings loadSettings() {
        return scratch.loadSettings().warnings(narrator);
    }

    /** Tells of an event under load, marks it in the plot, and returns its time. */
    long announce(CheckedLoad load, String event) {
        load.say(event);
        long nowNs = load.elapsedNs();
        plot.mark(nowNs, event);
        return nowNs;
    }

    void say(String line) {
        narrator.accept(line);
    }

    void fail(String problem) {
        problems.add(problem);
    }

    /** Does what follows a load. If the cluster fails in it, the figures so far and the check still count. */
    void attempt(Runnable steps) {
        try {
            steps.run();
        } catch (ClusterException e) {
            fail(String.valueOf(e.getMessage()));
        }
    }

    /** What the loads may still fill. */
    long spareDiskBytes() {
        return freeBytes() - diskReserve;
    }

    /** About the most that one load records. */
    long checkedActions() {
        return economy.checkedActions();
    }

    boolean diskRanLow() {
        return diskRanLow;
    }

    /** Heals the links and starts what is missing. Returns the seconds until every replica serves. */
    double restore() {
        long startNs = System.nanoTime();
        cluster.crashes().stream().findFirst().ifPresent(crash -> {
            throw new ClusterException(crash);
        });
        cluster.heal();
        cluster.startMissing(LocalCluster.DEFAULT_PATIENCE);
        cluster.awaitWhole(LocalCluster.DEFAULT_PATIENCE);
        return (System.nanoTime() - startNs) / 1e9;
    }

    /** The same, until every replica could lead. */
    double restoreWithIndexes() {
        long startNs = System.nanoTime();
        restore();
        if (!Wait.until(
                INDEX_LIMIT,
                () -> cluster.shards().stream()
                        .flatMap(shard -> shard.replicas().stream())
                        .noneMatch(ReplicaState::lacksIndex))) {
            throw new ClusterException("an ID index is not whole after " + INDEX_LIMIT.toMinutes() + " minutes");
        }
        return (System.nanoTime() - startNs) / 1e9;
    }

    /** Brings the cluster back to where it was before a fault. Returns the seconds until every replica served. */
    double mend(CheckedLoad load) {
        if (economy.brisk() && returns > 0) {
            load.setSpeed(LULL_SPEED);
        }
        double seconds = restore();
        returnHome(load);
        return seconds;
    }

    /**
     * Gets the shards and the clients home after a fault. The shards go by themselves the first time. After that they
     * are handed home, because each return that doesn't last doubles their wait.
     */
    void returnHome(CheckedLoad load) {
        if (returns++ == 0
                && !Wait.until(HANDOVER_LIMIT, () -> cluster.shards().stream().allMatch(this::isHome))) {
            card.note("The shards did not return home by themselves within " + HANDOVER_LIMIT.toSeconds() + " s.");
        }
        placePrimaries(cluster.venue()::homeOf);
        long homeNs = load.elapsedNs();
        load.awaitElapsed(homeNs + CLIENTS_RETURN_NS / 2);
        load.setSpeed(1);
        load.awaitElapsed(homeNs + CLIENTS_RETURN_NS);
    }

    /** A primary refuses while the other replica is still catching up, so this asks again for a while. */
    void placePrimaries(IntFunction<Site> siteOfShard) {
        long deadlineNs = System.nanoTime() + HANDOVER_LIMIT.toNanos();
        for (int shard = 0; shard < cluster.venue().shardCount(); shard++) {
            while (cluster.shards().get(shard).primary() != siteOfShard.apply(shard)) {
                try {
                    new ShardOperator(cluster.venue(), shard).handOver(siteOfShard.apply(shard));
                } catch (ClusterException refusal) {
                    if (System.nanoTime() > deadlineNs) {
                        throw refusal;
                    }
                    Wait.sleep(Duration.ofMillis(200));
                }
            }
        }
    }

    Path dataOf(Site site) {
        return cluster.folder().paths().data(cluster.engineIn(site));
    }

    /** Stops the cluster and checks the records. */
    List<CheckResult> check() throws IOException {
        List<CheckResult> results = new ArrayList<>();
        for (CheckedLoad load : recorded) {
            CheckSettings settings = CheckSettings.standard()
                    .withWholeHistory(firstIsRecorded && results.isEmpty())
                    .withMarketUse(hasMarket ? MarketUse.ANY : MarketUse.NONE);
            results.add(load.check(settings, problems));
        }
        results.stream().filter(result -> !result.passed()).forEach(result -> narrator.accept(result.toString()));
        return results;
    }

    List<String> problems() {
        return Stream.concat(problems.stream(), card.failures().stream()).toList();
    }

    /** Checks the records, tells the result and returns the problems. */
    List<String> conclude(String title) throws IOException {
        List<CheckResult> results = check();
        card.atMost(
                "promises that check found broken",
                results.stream().mapToInt(result -> result.violations().size()).sum(),
                0);
        card.show(
                "actions that check fully verified",
                results.stream()
                        .mapToDouble(result -> (double) result.count(Verdict.VERIFIED))
                        .sum());
        narrator.accept("\n" + title);
        card.lines().forEach(narrator);
        return problems();
    }

    private boolean isHome(ShardState shard) {
        return shard.primary() == cluster.venue().homeOf(shard.id());
    }

    private CheckedLoad prepare(Traffic traffic, @Nullable Path record, UnaryOperator<LoadSettings> tuning) {
        return new CheckedLoad(
                scratch, traffic, record, settings -> tuning.apply(settings.patience(LOAD_PATIENCE)), narrator);
    }

    private LoadReport send(CheckedLoad load, Consumer<CheckedLoad> script) {
        loads++;
        nextProgressNs = PROGRESS_NS;
        LoadReport report = load.send(() -> script.accept(load), progress -> watch(load, progress), problems);
        ackStops.onLoadEnded(report);
        plot.append(report.timeline());
        return report;
    }

    private void watch(CheckedLoad load, Progress progress) {
        if (!diskRanLow && freeBytes() < diskReserve) {
            diskRanLow = true;
            card.note(Text.format("The load was stopped early, to leave %.0f GB of disk free.", diskReserve / 1e9));
            load.stop();
        }
        if (progress.elapsedNs() >= nextProgressNs) {
            nextProgressNs += PROGRESS_NS;
            load.say(Text.format(
                    "acked %,d  rejected %,d  waiting %,d",
                    progress.acked(), progress.rejected(), progress.outstanding()));
        }
    }

    private long freeBytes() {
        return scratch.path().toFile().getUsableSpace();
    }
}
