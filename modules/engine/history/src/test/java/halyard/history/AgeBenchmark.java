package halyard.history;

import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Result;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Duty;
import halyard.runtime.FileDisk;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/**
 * Ages a history, and then counts and times its lookups with the page cache out of the way. It fails if an answer is
 * wrong, or takes more reads than it should. docs/scenarios.md has the command.
 */
public final class AgeBenchmark {
    private static final long SEED = 1;
    private static final int UUID_PERCENT = 25;
    private static final int REAL_IDS_OF_A_COMPUTED_PAST = 1_000_000;
    private static final int OLDEST_IDS = 10_000;
    private static final int NEW_IDS = 300_000;

    /** As many as a shard lets new orders have reading. */
    private static final int LOOKUPS_AT_ONCE = 128;

    private final Path folder;
    private final HistorySettings settings;
    private final IdStream ids = new IdStream(UUID_PERCENT);
    private final RandomGenerator random = new SplittableRandom(2);
    private final Action action = new Action();
    private final List<ScopedId> oldest = new ArrayList<>();
    private long appended;
    private long logEnd;
    private long discardedEnd;

    private AgeBenchmark(Path folder, long capBytes) {
        this.folder = folder;
        settings = HistorySettings.forMemory(capBytes);
    }

    public static void main(String[] args) throws IOException {
        if (args.length != 4 || Files.exists(Path.of(args[0])) || !args[3].matches("real|computed")) {
            System.err.println("arguments: NEW-FOLDER MILLIONS CAP-MB real|computed");
            System.exit(2);
        }
        var benchmark = new AgeBenchmark(Path.of(args[0]), Long.parseLong(args[2]) << 20);
        long total = Long.parseLong(args[1]) * 1_000_000;
        try {
            benchmark.measure(args[3].equals("real") ? benchmark.fill(total) : benchmark.compute(total), total);
        } finally {
            IoUtil.delete(benchmark.folder.toFile(), false);
        }
    }

    /** Sends IDs through the real indexer and mergers. */
    private Disk fill(long total) {
        var disk = new CountingDisk(new FileDisk(folder));
        long startNs = System.nanoTime();
        run(disk, history -> {
            var writer = new EventWriter((block, length) -> history.append(block, 0, length));
            return List.of(() -> append(history, writer, total), history::flush);
        });
        System.out.printf(
                "indexed %.2f million IDs a second, and wrote %.0f bytes of index for each%n",
                total * 1e3 / (System.nanoTime() - startNs), (double) disk.bytesWritten.get() / total);
        return disk;
    }

    private boolean append(History history, EventWriter writer, long total) {
        var result = new Result();
        for (int blocks = 0; blocks < 16 && appended < total && !history.isBackedUp(); blocks++) {
            writer.begin(appended + 1, 1, appended);
            for (int i = 0; i < 100; i++) {
                ids.next(action);
                if (appended < OLDEST_IDS) {
                    oldest.add(new ScopedId(action.account, action.instrument, action.clientId.copy()));
                }
                result.sequence = ++appended;
                writer.action(action, result, 1);
            }
            writer.flush();
        }
        logEnd = history.end();
        discardOldEvents();
        return appended >= total;
    }

    /** Leaves holes in their place. The first file stays, and as much of the end as a start may read. */
    private void discardOldEvents() {
        long limit = logEnd - 9 * settings.rangesBytes() - 4L * settings.segmentBytes();
        if (limit < discardedEnd + settings.segmentBytes()) {
            return;
        }
        var disk = new FileDisk(folder);
        for (String name : disk.list()) {
            long start = name.startsWith("events-") ? HexFormat.fromHexDigitsToLong(name, 7, name.length()) : 0;
            if (start > discardedEnd && start <= limit) {
                try (DiskFile file = disk.open(name)) {
                    long size = file.size();
                    file.truncate(FileHeader.LENGTH);
                    file.write(size - 1, ByteBuffer.allocate(1));
                }
            }
        }
        discardedEnd = limit;
    }

    private Disk compute(long total) {
        var past = new ComputedPast(fill(REAL_IDS_OF_A_COMPUTED_PAST));
        onLoop((loop, done) -> {
            var storage = new Storage(loop, past, settings, 1);
            logEnd = past.extend(storage, SEED, logEnd, total);
            storage.closeAll();
            done.run();
            return nowNs -> Long.MAX_VALUE;
        });
        return past;
    }

    private void measure(Disk aged, long total) throws IOException {
        var warm = new CountingDisk(aged);
        run(warm, history -> List.of(history::hasWholeIndex, untilQuiet(warm)));
        long bytes = aged.list().stream()
                .filter(name -> name.startsWith(Run.PREFIX))
                .mapToLong(name -> folder.resolve(name).toFile().length())
                .sum();
        System.out.printf("the index has %.1f GB, or %.1f bytes an ID%n", bytes / 1e9, (double) bytes / total);

        try (var disk = new ColdDisk(aged, folder.resolve("cold"))) {
            double before = disk.bareRate(64, 3_000_000_000L);
            long startNs = System.nanoTime();
            run(
                    disk,
                    history -> List.of(
                            () -> tellTime("it opened", startNs),
                            history::hasWholeIndex,
                            () -> tellTime("it could lead", startNs),
                            () -> hasCaughtUpRanges(history, startNs),
                            untilQuiet(disk),
                            new Lookups("new IDs in order", history, disk, counters(), IdState.ABSENT, 0),
                            new Lookups("new random IDs", history, disk, uuids(), IdState.ABSENT, 2.1),
                            new Lookups("the oldest IDs", history, disk, oldest.iterator(), IdState.SEQUENCED, 3.1)));
            System.out.printf(
                    "the bare disk gave 64 threads %.0f reads a second before, and %.0f after%n",
                    before, disk.bareRate(64, 3_000_000_000L));
        }
    }

    /** Until then, an ID that is in order still depends on the filter, which errs now and then. */
    private static boolean hasCaughtUpRanges(History history, long startNs) {
        return history.screen().isPlainlyRecent(ClientId.of("unused-1"))
                && tellTime("its ranges had caught up", startNs);
    }

    private static boolean tellTime(String event, long startNs) {
        System.out.printf("%s after %.1f s%n", event, (System.nanoTime() - startNs) / 1e9);
        return true;
    }

    private Iterator<ScopedId> counters() {
        return Stream.generate(() -> {
                    ids.next(action);
                    return new ScopedId(action.account, action.instrument, action.clientId.copy());
                })
                .filter(key -> key.id().isCounter())
                .limit(NEW_IDS)
                .iterator();
    }

    /** For the busiest account that uses them, whose range has long covered all. */
    private Iterator<ScopedId> uuids() {
        int account = oldest.stream()
                .filter(key -> key.id().isUuid())
                .mapToInt(ScopedId::account)
                .min()
                .orElseThrow();
        return Stream.generate(() -> new ScopedId(account, 1, ClientId.of(IdStyle.RANDOM_UUID.make(0, random))))
                .limit(NEW_IDS)
                .iterator();
    }

    /** Merges read the index too, and would be counted. */
    private static BooleanSupplier untilQuiet(CountingDisk disk) {
        long[] seen = {-1, 0};
        return () -> {
            if (seen[0] != disk.reads.get()) {
                seen[0] = disk.reads.get();
                seen[1] = System.nanoTime();
            }
            return System.nanoTime() - seen[1] > 20_000_000_000L;
        };
    }

    /** Opens the history, and calls each step in every turn until it returns true. */
    private void run(Disk disk, Function<History, List<BooleanSupplier>> plan) {
        onLoop((loop, done) -> {
            var history = new History(loop, disk, settings, 1, SEED, logEnd);
            List<BooleanSupplier> steps = new ArrayList<>(plan.apply(history));
            return nowNs -> {
                if (steps.get(0).getAsBoolean()) {
                    steps.remove(0);
                }
                history.work(nowNs);
                if (steps.isEmpty()) {
                    history.close();
                    done.run();
                }
                return nowNs;
            };
        });
    }

    private static void onLoop(BiFunction<Loop, Runnable, Duty> setUp) {
        var finished = new CompletableFuture<Boolean>();
        try (var netty = new NettyLoop("history", 0, finished::completeExceptionally)) {
            netty.start(loop -> {
                Duty duty = setUp.apply(loop, () -> finished.complete(true));
                return nowNs -> finished.isDone() ? Long.MAX_VALUE : duty.work(nowNs);
            });
            finished.join();
        }
    }

    private static final class Lookups implements BooleanSupplier {
        private final String what;
        private final History history;
        private final CountingDisk disk;
        private final Iterator<ScopedId> keys;
        private final IdState expected;
        private final double maxReads;
        private final List<ScopedId> asked = new ArrayList<>();
        private long seenProgress;
        private long startNs;
        private int count;

        Lookups(
                String what,
                History history,
                CountingDisk disk,
                Iterator<ScopedId> keys,
                IdState expected,
                double maxReads) {
            this.what = what;
            this.history = history;
            this.disk = disk;
            this.keys = keys;
            this.expected = expected;
            this.maxReads = maxReads;
        }

        @Override
        public boolean getAsBoolean() {
            if (count == 0) {
                startNs = System.nanoTime();
                disk.reads.set(0);
            }
            if (seenProgress != history.progress()) {
                seenProgress = history.progress();
                asked.removeIf(this::isAnswered);
            }
            for (; asked.size() < LOOKUPS_AT_ONCE && keys.hasNext(); count++) {
                ScopedId key = keys.next();
                if (!isAnswered(key)) {
                    asked.add(key);
                }
            }
            if (asked.isEmpty()) {
                report();
            }
            return asked.isEmpty();
        }

        private boolean isAnswered(ScopedId key) {
            return HistoryBenchmark.isAnswered(history.lookUp(key.account(), key.instrument(), key.id()), expected);
        }

        private void report() {
            double reads = (double) disk.reads.get() / count;
            System.out.printf(
                    "%s: %.0f a second, with %.4f reads of the index each%n",
                    what, count * 1e9 / (System.nanoTime() - startNs), reads);
            if (reads > maxReads) {
                throw new IllegalStateException(what + " should take at most " + maxReads + " reads");
            }
        }
    }
}
