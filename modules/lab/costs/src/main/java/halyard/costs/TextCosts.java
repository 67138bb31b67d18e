package halyard.costs;

import com.sun.management.ThreadMXBean;
import halyard.adapter.TextAdapter;
import halyard.costs.TextTrader.Kind;
import halyard.fix.FixAdapter;
import halyard.runtime.FolderTree;
import halyard.web.WebAdapter;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What an action costs the gateways over FIX and WebSocket, from its bytes to its report's. See journal/fix-cost.md. */
public final class TextCosts {
    private static final String ROW = "%-20s %8s %8s%n";
    private static final Shape SHAPE = Shape.GATEWAYS;

    /** Enough for the optimizing compiler. */
    private static final int WARM_UP_ROUNDS = 200;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private TextCosts() {}

    /** Prints the median of the rounds. It throws at a wrong outcome. */
    public static void run(int rounds, long seed, Path parent, PrintWriter out) throws IOException {
        Path folder = Files.createTempDirectory(Files.createDirectories(parent), "costs-");
        try {
            out.printf(ROW, "for an action", "CPU ns", "bytes");
            for (Map.Entry<String, TextAdapter> port : List.<Map.Entry<String, TextAdapter>>of(
                    Map.entry("FIX", new FixAdapter()), Map.entry("WebSocket", new WebAdapter()))) {
                Path own = folder.resolve(port.getKey());
                var times = play(port.getValue(), own.resolve("ns"), THREADS::getCurrentThreadCpuTime, rounds, seed);
                var bytes = play(
                        port.getValue(), own.resolve("bytes"), THREADS::getCurrentThreadAllocatedBytes, rounds, seed);
                for (Kind kind : Kind.values()) {
                    String name = port.getKey() + " " + kind.name().toLowerCase(Locale.ROOT);
                    out.printf(ROW, name, median(times, kind) / SHAPE.batch, median(bytes, kind) / SHAPE.batch);
                }
            }
        } finally {
            FolderTree.delete(folder);
        }
    }

    static <T> T onNettysThread(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> new FastThreadLocalThread(task, "costs").start())
                .join();
    }

    private static List<Map<Kind, Long>> play(
            TextAdapter adapter, Path folder, LongSupplier gauge, int rounds, long seed) {
        return onNettysThread(() -> {
            var trader = new TextTrader(adapter, SHAPE, folder, gauge, seed);
            return Stream.generate(() -> trader.playRound(SHAPE.batch))
                    .limit(WARM_UP_ROUNDS + rounds)
                    .toList()
                    .subList(WARM_UP_ROUNDS, WARM_UP_ROUNDS + rounds);
        });
    }

    private static long median(List<Map<Kind, Long>> rounds, Kind kind) {
        long[] sorted = rounds.stream()
                .mapToLong(round -> round.getOrDefault(kind, 0L))
                .sorted()
                .toArray();
        return sorted[sorted.length / 2];
    }
}
