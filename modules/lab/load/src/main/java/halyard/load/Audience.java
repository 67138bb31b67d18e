package halyard.load;

import halyard.client.Cursors;
import halyard.client.FeedListener;
import halyard.client.Subscription;
import halyard.orders.Site;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;

/** Subscribers to the public feed, spread over all gateways, that are no part of any record. */
public final class Audience implements AutoCloseable {
    private static final int INSTRUMENTS_PER_FILTER = 10;
    private static final int WHOLE_FEEDS_PER_THREAD = 12;
    /** Reading the clock for every update would cost as much as reading the update. */
    private static final int TIMED_EVERY = 16;

    private static final long POLL_NS = 5_000_000;

    private final LoadSettings settings;
    private final Troubles troubles;
    private final List<ClientThread> threads = new ArrayList<>();
    private final Recorder delays = new Recorder(Latency.MAX_MICROS, 3);
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    public Audience(LoadSettings settings) {
        this.settings = settings;
        troubles = new Troubles(settings.warnings);
    }

    /**
     * Returns once all of them read. Each filtered feed takes ten instruments at random.
     *
     * @throws LoadException if they are not all subscribed within the patience
     */
    public void subscribe(int wholeFeeds, int filteredFeeds) {
        int count = wholeFeeds + filteredFeeds;
        while (threads.size() <= wholeFeeds / WHOLE_FEEDS_PER_THREAD) {
            threads.add(new ClientThread("audience-" + threads.size(), settings, troubles, null));
        }
        // A session's number picks its gateway within the site.
        int firstSession = SessionNumbers.claim(settings, count);
        for (int i = 0; i < count; i++) {
            Site site = Site.at(i % Site.COUNT);
            ClientThread thread = threads.get(i / Site.COUNT % threads.size());
            thread.subscribe(
                    settings.clientOf(settings.venue.firms().get(0), site, firstSession + i),
                    new Subscription(i < wholeFeeds ? List.of() : drawInstruments(), false, Cursors.NONE),
                    false,
                    site == Site.WEST ? update -> {} : timerOn(thread));
        }
        long deadlineNs = System.nanoTime() + settings.patienceNs;
        while (!threads.stream().allMatch(thread -> thread.all(client -> client.position(0) >= 0))) {
            if (System.nanoTime() > deadlineNs) {
                throw new LoadException("not every subscriber got its feed", null);
            }
            LockSupport.parkNanos(POLL_NS);
        }
    }

    /** From the time that the primary stamped on an action until its update, in North and South, since the last call. */
    public Latency takeDelay() {
        return Latency.of(delays.getIntervalHistogram());
    }

    public long disconnects() {
        return troubles.disconnects.get();
    }

    /** They read and send nothing more, and their connections stay open. */
    public void freeze() {
        threads.forEach(thread -> thread.post(closed::join));
    }

    @Override
    public void close() {
        closed.complete(true);
        threads.forEach(ClientThread::close);
    }

    private FeedListener timerOn(ClientThread thread) {
        return update -> {
            if (update.position % TIMED_EVERY == 0) {
                delays.recordValue(Latency.micros(1000 * (thread.loop().wallMicros() - update.timeMicros)));
            }
        };
    }

    private List<Integer> drawInstruments() {
        List<Instrument> all = settings.venue.instruments();
        return ThreadLocalRandom.current()
                .ints(INSTRUMENTS_PER_FILTER, 0, all.size())
                .distinct()
                .mapToObj(index -> all.get(index).id())
                .toList();
    }
}
