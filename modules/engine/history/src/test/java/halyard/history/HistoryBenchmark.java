package halyard.history;

import com.sun.management.ThreadMXBean;
import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Result;
import halyard.runtime.Duty;
import halyard.runtime.FileDisk;
import halyard.runtime.NettyLoop;
import java.io.IOException;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Times a history on the real loop and disk. docs/scenarios.md has the command. */
public final class HistoryBenchmark {
    private static final int ACTIONS_PER_BLOCK = 32;
    private static final int BLOCKS_PER_TURN = 8;
    private static final int SAMPLES = 20_000;
    private static final double MB = 1 << 20;

    private final Path folder;
    private final long total;
    private final HistorySettings settings;
    private final boolean looksUp;
    private final boolean prefetches;
    private final IdStream ids;
    private final Action[] actions = new Action[ACTIONS_PER_BLOCK * BLOCKS_PER_TURN];
    private final boolean[] answered = new boolean[actions.length];
    private final List<ScopedId> samples = new ArrayList<>();
    private final Result result = new Result();
    private int unanswered;
    private long appended;
    private long lookUpNs;
    private long appendNs;
    private long slowCalls;
    private long syncedOffset;

    private HistoryBenchmark(String[] args) {
        folder = Path.of(args[0]);
        total = Long.parseLong(args[1]) * 1_000_000;
        ids = new IdStream(Integer.parseInt(args[2]));
        settings = HistorySettings.forMemory(Long.parseLong(args[3]) << 20);
        looksUp = !args[4].equals("catch-up");
        prefetches = args[4].equals("live");
        Arrays.setAll(actions, i -> new Action());
    }

    public static void main(String[] args) throws IOException {
        if (args.length != 5 || Files.exists(Path.of(args[0]))) {
            System.err.println("arguments: NEW-FOLDER MILLIONS UUID-PERCENT CAP-MB live|no-prefetch|catch-up");
            System.exit(2);
        }
        var benchmark = new HistoryBenchmark(args);
        benchmark.fill();
        benchmark.reopen("reopened");
        benchmark.delete(Run.PREFIX, RangesFile.NAME);
        benchmark.reopen("rebuilt the index");
        benchmark.delete("");
        Files.delete(benchmark.folder);
    }

    private void fill() throws IOException {
        long writtenBefore = bytesWritten();
        History history = run(Filling::new);
        System.out.printf(
                "bytes an action: log %.1f, index files %.1f, written in all %.1f; %d runs%n",
                (double) history.end() / appended,
                (double) (sizeOfFiles() - history.end()) / appended,
                (double) (bytesWritten() - writtenBefore) / appended,
                new FileDisk(folder)
                        .list().stream()
                                .filter(name -> name.startsWith(Run.PREFIX))
                                .count());
    }

    private void reopen(String what) {
        long startNs = System.nanoTime();
        run((history, done) -> new Duty() {
            private final List<ScopedId> waiting = new ArrayList<>(samples);
            private final List<ScopedId> asked = new ArrayList<>();
            private long foundNs;
            private long readyNs;

            @Override
            public long work(long nowNs) {
                long deadlineNs = history.work(nowNs);
                if (readyNs == 0) {
                    if (foundNs == 0 && isFound(history, samples.get(0))) {
                        foundNs = System.nanoTime();
                    }
                    if (foundNs == 0 || !answersNewIdsAtOnce(history)) {
                        return Math.min(deadlineNs, nowNs + 10_000_000);
                    }
                    readyNs = System.nanoTime();
                }
                while (asked.size() < 256 && !waiting.isEmpty()) {
                    asked.add(waiting.remove(waiting.size() - 1));
                }
                boolean progressed = asked.removeIf(id -> isFound(history, id));
                if (progressed && asked.isEmpty() && waiting.isEmpty()) {
                    System.out.printf(
                            "%s: first answer after %.2f s, filter loaded after %.2f s; then %.0f old IDs a second%n",
                            what,
                            (foundNs - startNs) / 1e9,
                            (readyNs - startNs) / 1e9,
                            samples.size() * 1e9 / (System.nanoTime() - readyNs));
                    done.run();
                }
                return progressed ? nowNs : deadlineNs;
            }
        });
    }

    /** The filter loads in the order of hashes, so this is true once nearly all of it has, unless it is full. */
    private boolean answersNewIdsAtOnce(History history) {
        boolean fits = appended * 2 < settings.filterBytes();
        for (int i = 0; fits && i < 200; i++) {
            if (history.lookUp(1, 1, ClientId.of(UUID.randomUUID().toString())) == IdState.PENDING) {
                return false;
            }
        }
        return true;
    }

    private static boolean isFound(History history, ScopedId id) {
        return isAnswered(history.lookUp(id.account(), id.instrument(), id.id()), IdState.SEQUENCED);
    }

    static boolean isAnswered(IdState state, IdState expected) {
        if (state != expected && state != IdState.PENDING) {
            throw new IllegalStateException("an ID is " + state + ", not " + expected);
        }
        return state == expected;
    }

    private History run(BiFunction<History, Runnable, Duty> phase) {
        var finished = new CompletableFuture<History>();
        try (var netty = new NettyLoop("history", 0, finished::completeExceptionally)) {
            netty.start(loop -> {
                var history = new History(loop, new FileDisk(folder), settings, 1, 1, syncedOffset);
                Duty duty = phase.apply(history, () -> {
                    history.close();
                    finished.complete(history);
                });
                return nowNs -> finished.isDone() ? nowNs + 1_000_000_000 : duty.work(nowNs);
            });
            return finished.join();
        }
    }

    private final class Filling implements Duty {
        private final History history;
        private final Runnable done;
        private final EventWriter writer = new EventWriter(this::append);
        private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        private long stageStart;
        private long stageStartNs = System.nanoTime();
        private long stageGarbage;
        private long stageDiskLookups;
        private boolean synced;

        Filling(History history, Runnable done) {
            this.history = history;
            this.done = done;
        }

        @Override
        public long work(long nowNs) {
            long deadlineNs = history.work(nowNs);
            if (synced) {
                done.run();
            }
            if (appended >= total || history.isBackedUp() || !lookUpAll()) {
                return deadlineNs;
            }
            writeAll();
            if (appended - stageStart >= total / 4 || appended >= total) {
                report();
            }
            if (appended >= total) {
                syncedOffset = history.end();
                history.sync(() -> synced = true);
            }
            return nowNs;
        }

        private boolean lookUpAll() {
            if (unanswered == 0) {
                for (Action action : actions) {
                    ids.next(action);
                }
                Arrays.fill(answered, false);
                unanswered = looksUp ? actions.length : 0;
            }
            long startNs = System.nanoTime();
            for (int i = 0; i < actions.length && unanswered == actions.length && prefetches; i++) {
                history.prefetch(actions[i].account, actions[i].instrument, actions[i].clientId);
            }
            for (int i = 0; i < actions.length && unanswered > 0; i++) {
                Action action = actions[i];
                if (!answered[i]
                        && isAnswered(
                                history.lookUp(action.account, action.instrument, action.clientId), IdState.ABSENT)) {
                    answered[i] = true;
                    unanswered--;
                }
            }
            lookUpNs += System.nanoTime() - startNs;
            return unanswered == 0;
        }

        private void writeAll() {
            for (int i = 0; i < actions.length; i++) {
                if (i % ACTIONS_PER_BLOCK == 0) {
                    writer.flush();
                    writer.begin(appended + 1, 1, appended);
                }
                Action action = actions[i];
                if (appended++ % (total / SAMPLES) == 0) {
                    samples.add(new ScopedId(action.account, action.instrument, action.clientId.copy()));
                }
                result.sequence = 1 + appended / 600;
                result.orderId = result.sequence;
                result.openQuantity = action.quantity;
                writer.action(action, result, appended / 100);
            }
            writer.flush();
        }

        private void append(DirectBuffer block, int length) {
            long startNs = System.nanoTime();
            history.append(block, 0, length);
            long tookNs = System.nanoTime() - startNs;
            appendNs += tookNs;
            slowCalls += tookNs > 1_000_000 ? 1 : 0;
        }

        private void report() {
            double count = (double) (appended - stageStart);
            long garbage = threads.getCurrentThreadAllocatedBytes();
            System.out.printf(
                    "%4d M: %.2f M/s; lookUp %.0f ns, append %.0f ns (%d over 1 ms); to disk %.4f%%; "
                            + "garbage %.2f B; off heap %.0f MB%n",
                    appended / 1_000_000,
                    count * 1e3 / (System.nanoTime() - stageStartNs),
                    lookUpNs / count,
                    appendNs / count,
                    slowCalls,
                    (history.diskLookups() - stageDiskLookups) * 100 / count,
                    (garbage - stageGarbage) / count,
                    ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
                                    .mapToLong(BufferPoolMXBean::getMemoryUsed)
                                    .sum()
                            / MB);
            stageStart = appended;
            stageStartNs = System.nanoTime();
            stageGarbage = threads.getCurrentThreadAllocatedBytes();
            stageDiskLookups = history.diskLookups();
            lookUpNs = 0;
            appendNs = 0;
            slowCalls = 0;
        }
    }

    private long sizeOfFiles() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }

    private void delete(String... prefixes) {
        var disk = new FileDisk(folder);
        for (String prefix : prefixes) {
            disk.list().stream().filter(name -> name.startsWith(prefix)).forEach(disk::delete);
        }
    }

    /** What Linux has charged this process for. */
    private static long bytesWritten() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("write_bytes: "))
                .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
                .sum();
    }
}
