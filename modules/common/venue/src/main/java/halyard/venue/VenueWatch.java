package halyard.venue;

import halyard.runtime.Security;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** The venue file as it is now, for the parts of it that may change while a node runs. Safe from any thread. */
public final class VenueWatch {
    private static final long PERIOD_MS = 200;

    private final Path file;

    private final List<Consumer<Venue>> listeners = new ArrayList<>();

    private final Venue first;
    private volatile Venue current;
    private String seenVersion = "";
    private String readVersion = "";
    private String reportedProblem = "";

    public VenueWatch(Path file) {
        this(file, VenueFile.read(file));
    }

    private VenueWatch(Path file, Venue first) {
        this.file = file;
        this.first = first;
        current = first;
    }

    /** For a throwaway venue that has no file. It must not be started. */
    public static VenueWatch fixed(Venue venue) {
        return new VenueWatch(Path.of(""), venue);
    }

    public Path file() {
        return file;
    }

    public Venue current() {
        return current;
    }

    /** The present venue, with the engines' first addresses. A loop redirects those, however often an engine moves. */
    public Venue forDialling() {
        return current.withEnginesOf(first);
    }

    /** It follows the file: who is let in, and where each replica is. */
    public Security securityOf(String node) {
        return first.credentials().ofNode(node);
    }

    /** The listener hears the present venue at once, and each later one on the watcher's thread. */
    public void listen(Consumer<Venue> listener) {
        synchronized (listeners) {
            listeners.add(listener);
            listener.accept(current);
        }
    }

    /** Looks five times a second, for as long as the process lives. */
    @SuppressWarnings("FutureReturnValueIgnored") // It reports its own failures.
    public void start(Consumer<String> log) {
        Executors.newSingleThreadScheduledExecutor(task -> {
                    var thread = new Thread(task, "venue-file");
                    thread.setDaemon(true);
                    return thread;
                })
                .scheduleWithFixedDelay(() -> look(log), PERIOD_MS, PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    /**
     * A file that can't be used is reported once, and changes nothing. Unless its text is at fault it is tried again,
     * since neither chmod nor the end of a passing fault makes another version.
     */
    void look(Consumer<String> log) {
        look(VenueFile::read, log);
    }

    synchronized void look(Function<Path, Venue> reader, Consumer<String> log) {
        String version = version();
        // Half of a file can be valid, and would revoke the keys in the other half. So it must first stand still.
        boolean stoodStill = version.equals(seenVersion);
        seenVersion = version;
        if (!stoodStill || version.equals(readVersion)) {
            return;
        }
        try {
            Venue read = reader.apply(file);
            if (!version().equals(version)) {
                return;
            }
            requireSameVenue(read);
            requireNoFormerTenant(read);
            requireOldHoldersShutOut(read);
            if (!read.equals(current)) {
                adopt(read, log);
            }
            readVersion = version;
        } catch (RuntimeException e) {
            readVersion = e instanceof InvalidVenueException ? version : readVersion;
            if (!reportedProblem.equals(version + e.getMessage())) {
                reportedProblem = version + e.getMessage();
                log.accept("ignores a change to the venue file: " + e.getMessage());
            }
        }
    }

    private void requireSameVenue(Venue read) {
        if (read.id() != first.id() || read.shardCount() != first.shardCount()) {
            throw new InvalidVenueException("'id' and 'shards' are fixed for a venue's life");
        }
        if (read.credentials().isEmpty() && !first.credentials().isEmpty()) {
            throw new InvalidVenueException("it has lost its [credentials]");
        }
    }

    private void requireNoFormerTenant(Venue read) {
        for (EngineNode was : current.engines()) {
            for (int shard : was.shards()) {
                EngineNode is = read.engineOf(shard, was.site());
                if (is.tenancy() < was.tenancy()) {
                    throw new InvalidVenueException("it is old: it gives " + is.name() + " tenancy " + is.tenancy()
                            + ", and shard " + shard + " in " + was.site() + " has had tenancy " + was.tenancy());
                }
            }
        }
    }

    /** Two running processes that both passed for one replica could each back a different primary. */
    private void requireOldHoldersShutOut(Venue read) {
        for (EngineNode was : current.engines()) {
            boolean stays = read.engines().stream()
                    .anyMatch(is -> is.name().equals(was.name())
                            && is.site() == was.site()
                            && is.tenancy() == was.tenancy()
                            && is.address().equals(was.address())
                            && is.shards().equals(was.shards()));
            if (!stays && read.credentials().agreesWith(current.credentials(), was.name())) {
                throw new InvalidVenueException(
                        was.name() + " has another address, site, shards or tenancy, so it needs new"
                                + " credentials; run 'halyard credentials " + was.name() + "'");
            }
        }
    }

    private void adopt(Venue read, Consumer<String> log) {
        first.credentials().follow(read.credentials());
        synchronized (listeners) {
            current = read;
            for (Consumer<Venue> listener : listeners) {
                try {
                    listener.accept(read);
                } catch (RuntimeException e) {
                    log.accept("could not apply part of a change to the venue file: " + e);
                }
            }
        }
        log.accept("has read a change to " + file);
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
