package halyard.labcommands;

import halyard.admin.ClusterException;
import halyard.flow.Profile;
import halyard.orders.Site;
import halyard.testbed.Economy;
import halyard.testbed.Scenario;
import halyard.testbed.ScenarioSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "scenario",
        description = "Plays one named failure at full scale, and holds its figures against their targets.",
        sortOptions = false)
public final class ScenarioCommand implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "One of ${COMPLETION-CANDIDATES}.")
    Scenario scenario = Scenario.SITE_LOSS;

    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "The peak, in actions a second. Default: ${DEFAULT-VALUE}")
    int rate = Profile.SPIKE_RATE;

    @Option(names = "--seconds", paramLabel = "S", description = "How long each fault, or the spike, lasts.")
    @Nullable
    Integer seconds;

    @Option(names = "--runs", paramLabel = "N", description = "How often the fault is repeated.")
    @Nullable
    Integer runs;

    @Option(names = "--plot", paramLabel = "F", description = "Draws latency, throughput and rejects there, as SVG.")
    @Nullable
    Path plot;

    @Option(names = "--limit", paramLabel = "S", description = "Gives up after this long. Default: ample for the size")
    @Nullable
    Integer limitSeconds;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description =
                    "site-loss, crash-without-site, restart-without-site, replaced-site, rebuild, crowd: the victim. Default: ${DEFAULT-VALUE}")
    Site site = Site.NORTH;

    @Option(names = "--orders", paramLabel = "N", description = "rebuild: resting orders. Default: ${DEFAULT-VALUE}")
    long orders = 10_000_000;

    @Option(
            names = "--actions",
            paramLabel = "N",
            description = "long-memory, aged, archive: its length. Default: ${DEFAULT-VALUE}")
    long actions = 200_000_000;

    @Option(
            names = "--id-memory-mb",
            paramLabel = "MB",
            description = "long-memory, aged, lagging-standby, storm-loss: each replica's cap for IDs.")
    @Nullable
    Integer idMemoryMb;

    @Option(
            names = "--capacity",
            paramLabel = "R",
            description = "surge, fairness, steady: the rate that is sustained. Default: found by a ramp")
    @Nullable
    Integer capacity;

    @Option(names = "--one-shard", description = "surge, steady: puts the overload on one shard's instruments.")
    boolean oneShard;

    @Option(names = "--lag", paramLabel = "N", description = "lagging-standby: in entries. Default: ${DEFAULT-VALUE}")
    long lag = 2_000_000;

    @Option(names = "--unmatched", description = "lagging-standby: South has the entries, but has not matched them.")
    boolean unmatched;

    @Option(
            names = "--far-mbit",
            paramLabel = "N",
            description = "lagging-standby: the Mbit/s of West's links. Default: ${DEFAULT-VALUE}")
    int farMbit = 10_000;

    @Option(names = "--sessions", paramLabel = "N", description = "crowd: in all sites. Default: ${DEFAULT-VALUE}")
    int sessions = 10_000;

    @Option(names = "--skew", paramLabel = "S", description = "crowd: Zipf's exponent for their rates. Default: 1")
    double skew = 1;

    @Option(names = "--brisk", description = "Sends a tenth of the peak while a site comes back, after the first time.")
    boolean brisk;

    @Option(names = "--release", paramLabel = "D", description = "Runs the nodes of the release in that folder.")
    @Nullable
    Path release;

    @Mixin
    CheckBudgetOption checked = new CheckBudgetOption();

    @Mixin
    ScratchOptions scratch = new ScratchOptions();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        ScenarioSize size = new ScenarioSize(
                rate,
                Objects.requireNonNullElse(seconds, scenario.fullSeconds),
                Objects.requireNonNullElse(runs, scenario.fullRuns),
                site,
                orders,
                actions,
                idMemoryMb,
                new ScenarioSize.Excess(capacity, oneShard),
                new ScenarioSize.Lag(lag, unmatched, farMbit),
                new ScenarioSize.Sessions(sessions, skew));
        Economy economy = new Economy(brisk, checked.orElse(Economy.CHECK_ALL));
        scenario.requireFits(size);
        scratch.feeds = scenario.feeds();
        if (limitSeconds != null && limitSeconds < 1) {
            throw new ClusterException("--limit must be at least 1");
        }
        Duration limit = limitSeconds == null ? null : Duration.ofSeconds(limitSeconds);
        if (plot != null) {
            // Better to learn now than after the run that it can't be written.
            Files.writeString(plot, "");
        }
        return scratch.run(scenario.toString(), spec.commandLine().getOut(), (cluster, narrator) -> {
            if (release != null) {
                cluster.cluster().setBuild(release);
            }
            return scenario.run(cluster, size, economy, limit, plot, narrator);
        });
    }
}
