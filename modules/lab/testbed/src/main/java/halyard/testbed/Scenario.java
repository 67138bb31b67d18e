package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.flow.ProfileName;
import halyard.node.Machine;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A named failure on real processes. Each kind has its full size: how long its fault or spike lasts, and how often. */
public enum Scenario {
    SITE_LOSS(5, 20, SiteLoss::new),
    STORM_LOSS(21, 1, (trial, size) -> new StormLoss(trial, size, ProfileName.CANCELS_AND_SWEEPS)),
    RESUBMIT_LOSS(21, 1, (trial, size) -> new StormLoss(trial, size, ProfileName.RESUBMITS_AND_SWEEPS)),
    PLAIN_STORM_LOSS(9, 1, PlainStormLoss::new),
    TRADING_DAY(10, 1, TradingDay::new),
    CROWD(10, 1, Crowd::new),
    CRASH_WITHOUT_SITE(3, 5, CrashWithoutSite::new),
    RESTART_WITHOUT_SITE(3, 10, RestartWithoutSite::new),
    TWO_SITES_LOST(30, 1, TwoSitesLost::new),
    REPLACED_SITE(3, 2, ReplacedSite::new),
    HANDOVER(2, 20, Handovers::new),
    ROLLING_UPGRADE(3, 1, RollingUpgrade::new),
    REBUILD(90, 1, Rebuild::new),
    LONG_MEMORY(5, 1, LongMemory::new),
    AGED(10, 1, Aged::new),
    ARCHIVE(5, 1, Archiving::new),
    SURGE(90, 1, Surge::new),
    PARTITIONED_PRIMARY(3, 5, PartitionedPrimary::new),
    LAGGING_STANDBY(3, 20, LaggingStandby::new),
    SLOW_LINK(15, 3, SlowLink::new),
    FAIRNESS(8, 1, Fairness::new),
    NOISY_CANCELS(8, 1, (trial, size) -> new NoisyFirm(trial, size, NoisyFirm.Noise.CANCELS)),
    NOISY_ORDERS(8, 1, (trial, size) -> new NoisyFirm(trial, size, NoisyFirm.Noise.ORDERS)),
    NOISY_REPLAYS(8, 1, (trial, size) -> new NoisyFirm(trial, size, NoisyFirm.Noise.REPLAYS)),
    NOISY_SNAPSHOTS(8, 1, (trial, size) -> new NoisyFirm(trial, size, NoisyFirm.Noise.SNAPSHOTS)),
    MARKET_DATA(8, 1, MarketDataTrial::new),
    PIPELINING(5, 1, Pipelining::new),
    LATE_FIX_CANCELS(1, 1, (trial, size) -> new LateFixCancels(trial)),
    STARVED(10, 1, Starved::new),
    STEADY(1_800, 1, Steady::new);

    public final int fullSeconds;
    public final int fullRuns;

    @SuppressWarnings("ImmutableEnumChecker") // A constructor reference.
    private final BiFunction<Trial, ScenarioSize, Script> script;

    /** What one scenario does to a new cluster. */
    interface Script {
        /** A rough guess at how long it sends load, from which the time limit follows. */
        double expectedSeconds();

        /** Puts its figures on the trial's scorecard. */
        void play();
    }

    Scenario(int fullSeconds, int fullRuns, BiFunction<Trial, ScenarioSize, Script> script) {
        this.fullSeconds = fullSeconds;
        this.fullRuns = fullRuns;
        this.script = script;
    }

    /** Feed nodes in each site. */
    public int feeds() {
        return this == MARKET_DATA ? 2 : 0;
    }

    /** Refuses a size at which this scenario's figures would mean nothing. */
    public void requireFits(ScenarioSize size) {
        if (this == SITE_LOSS
                || this == REPLACED_SITE
                || this == CROWD
                || this == PARTITIONED_PRIMARY
                || this == LAGGING_STANDBY) {
            ScenarioSize.requireWithin("--seconds", size.seconds(), Outages.TAKEOVER_NS / Trial.SECOND_NS + 1, 3_600);
        }
        if (fullRuns == 1 && this != REBUILD && size.runs() > 1) {
            throw new ClusterException(this + " needs a new venue, so it can't be repeated with --runs");
        }
    }

    /** Returns what went wrong. A missed target is only reported. */
    public List<String> run(
            ScratchCluster scratch,
            ScenarioSize size,
            Economy economy,
            @Nullable Duration limit,
            @Nullable Path plot,
            Consumer<String> narrator) {
        Trial trial = new Trial(scratch, economy, narrator);
        Script chosen = script.apply(trial, size);
        Duration allowed = limit == null ? TimeLimit.forLoad(size.rate(), chosen.expectedSeconds()) : limit;
        String title = Text.format(
                "%s at %,d actions/s, %d shards, %d cores",
                this,
                size.rate(),
                scratch.cluster().venue().shardCount(),
                Machine.here().cores());
        narrator.accept(Text.format("%s, for at most %,d s, in %s", title, allowed.toSeconds(), scratch.path()));
        return TimeLimit.within(allowed, () -> {
            chosen.play();
            trial.ackStops.judge(trial.card);
            if (plot != null) {
                Files.writeString(plot, trial.plot.toSvg(title));
            }
            return trial.conclude(title);
        });
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
