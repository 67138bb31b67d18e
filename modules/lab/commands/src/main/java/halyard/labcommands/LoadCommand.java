package halyard.labcommands;

import halyard.admin.VenueOption;
import halyard.flow.FlowFile;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.InstrumentSample;
import halyard.flow.Profile;
import halyard.load.FirmKeys;
import halyard.load.LoadReport;
import halyard.load.LoadRun;
import halyard.load.LoadSettings;
import halyard.load.Part;
import halyard.load.Progress;
import halyard.load.Summary;
import halyard.load.dialect.Dialect;
import halyard.venue.Venue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "load",
        description = "Sends open-loop load to a cluster and reports what its clients saw.",
        subcommands = LoadMergeCommand.class,
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class LoadCommand implements Callable<Integer> {
    private static final long SECOND_NS = 1_000_000_000;
    private static final int MAX_MALFORMED_SHOWN = 1000;

    @Spec
    CommandSpec spec;

    @ArgGroup
    VenueOption where = new VenueOption();

    @Option(
            names = "--keys",
            paramLabel = "F",
            description = "The firms' keys, as FIRM=KEY lines. Default: keys.properties beside the venue file")
    @Nullable
    Path keys;

    @Mixin
    LoadFlowOptions flow;

    @Mixin
    LoadPartOptions machine;

    @Option(names = "--speed", paramLabel = "X", description = "Scales the flow's pace: 2 is twice as fast.")
    double speed = 1;

    @Option(
            names = "--via",
            paramLabel = "NAME",
            description = "The interface: binary (the default), websocket, http or fix.")
    String via = "binary";

    @Option(names = "--no-retry", description = "Doesn't send rejected and unknown actions again.")
    boolean noRetry;

    @Option(names = "--drop-rejected", description = "As --no-retry, and leaves out later rows about a rejected order.")
    boolean dropRejected;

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

    @Option(names = "--sample", paramLabel = "N", description = "Records only one instrument in N, from every shard.")
    @Nullable
    Integer sample;

    @Option(names = "--no-whole-feed", description = "With --sample, runs no whole-venue subscriber.")
    boolean noWholeFeed;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description =
                    "The sessions of each firm in each site. Default: one for each of its gateways, and at least 2")
    @Nullable
    Integer sessions;

    @Option(
            names = "--skew",
            paramLabel = "S",
            description = "Zipf's exponent for the sessions' rates. Default: 0, equal")
    double skew;

    @Option(names = "--grace-ms", paramLabel = "N", description = "Asks for cancel-on-disconnect, with this grace.")
    @Nullable
    Integer graceMs;

    @Option(names = "--threads", paramLabel = "N", description = "The sending threads. Default: a fifth of the cores")
    @Nullable
    Integer threads;

    @Option(
            names = "--beat-micros",
            paramLabel = "N",
            description =
                    "Sends due rows and reads answers this often. Default: 100, and up to 1,000 for a fast profile")
    @Nullable
    Integer beatMicros;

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
        Part part = machine.part();
        Instant start = machine.start();
        Venue venue = where.read();
        FlowScope scope = FlowScope.of(venue);
        LoadSettings settings = settings(venue).part(part).startAt(start);
        List<FlowSource> sources;
        List<Integer> hot = List.of();
        String name = "a file";
        if (flow.file != null) {
            sources = part.of(FlowFile.open(flow.file, scope, this::onMalformedRow)
                    .remarkingTo(spec.commandLine().getErr()::println));
            settings.readAheadFor(flow.file);
        } else {
            Profile profile = flow.profile(scope, start);
            name = format(
                    "%s: %,d rows in %.1f s, seed %d",
                    flow.profile, profile.rows(), profile.seconds() / speed, profile.seed());
            if (!quiet) {
                tell(name);
            }
            if (beatMicros == null && part.equals(Part.WHOLE)) {
                settings.beatFor(profile.peak().rate() * speed);
            }
            sources = part.of(profile);
            hot = profile.hotInstruments();
        }
        if (sample != null) {
            settings.recordOnly(InstrumentSample.of(scope, sample, venue.shardCount(), hot));
        }
        if (reportFile != null) {
            // Better to learn now than after the run that it can't be written.
            Files.writeString(reportFile, "");
        }
        return run(new LoadRun(settings, sources), name);
    }

    private int run(LoadRun run, String flowName) throws IOException {
        var done = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopAndWait(run, done)));
        try {
            LoadReport report = run.run(this::show);
            if (reportFile != null) {
                Files.writeString(reportFile, run.toJson(report, flowName));
            }
            Summary.of(report).lines().forEach(spec.commandLine().getOut()::println);
            spec.commandLine().getOut().flush();
            report.problems().forEach(this::warn);
            return report.problems().isEmpty() ? 0 : 1;
        } finally {
            done.countDown();
        }
    }

    private void checkOptions() {
        flow.check(spec.commandLine());
        if (sample != null && (sample < 1 || record == null)) {
            throw new ParameterException(spec.commandLine(), "--sample takes a number from 1, and needs --record");
        }
        if (noWholeFeed && sample == null) {
            throw new ParameterException(spec.commandLine(), "--no-whole-feed needs --sample");
        }
        if (oneAtATime && machine.part != null) {
            throw new ParameterException(spec.commandLine(), "give --one-at-a-time or --part, not both");
        }
        var files = new HashSet<Path>();
        for (Path file : Arrays.asList(flow.file, reportFile, record)) {
            if (file != null && !files.add(file.toAbsolutePath().normalize())) {
                throw new ParameterException(
                        spec.commandLine(), "the flow, the report and the record must be different files");
            }
        }
    }

    private LoadSettings settings(Venue venue) throws IOException {
        Path beside = where.file == null
                ? where.folder.resolve(FirmKeys.FILE_NAME)
                : where.file.resolveSibling(FirmKeys.FILE_NAME);
        var settings = new LoadSettings(venue, FirmKeys.read(keys == null ? beside : keys, venue))
                .wholeFeeds(!noWholeFeed)
                .speed(speed)
                .skew(skew)
                .retry(!noRetry && !dropRejected)
                .forgetRejected(dropRejected)
                .via(via.equalsIgnoreCase("binary") ? null : Dialect.named(via))
                .oneAtATime(oneAtATime)
                .warmUp(!noWarmUp)
                .record(record)
                .warnings(this::warn);
        if (where.file == null) {
            settings.clusterFolder(where.folder);
        }
        if (sessions != null) {
            settings.sessionsPerSite(sessions);
        }
        if (graceMs != null) {
            settings.graceMs(graceMs);
        }
        if (beatMicros != null) {
            settings.beat(Duration.ofNanos(1000L * beatMicros));
        }
        if (threads != null) {
            settings.threads(threads);
        }
        return patience == null ? settings : settings.patience(Duration.ofMillis(Math.round(patience * 1000)));
    }

    private void onMalformedRow(long line, String cause) {
        if (++malformedRows <= MAX_MALFORMED_SHOWN) {
            warn("line " + line + ": " + cause);
        }
    }

    private void show(Progress progress) {
        if (!quiet && progress.elapsedNs() >= nextProgressNs) {
            nextProgressNs = (progress.elapsedNs() / SECOND_NS + 1) * SECOND_NS;
            tell(format(
                    "%4d s  offered %,d  acked %,d  rejected %,d  waiting %,d  p99 now %.1f ms",
                    progress.elapsedNs() / SECOND_NS,
                    progress.offered(),
                    progress.acked(),
                    progress.rejected(),
                    progress.outstanding(),
                    progress.recent().p99()));
        }
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String format(String format, @Nullable Object... values) {
        return String.format(Locale.ROOT, format, values);
    }

    private void tell(String line) {
        spec.commandLine().getErr().println(line);
        spec.commandLine().getErr().flush();
    }

    private void warn(String line) {
        tell("halyard: " + line);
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
