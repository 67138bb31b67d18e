package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.load.LoadReport;
import halyard.orders.Site;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Under load, the venue goes to another build one site at a time, part of the way back, and then on to its feature level. */
final class RollingUpgrade implements Scenario.Script {
    /** Names that build's folder, which has bin/halyard and lib/. */
    static final String NEXT_BUILD = "HALYARD_NEXT";

    private static final int STEPS = 16;
    private static final int SECONDS_A_STEP = 15;
    private static final Duration COMMAND_LIMIT = Duration.ofSeconds(60);

    private final Trial trial;
    private final LocalCluster cluster;
    private final ScenarioSize size;
    private final Path next = nextBuild();
    private final TreeMap<Long, String> stepsByTime = new TreeMap<>();

    RollingUpgrade(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        cluster = trial.cluster;
    }

    private static Path nextBuild() {
        String named = System.getenv(NEXT_BUILD);
        if (named == null || !Files.isExecutable(Path.of(named, "bin", "halyard"))) {
            throw new ClusterException("set " + NEXT_BUILD
                    + " to the folder of a release with a higher feature level; tools/next-release builds one");
        }
        return Path.of(named).toAbsolutePath();
    }

    @Override
    public double expectedSeconds() {
        return STEPS * ((double) size.seconds() + SECONDS_A_STEP);
    }

    @Override
    public void play() {
        // Short journals, so that an emptied replica needs a checkpoint.
        VenueFile.write(
                cluster.venue().withTuning(cluster.venue().tuning().withJournalSegmentMb(1)),
                cluster.folder().paths().venueFile());
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            goForwardAndBack(load);
            finish(load);
            load.stop();
        });
        stepsByTime.forEach((fromNs, step) -> trial.card.note(Text.format(
                "%,6.0f ms without an ack: %s",
                report.window(fromNs, Objects.requireNonNullElse(stepsByTime.higherKey(fromNs), Long.MAX_VALUE))
                        .longestAckGapMs(),
                step)));
        trial.card.atMost("longest ack gap of the whole run, ms", report.longestAckGapMs(), Outages.TAKEOVER_NS / 1e6);
        trial.card.show("actions", (double) report.acked());
    }

    private void goForwardAndBack(CheckedLoad load) {
        move(load, Site.WEST, next);
        empty(load, Site.WEST, "the next build copies a checkpoint of this one's");
        move(load, Site.NORTH, next);
        require(1, "upgrade", "--finish");
        crash(load, Site.NORTH, "this build takes over from the next");
        crash(load, Site.SOUTH, "the next build takes over from this one");
        empty(load, Site.SOUTH, "this build copies a checkpoint of the next one's");
        move(load, Site.NORTH, null);
        move(load, Site.WEST, null);
    }

    private void finish(CheckedLoad load) {
        for (Site site : List.of(Site.WEST, Site.NORTH, Site.SOUTH)) {
            move(load, site, next);
        }
        begin(load, "raise the feature level");
        require(0, "upgrade", "--finish");
        pause(load);

        // From here on the venue refuses this build's tools too.
        String engine = cluster.engineIn(Site.SOUTH);
        begin(load, "South's engine tries to go back");
        cluster.stop(engine);
        cluster.setBuild(engine, null);
        try {
            cluster.startOnly(engine);
            trial.fail("this build started on a folder of the next feature level");
        } catch (ClusterException refusal) {
            if (!String.valueOf(refusal.getMessage()).contains("a later release wrote it")) {
                throw refusal;
            }
        }
        cluster.setBuild(engine, next);
        cluster.startOnly(engine);
        require(0, "up");
        pause(load);
        require(0, "journal", "compare");
    }

    /** A rolling restart of one site, as the manual has it. A null build is this one. */
    private void move(CheckedLoad load, Site site, @Nullable Path build) {
        begin(load, site + (build == null ? " goes back" : " goes to the next build"));
        var names = new ArrayList<>(List.of(cluster.engineIn(site)));
        cluster.venue().gateways().stream()
                .filter(gateway -> gateway.site() == site)
                .forEach(gateway -> names.add(gateway.name()));
        for (String name : names) {
            cluster.stop(name);
            cluster.setBuild(name, build);
            trial.restore();
        }
        pause(load);
    }

    private void crash(CheckedLoad load, Site site, String purpose) {
        trial.placePrimaries(cluster.venue()::homeOf);
        begin(load, site + " loses power: " + purpose);
        cluster.kill(site.toString());
        pause(load);
        trial.restore();
    }

    private void empty(CheckedLoad load, Site site, String purpose) {
        begin(load, site + "'s engine loses its disk: " + purpose);
        cluster.stop(cluster.engineIn(site));
        Folders.delete(trial.dataOf(site));
        trial.restore();
        try {
            String log = Files.readString(cluster.folder().paths().log(cluster.engineIn(site)));
            trial.card.atLeast(
                    "checkpoints that " + site + " took from the other build",
                    (double) log.lines()
                            .filter(line -> line.contains("jumps to position"))
                            .count(),
                    1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void begin(CheckedLoad load, String step) {
        stepsByTime.put(trial.announce(load, step), step);
    }

    private void pause(CheckedLoad load) {
        load.awaitElapsed(load.elapsedNs() + size.seconds() * Trial.SECOND_NS);
    }

    /** Runs a command of the next build on the cluster. */
    private void require(int status, String... words) {
        var command = new ArrayList<>(List.of(next.resolve("bin/halyard").toString()));
        command.addAll(List.of(words));
        if (!words[0].equals("journal")) {
            command.add("--dir");
        }
        command.add(cluster.folder().path().toString());
        Path log = cluster.folder().paths().log("command");
        try {
            Process process = new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            boolean ended = Wait.until(COMMAND_LIMIT, () -> !process.isAlive());
            process.destroyForcibly();
            trial.say(Files.readString(log).strip());
            if (!ended || process.exitValue() != status) {
                throw new ClusterException("'halyard " + String.join(" ", words) + "' did not exit with " + status);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
