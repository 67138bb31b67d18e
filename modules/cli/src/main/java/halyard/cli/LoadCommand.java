package halyard.cli;

import halyard.flow.FlowFile;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.load.Latency;
import halyard.load.LoadReport;
import halyard.load.LoadRun;
import halyard.load.LoadSettings;
import halyard.load.Progress;
import halyard.testbed.ClusterFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "load",
        description = "Sends open-loop load to a cluster and reports what its clients saw.",
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class LoadCommand implements Callable<Integer> {
    private static final long SECOND_NS = 1_000_000_000;
    private static final int MAX_MALFORMED_SHOWN = 1000;

    @Spec
    CommandSpec spec;

    @Mixin
    FolderOption folder;

    @Option(names = "--flow", paramLabel = "FILE", description = "An order-flow file, or - for standard input.")
    @Nullable
    Path flow;

    @Option(names = "--profile", paramLabel = "NAME", description = "A generated flow: normal, spike, surge or fill.")
    @Nullable
    String profile;

    @Option(names = "--rate", paramLabel = "N", description = "The profile's peak, in actions a second.")
    @Nullable
    Integer rate;

    @Option(names = "--seconds", paramLabel = "S", description = "The length of the profile's peak.")
    @Nullable
    Double seconds;

    @Option(names = "--rows", paramLabel = "N", description = "The same as a number of rows.")
    @Nullable
    Long rows;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "The profile's seed. Default: a fresh one, since a used seed repeats its IDs.")
    @Nullable
    Long seed;

    @Option(
            names = "--uuid-share",
            paramLabel = "X",
            description = "The share of the profile's accounts that use random UUIDs as IDs.")
    @Nullable
    Double uuidShare;

    @Option(names = "--speed", paramLabel = "X", description = "Scales the flow's pace: 2 is twice as fast.")
    double speed = 1;

    @Option(names = "--no-retry", description = "Doesn't send rejected and unknown actions again.")
    boolean noRetry;

    @Option(
            names = "--one-at-a-time",
            description = "Sends each row as soon as the last has its answer, over one session for each firm.")
    boolean oneAtATime;

    @Option(names = "--report", paramLabel = "F", description = "Writes the report there, as JSON.")
    @Nullable
    Path reportFile;

    @Option(names = "--record", paramLabel = "R", description = "Writes a record for 'halyard check'.")
    @Nullable
    Path record;

    @Option(names = "--sessions", paramLabel = "N", description = "The sessions of each firm in each site. Default: 2")
    @Nullable
    Integer sessions;

    @Option(names = "--threads", paramLabel = "N", description = "The sending threads. Default: a fifth of the cores")
    @Nullable
    Integer threads;

    @Option(
            names = "--patience",
            paramLabel = "S",
            description = "Gives up after this many seconds without a final answer. Default: 20")
    @Nullable
    Double patience;

    @Option(names = "--no-warm-up", description = "Skips the rehearsal that gets the generator's code compiled.")
    boolean noWarmUp;

    @Option(names = "--quiet", description = "Shows no progress.")
    boolean quiet;

    private long malformedRows;
    private long nextProgressNs = SECOND_NS;

    @Override
    public Integer call() throws IOException {
        checkOptions();
        ClusterFolder cluster = folder.open();
        LoadSettings settings = settings(cluster);
        FlowSource source = open(FlowScope.of(cluster.venue()));
        if (reportFile != null) {
            // Better to learn now than after the run that it can't be written.
            Files.writeString(reportFile, "");
        }
        var run = new LoadRun(settings, source);
        var done = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAndWait(run, done)));
        try {
            LoadReport report = run.run(this::show);
            if (reportFile != null) {
                Files.writeString(reportFile, report.toJson());
            }
            summarize(report, spec.commandLine().getOut());
            report.problems().forEach(this::warn);
            return report.problems().isEmpty() ? 0 : 1;
        } finally {
            done.countDown();
        }
    }

    private void checkOptions() {
        if ((flow == null) == (profile == null)) {
            throw new ParameterException(spec.commandLine(), "give either --flow or --profile");
        }
        if (seconds != null && rows != null) {
            throw new ParameterException(spec.commandLine(), "give --seconds or --rows, not both");
        }
        if (flow != null && (rate != null || seconds != null || rows != null || seed != null || uuidShare != null)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--rate, --seconds, --rows, --seed and --uuid-share shape a --profile; a --flow takes --speed");
        }
        var files = new HashSet<Path>();
        for (Path file : Arrays.asList(flow, reportFile, record)) {
            if (file != null && !files.add(file.toAbsolutePath().normalize())) {
                throw new ParameterException(
                        spec.commandLine(), "the flow, the report and the record must be different files");
            }
        }
    }

    private LoadSettings settings(ClusterFolder cluster) {
        var settings = new LoadSettings(cluster.venue(), cluster::keyOf)
                .clusterFolder(cluster.path())
                .speed(speed)
                .retry(!noRetry)
                .oneAtATime(oneAtATime)
                .warmUp(!noWarmUp)
                .record(record)
                .warnings(this::warn);
        if (sessions != null) {
            settings.sessionsPerSite(sessions);
        }
        if (threads != null) {
            settings.threads(threads);
        }
        return patience == null ? settings : settings.patience(Duration.ofMillis(Math.round(patience * 1000)));
    }

    private FlowSource open(FlowScope scope) {
        if (flow != null) {
            return FlowFile.open(flow, scope, this::onMalformedRow);
        }
        Profile shape = Profile.named(Objects.requireNonNull(profile), seed == null ? Profile.freshSeed() : seed)
                .withScope(scope);
        shape = rate == null ? shape : shape.withRate(rate);
        shape = seconds == null ? shape : shape.withSeconds(seconds);
        shape = rows == null ? shape : shape.withRows(rows);
        shape = uuidShare == null ? shape : shape.withUuidShare(uuidShare);
        if (!quiet) {
            print(
                    spec.commandLine().getErr(),
                    "%s: %,d rows in %.1f s, seed %d",
                    profile,
                    shape.rows(),
                    shape.seconds() / speed,
                    shape.seed());
        }
        return shape.source();
    }

    private void onMalformedRow(long line, String cause) {
        if (++malformedRows <= MAX_MALFORMED_SHOWN) {
            warn("line " + line + ": " + cause);
        }
    }

    private void show(Progress progress) {
        if (!quiet && progress.elapsedNs() >= nextProgressNs) {
            nextProgressNs = (progress.elapsedNs() / SECOND_NS + 1) * SECOND_NS;
            print(
                    spec.commandLine().getErr(),
                    "%4d s  offered %,d  acked %,d  rejected %,d  waiting %,d  p99 now %.1f ms",
                    progress.elapsedNs() / SECOND_NS,
                    progress.offered(),
                    progress.acked(),
                    progress.rejected(),
                    progress.outstanding(),
                    progress.recent().p99());
        }
    }

    private static void summarize(LoadReport report, PrintWriter out) {
        print(
                out,
                "offered %,d  acked %,d  rejected %,d  unresolved %,d  in %.1f s; longest ack gap %.1f ms",
                report.offered(),
                report.acked(),
                report.rejected(),
                report.unresolved(),
                report.elapsedNs() / 1e9,
                report.longestAckGapMs());
        print(out, "%-10s %12s %9s %9s %9s %9s", "ms", "rows", "p50", "p99", "p99.9", "max");
        report.latency().forEach((site, latency) -> print(out, site.toString(), latency));
        print(out, "cancels", report.cancelLatency());
        print(out, "send lag", report.sendLag());
    }

    private static void print(PrintWriter out, String name, Latency latency) {
        if (latency.count() > 0) {
            print(
                    out,
                    "%-10s %,12d %9.2f %9.2f %9.2f %9.2f",
                    name,
                    latency.count(),
                    latency.p50(),
                    latency.p99(),
                    latency.p999(),
                    latency.max());
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static void print(PrintWriter out, String format, @Nullable Object... values) {
        out.println(String.format(Locale.ROOT, format, values));
        out.flush();
    }

    private void warn(String line) {
        print(spec.commandLine().getErr(), "halyard: %s", line);
    }

    /** An interrupted run still settles what it sent, and writes its report and record. */
    private static void stopAndWait(LoadRun run, CountDownLatch done) {
        run.stop();
        try {
            done.await();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
