package halyard.monitor;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Timer;
import java.util.TimerTask;
import org.jspecify.annotations.Nullable;

/** How fast the disk under one folder fills. Each has a thread, since a remote disk may hang. */
final class DiskWatch {
    private static final Duration PERIOD = Duration.ofSeconds(5);
    private static final Duration MEMORY = Duration.ofMinutes(15);

    /** Over less, a start's own files would pass for a pace. */
    private static final Duration SHORTEST_SPAN = Duration.ofMinutes(1);

    record Reading(long sizeBytes, long freeBytes, double bytesASecond) {
        double secondsToFill(long roomBytes) {
            if (roomBytes <= 0) {
                return 0;
            }
            return bytesASecond > 0 ? roomBytes / bytesASecond : Double.POSITIVE_INFINITY;
        }
    }

    private record Sample(long atNs, long freeBytes) {}

    final String use;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private volatile @Nullable Reading latest;

    DiskWatch(String use) {
        this.use = use;
    }

    /** They run for as long as the process does. */
    static List<DiskWatch> start(Map<String, Path> foldersByUse) {
        return foldersByUse.entrySet().stream()
                .map(folder -> start(folder.getKey(), folder.getValue().toFile()))
                .toList();
    }

    /** Empty while the folder can't be measured. */
    Optional<Reading> latest() {
        return Optional.ofNullable(latest);
    }

    /** A size of 0 means that the folder isn't there. */
    void add(long nowNs, long sizeBytes, long freeBytes) {
        if (sizeBytes == 0) {
            latest = null;
            return;
        }
        samples.addLast(new Sample(nowNs, freeBytes));
        while (nowNs - samples.getFirst().atNs > MEMORY.toNanos()) {
            samples.removeFirst();
        }
        Sample first = samples.getFirst();
        long spanNs = nowNs - first.atNs;
        double pace = spanNs < SHORTEST_SPAN.toNanos() ? 0 : (first.freeBytes - freeBytes) * 1e9 / spanNs;
        latest = new Reading(sizeBytes, freeBytes, pace);
    }

    private static DiskWatch start(String use, File folder) {
        var watch = new DiskWatch(use);
        var measure = new TimerTask() {
            @Override
            public void run() {
                watch.add(System.nanoTime(), folder.getTotalSpace(), folder.getUsableSpace());
            }
        };
        new Timer(use + "-disk", true).schedule(measure, 0, PERIOD.toMillis());
        return watch;
    }
}
