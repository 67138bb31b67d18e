package halyard.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Checks a record against the venue's promises, from what clients and subscribers saw and nothing else. It makes three
 * passes: by client ({@link LaneAudit}), by client ID ({@link IdAudit}) and by sequence number ({@link History}).
 */
public final class Checker {
    private Checker() {}

    /**
     * Checks a record file.
     *
     * @throws BadRecordException if it is cut short, damaged or no record
     */
    public static CheckResult check(Path record, CheckSettings settings) throws IOException {
        return check(List.of(record), settings);
    }

    /** Checks, as one, the records that the clients of one venue made on several machines. */
    public static CheckResult check(List<Path> records, CheckSettings settings) throws IOException {
        try (var merged = new MergedRecords()) {
            for (Path record : records) {
                merged.add(record);
            }
            return check(
                    merged,
                    settings,
                    Objects.requireNonNull(records.get(0).toAbsolutePath().getParent()));
        }
    }

    /** Checks a closed record from {@link RecordWriter#inMemory}. */
    public static CheckResult check(RecordWriter record, CheckSettings settings) {
        return check(record.source(), settings, Path.of(System.getProperty("java.io.tmpdir")));
    }

    private static CheckResult check(RecordSource record, CheckSettings settings, Path scratchFolder) {
        try (var scratch = new Scratch(scratchFolder, settings.memoryBytes())) {
            var evidence = new Evidence(settings, scratch, record.length());
            runAll(
                    settings,
                    IntStream.range(0, record.laneCount())
                            .<Runnable>mapToObj(lane -> () -> LaneAudit.run(evidence, record, lane))
                            .toList());
            evidence.epochs.check(evidence.findings);
            runAll(
                    settings,
                    evidence.byId.numbers().stream()
                            .<Runnable>map(pile -> () -> IdAudit.run(evidence, pile))
                            .toList());
            runAll(settings, History.tasks(evidence));
            return evidence.findings.result();
        }
    }

    private static void runAll(CheckSettings settings, List<Runnable> tasks) {
        if (settings.threads() == 1) {
            tasks.forEach(Runnable::run);
            return;
        }
        ExecutorService pool = Executors.newFixedThreadPool(settings.threads());
        try {
            CompletableFuture.allOf(tasks.stream()
                            .map(task -> CompletableFuture.runAsync(task, pool))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        } finally {
            pool.shutdown();
        }
    }
}
