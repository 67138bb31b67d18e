package halyard.venue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The venue file as it is now, for the parts of it that may change while a node runs. Safe from any thread. */
public final class VenueWatch {
    private static final long PERIOD_MS = 500;

    private final Path file;
    private final List<Consumer<Venue>> listeners = new ArrayList<>();
    private volatile Venue current;
    private String lastVersion = "";

    public VenueWatch(Path file) {
        this.file = file;
        current = VenueFile.read(file);
    }

    public Path file() {
        return file;
    }

    public Venue current() {
        return current;
    }

    /** The listener hears the present venue at once, and each later one on the watcher's thread. */
    public synchronized void listen(Consumer<Venue> listener) {
        listeners.add(listener);
        listener.accept(current);
    }

    /** Looks twice a second, for as long as the process lives. */
    @SuppressWarnings("FutureReturnValueIgnored") // It reports its own failures.
    public void start(Consumer<String> log) {
        Executors.newSingleThreadScheduledExecutor(task -> {
                    var thread = new Thread(task, "venue-file");
                    thread.setDaemon(true);
                    return thread;
                })
                .scheduleWithFixedDelay(() -> look(log), PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    /** A file that can't be used is reported once, and changes nothing. */
    synchronized void look(Consumer<String> log) {
        String version = version();
        if (version.equals(lastVersion)) {
            return;
        }
        lastVersion = version;
        try {
            Venue read = VenueFile.read(file);
            if (read.id() != current.id() || read.shardCount() != current.shardCount()) {
                log.accept("ignores a change to " + file + ": 'id' and 'shards' are fixed for a venue's life");
            } else if (!read.equals(current)) {
                current = read;
                listeners.forEach(listener -> listener.accept(read));
                log.accept("has read a change to " + file);
            }
        } catch (IllegalArgumentException | UncheckedIOException e) {
            log.accept("ignores a change to " + e.getMessage());
        }
    }

    private String version() {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return attributes.fileKey() + " " + attributes.lastModifiedTime() + " " + attributes.size();
        } catch (IOException e) {
            return e.toString();
        }
    }
}
