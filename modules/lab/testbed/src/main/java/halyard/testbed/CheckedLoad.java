package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.check.CheckResult;
import halyard.check.CheckSettings;
import halyard.check.Checker;
import halyard.check.MarketUse;
import halyard.flow.FlowScope;
import halyard.flow.Profile;
import halyard.load.LiveSessions;
import halyard.load.LoadReport;
import halyard.load.LoadRun;
import halyard.load.LoadSettings;
import halyard.load.Progress;
import halyard.load.Window;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Recorded load on a new cluster while a script breaks things, and then the check of that record. */
final class CheckedLoad {
    private final ScratchCluster scratch;
    private final Consumer<String> narrator;
    private final @Nullable Path record;
    private final LoadRun load;
    private long offered;
    private volatile boolean over;

    /** The problems are those of the script, the load and the check, in that order. */
    record Findings(LoadReport report, CheckResult check, List<String> problems) {}

    CheckedLoad(ScratchCluster scratch, Profile profile, Duration patience, Consumer<String> narrator) {
        this(
                scratch,
                Traffic.whole(profile.withScope(FlowScope.of(scratch.cluster().venue()))
                        .source()),
                scratch.recordFile(),
                settings -> settings.patience(patience),
                narrator);
    }

    /** Load without a record can't be checked. */
    CheckedLoad(
            ScratchCluster scratch,
            Traffic traffic,
            @Nullable Path record,
            UnaryOperator<LoadSettings> tuning,
            Consumer<String> narrator) {
        this.scratch = scratch;
        this.record = record;
        this.narrator = narrator;
        LoadSettings settings = scratch.loadSettings()
                .record(record)
                .recordOnly(record == null ? null : traffic.recorded())
                .warnings(this::say);
        load = new LoadRun(tuning.apply(settings), traffic.parts());
    }

    /** Sends all that the cluster ever gets, which must be plain flow, and checks it. */
    Findings run(Runnable script, Consumer<Progress> onProgress) throws IOException {
        List<String> problems = new ArrayList<>();
        LoadReport report = send(script, onProgress, problems);
        return new Findings(
                report,
                check(CheckSettings.standard().withWholeHistory(true).withMarketUse(MarketUse.NONE), problems),
                problems);
    }

    /** The script runs on its own thread once the first rows are out. If it throws, the load stops early. */
    LoadReport send(Runnable script, Consumer<Progress> onProgress, List<String> problems) {
        CompletableFuture<List<String>> scripted = CompletableFuture.supplyAsync(() -> play(script), task -> {
            Thread thread = new Thread(task, "faults");
            thread.setDaemon(true);
            thread.start();
        });
        LoadReport report;
        try {
            report = load.run(onProgress);
        } finally {
            over = true;
        }
        problems.addAll(scripted.join());
        problems.addAll(report.problems());
        offered = report.offered();
        return report;
    }

    /** Stops the cluster first, because the check needs its cores and memory. */
    CheckResult check(CheckSettings settings, List<String> problems) throws IOException {
        scratch.cluster().crashes().stream()
                .filter(crash -> !problems.contains(crash))
                .forEach(problems::add);
        scratch.stopNodes();
        narrator.accept(Text.format("Checking what the clients saw of %,d actions...", offered));
        CheckResult check = Checker.check(Objects.requireNonNull(record), settings);
        check.violations().forEach(violation -> problems.add("promise " + violation.promise() + " was broken"));
        return check;
    }

    long elapsedNs() {
        return load.elapsedNs();
    }

    void awaitElapsed(long ns) {
        awaitElapsedOrEnd(ns);
        if (load.elapsedNs() < ns) {
            throw new ClusterException("the load ended before the faults did");
        }
    }

    void awaitElapsedOrEnd(long ns) {
        while (load.elapsedNs() < ns && !over) {
            Wait.sleep(Duration.ofMillis(5));
        }
    }

    void setSpeed(double speed) {
        load.setSpeed(speed);
    }

    /** What is known so far of a stretch of the run. */
    Window window(long fromNs, long toNs) {
        return load.window(fromNs, toNs);
    }

    LiveSessions sessions() {
        return load.sessions();
    }

    boolean isOver() {
        return over;
    }

    /** Sends no more rows. */
    void stop() {
        load.stop();
    }

    /** Tells a line of the story, with the time in the run. */
    void say(String line) {
        narrator.accept(Text.format("%6.1f s  %s", elapsedNs() / 1e9, line));
    }

    private List<String> play(Runnable script) {
        try {
            awaitElapsed(1);
            script.run();
            return List.of();
        } catch (ClusterException | UncheckedIOException e) {
            say(String.valueOf(e.getMessage()));
            load.stop();
            return List.of(String.valueOf(e.getMessage()));
        } catch (RuntimeException e) {
            load.stop();
            throw e;
        }
    }
}
