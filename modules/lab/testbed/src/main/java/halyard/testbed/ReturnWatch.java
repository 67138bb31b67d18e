package halyard.testbed;

import halyard.admin.Wait;
import halyard.runtime.Cores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps a local cluster's sites on separate cores while one of them comes back. Its start and its catching up would otherwise hold up
 * those that serve, as they can't between data centers. See journal/site-return.md.
 */
public final class ReturnWatch {
    /** The start, the warm-up, and the replays that its gateways and feed nodes then ask for. */
    private static final Duration RETURN = Duration.ofSeconds(40);

    private static final Duration POLL = Duration.ofMillis(250);

    private ReturnWatch() {}

    static void announce(ClusterPaths paths) {
        try {
            Files.writeString(paths.returnFile(), "A site last came back when this was written.\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static boolean isUnderWay(ClusterPaths paths, LongSupplier nowMs) {
        long announcedMs = paths.returnFile().toFile().lastModified();
        long sinceMs = nowMs.getAsLong() - announcedMs;
        return sinceMs >= 0 && sinceMs < RETURN.toMillis();
    }

    public static void follow(ClusterPaths paths) {
        Runnable look = () -> Cores.keepApart(isUnderWay(paths, System::currentTimeMillis));
        look.run();
        Thread watcher = new Thread(
                () -> {
                    while (!Thread.currentThread().isInterrupted()) {
                        Wait.sleep(POLL);
                        look.run();
                    }
                },
                "return-watch");
        watcher.setDaemon(true);
        watcher.start();
    }
}
