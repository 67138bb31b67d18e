package halyard.load;

import halyard.check.RecordWriter;
import halyard.client.ClientCore;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
import halyard.client.Subscription;
import halyard.orders.Site;
import halyard.runtime.Cores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.jspecify.annotations.Nullable;

/** All the clients of a run, on their threads. */
final class Fleet implements AutoCloseable {
    /** One at each place where a primary lives, so that a fenced primary's own site is watched. */
    private static final List<Site> SUBSCRIBER_SITES = List.of(Site.NORTH, Site.SOUTH);

    private static final int BYTES_PER_OUTSTANDING_ROW = 400;
    private static final int MAX_RESERVED_ROWS = 300_000;

    private final LoadSettings settings;
    private final Troubles troubles;
    private final List<ClientThread> threads = new ArrayList<>();
    private final List<Sender> senders = new ArrayList<>();
    private @Nullable RecordWriter record;

    Fleet(LoadSettings settings, Troubles troubles) {
        this.settings = settings;
        this.troubles = troubles;
    }

    /** Starts to log on, with a sending thread for each queue of samples. */
    void connect(Seats seats, Feeders feeders, RingBuffer[] samples, Supplier<Pace> pace) {
        openRecord();
        int firstSession = SessionNumbers.claim(settings, seats.perFirm());
        int reserve = (int) Math.min(feeders.queued(), MAX_RESERVED_ROWS) / seats.count();
        for (int i = 0; i < samples.length; i++) {
            ClientThread thread = newThread("load-" + i);
            thread.spaceTurns(settings.beatNs());
            var sender = new Sender(thread.loop(), settings, feeders.queuesOf(i), samples[i], pace);
            senders.add(sender);
            for (int next = i; next < seats.count(); next += samples.length) {
                int seat = next;
                ClientSettings client = settings.clientOf(
                                seats.firmOf(seat), seats.siteOf(seat), firstSession + seats.numberOf(seat))
                        .withWindow(window(seats.count()));
                thread.run(() -> {
                    ClientCore core = sender.addSeat(seat, thread.clientLoop(seats.isRecorded(seat)), client, troubles);
                    core.reserve(reserve);
                    if (settings.graceMs != 0) {
                        core.cancelOnDisconnect(settings.graceMs);
                    }
                    thread.add(new ClientThread.Client(core, client.home(), false));
                    thread.setDuty(sender);
                });
            }
        }
        if (record != null) {
            SUBSCRIBER_SITES.stream()
                    .filter(settings.part::subscribesIn)
                    .forEach(site -> subscribe(site, samples.length == 1 ? threads.get(0) : newFeedThread(site)));
        }
    }

    /** The loops' clock. */
    long nanoTime() {
        return threads.get(0).loop().nanoTime();
    }

    void startSending(long startNs) {
        for (int i = 0; i < senders.size(); i++) {
            Sender sender = senders.get(i);
            threads.get(i).run(() -> sender.start(startNs));
        }
    }

    void stopSending() {
        for (int i = 0; i < senders.size(); i++) {
            threads.get(i).run(senders.get(i)::stop);
        }
    }

    boolean all(Predicate<ClientThread.Client> condition) {
        return threads.stream().allMatch(thread -> thread.all(condition));
    }

    /** Whether every stream has come as far as these positions, one for each shard. */
    boolean hasReached(long[] positions) {
        boolean reportsTell = settings.dialect == null || settings.dialect.hasStreams();
        return all(client -> (!client.subscriber() && !reportsTell)
                || IntStream.range(0, positions.length).allMatch(shard -> client.position(shard) >= positions[shard]));
    }

    String lastProblem() {
        return threads.get(0).ask(clients -> clients.get(0).core().lastProblem());
    }

    @Override
    public void close() {
        threads.forEach(ClientThread::close);
        if (record != null) {
            record.close();
        }
    }

    private void openRecord() {
        try {
            record = settings.record == null ? null : RecordWriter.toFile(settings.record);
        } catch (IOException e) {
            throw new LoadException("can't write the record", e);
        }
    }

    private ClientThread newThread(String name) {
        var thread = new ClientThread(name, settings, troubles, record);
        threads.add(thread);
        return thread;
    }

    private ClientThread newFeedThread(Site site) {
        ClientThread thread = newThread("feed-" + site);
        thread.post(Cores::stepAside);
        return thread;
    }

    private void subscribe(Site site, ClientThread thread) {
        Set<Integer> recorded = settings.recordedInstruments;
        if (recorded == null || settings.wholeFeeds) {
            subscribe(site, thread, Subscription.WHOLE_VENUE, recorded == null);
        }
        if (recorded != null && !recorded.isEmpty()) {
            subscribe(site, thread, new Subscription(List.copyOf(recorded), true, Cursors.NONE), true);
        }
    }

    /** The record takes the feed from the link, so the subscriber has nothing to do with it. */
    private void subscribe(Site site, ClientThread thread, Subscription subscription, boolean recorded) {
        thread.subscribe(
                settings.clientOf(settings.venue.firms().get(0), site, 0), subscription, recorded, update -> {});
    }

    /** Even with every window full, half of the heap stays free. */
    private static int window(int seats) {
        long affordable = Runtime.getRuntime().maxMemory() / 2 / BYTES_PER_OUTSTANDING_ROW / seats;
        return (int) Math.max(1, Math.min(ClientSettings.DEFAULT_WINDOW, affordable));
    }
}
