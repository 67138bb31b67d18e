package halyard.load;

import halyard.client.ClientSettings;
import halyard.client.GatewayAddress;
import halyard.client.Retries;
import halyard.load.dialect.Dialect;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a {@link LoadRun} sends its flow. Every setter returns this object. */
public final class LoadSettings {
    /** A write costs as much as ten rows. See journal/load-generator.md. */
    private static final long USUAL_BEAT_NS = 100_000;

    private static final long USUAL_PEAK = 400_000;
    private static final long FASTEST_FLOWS_BEAT_NS = 1_000_000;
    private static final long FASTEST_PEAK = 2_000_000;

    private static final int MOST_READ_AHEAD_BYTES = 512 << 20;
    private static final int READ_AHEAD_PARTS_OF_MEMORY = 8;
    /** A gzipped row is smaller than a queued one. */
    private static final int QUEUED_BYTES_FOR_A_FILES = 4;

    private static final int MAX_THREADS = 64;
    private static final int MAX_SESSIONS_PER_SITE = 5000;
    private static final Duration MAX_BEAT = Duration.ofMillis(10);

    final Venue venue;
    final Function<Firm, String> keys;
    double speed = 1;
    boolean retry = true;
    boolean followUp;
    boolean forgetRejected;
    boolean oneAtATime;
    boolean oneSessionPerFirm;
    boolean warmUp = true;
    int threads = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 5));
    boolean wholeFeeds = true;
    Part part = Part.WHOLE;
    int sessionsPerSite;
    double skew;
    int graceMs;
    int readAheadBytes;
    private long beatNs = USUAL_BEAT_NS;
    long patienceNs = TimeUnit.SECONDS.toNanos(20);

    @Nullable
    Path record;

    @Nullable
    Set<Integer> recordedInstruments;

    @Nullable
    Path sessionFile;

    @Nullable
    Duration silence;

    @Nullable
    Supplier<Instant> startAt;

    @Nullable
    Dialect dialect;

    @Nullable
    GatewayNode through;

    Consumer<String> warnings = line -> {};

    /** Takes a venue, and the key that logs on as each of its firms. */
    public LoadSettings(Venue venue, Function<Firm, String> keys) {
        this.venue = venue;
        this.keys = keys;
        // Consecutive sessions start at different gateways.
        long mostGateways = Arrays.stream(Site.values())
                .mapToLong(site -> venue.gateways().stream()
                        .filter(node -> node.site() == site)
                        .count())
                .reduce(0, Math::max);
        sessionsPerSite = (int) Math.max(2, Math.min(MAX_SESSIONS_PER_SITE, mostGateways));
    }

    /** Scales the flow's pace: 2 is twice as fast. */
    public LoadSettings speed(double speed) {
        require(speed > 0 && Double.isFinite(speed), "the speed must be a number above zero");
        this.speed = speed;
        return this;
    }

    /** Sends the flow over another interface, or over the binary protocol if null. */
    public LoadSettings via(@Nullable Dialect dialect) {
        this.dialect = dialect;
        return this;
    }

    /** Leaves out the other gateways of this one's site. */
    public LoadSettings through(GatewayNode gateway) {
        this.through = gateway;
        return this;
    }

    /** Whether rejected and unknown actions are sent again. A new order or replace is given up 1.5 s after its time. */
    public LoadSettings retry(boolean retry) {
        this.retry = retry;
        return this;
    }

    /** With retries off, whether an action whose fate is unknown is still sent again, until that is known. */
    public LoadSettings followUp(boolean followUp) {
        this.followUp = followUp;
        return this;
    }

    /** With retries off, whether the later rows about an order are left out once that order is rejected. */
    public LoadSettings forgetRejected(boolean forgetRejected) {
        this.forgetRejected = forgetRejected;
        return this;
    }

    /** Sends each row once the last has its answer, whatever its time and site, over one session for each firm. */
    public LoadSettings oneAtATime(boolean oneAtATime) {
        this.oneAtATime = oneAtATime;
        return this;
    }

    /** Sends all of a firm's rows over one session in North, whatever their site. */
    public LoadSettings oneSessionPerFirm(boolean oneSessionPerFirm) {
        this.oneSessionPerFirm = oneSessionPerFirm;
        return this;
    }

    /** Whether the flow is preceded by a rehearsal against a stand-in, to get the generator's code compiled. */
    public LoadSettings warmUp(boolean warmUp) {
        this.warmUp = warmUp;
        return this;
    }

    long beatNs() {
        return oneAtATime ? 0 : beatNs;
    }

    /** The threads that send rows and read their answers. */
    public LoadSettings threads(int threads) {
        require(threads >= 1 && threads <= MAX_THREADS, "the threads must be 1 to " + MAX_THREADS);
        this.threads = threads;
        return this;
    }

    /** The sessions of each firm in each site. */
    public LoadSettings sessionsPerSite(int sessions) {
        require(
                sessions >= 1 && sessions <= MAX_SESSIONS_PER_SITE,
                "the sessions must be 1 to " + MAX_SESSIONS_PER_SITE);
        this.sessionsPerSite = sessions;
        return this;
    }

    /** A firm's busiest session in a site gets r ^ skew times the accounts of the one of rank r. */
    public LoadSettings skew(double skew) {
        require(skew >= 0 && skew <= 3, "the skew must be 0 to 3");
        this.skew = skew;
        return this;
    }

    /** Has every session ask for cancel-on-disconnect. */
    public LoadSettings graceMs(int graceMs) {
        String problem = Setting.Guard.problem(graceMs);
        require(problem == null, String.valueOf(problem));
        this.graceMs = graceMs;
        return this;
    }

    /**
     * Sets the beat that suits a flow's peak, in rows a second. Each beat costs every session a write and a read, and a fast
     * flow needs those cores for its rows: journal/load-generator.md.
     */
    public LoadSettings beatFor(double peak) {
        double part = Math.max(0, Math.min(1, (peak - USUAL_PEAK) / (FASTEST_PEAK - USUAL_PEAK)));
        return beat(Duration.ofNanos(USUAL_BEAT_NS + Math.round(part * (FASTEST_FLOWS_BEAT_NS - USUAL_BEAT_NS))));
    }

    /** A storm's rows come faster than they can be parsed, so seconds of a file are read ahead. */
    public LoadSettings readAheadFor(Path file) throws IOException {
        long most = Math.min(MOST_READ_AHEAD_BYTES, Runtime.getRuntime().maxMemory() / READ_AHEAD_PARTS_OF_MEMORY);
        readAheadBytes =
                (int) (Files.isRegularFile(file) ? Math.min(most, QUEUED_BYTES_FOR_A_FILES * Files.size(file)) : most);
        return this;
    }

    /** Sends a thread's due rows together this often, for a network that is short of packets. The wait counts as latency. */
    public LoadSettings beat(Duration beat) {
        require(!beat.isNegative() && beat.compareTo(MAX_BEAT) <= 0, "the beat must be 0 to 10,000 microseconds");
        this.beatNs = beat.toNanos();
        return this;
    }

    /** The run gives up when rows have waited this long and none has had its final answer. */
    public LoadSettings patience(Duration patience) {
        require(patience.toMillis() > 0 && patience.toDays() == 0, "the patience must be above zero and under a day");
        this.patienceNs = patience.toNanos();
        return this;
    }

    /** The silence after which a client leaves its gateway. The default is the client library's. */
    public LoadSettings silence(Duration silence) {
        this.silence = silence;
        return this;
    }

    /** Writes a record for the checker, and runs whole-venue feed subscribers for it. */
    public LoadSettings record(@Nullable Path record) {
        this.record = record;
        return this;
    }

    /**
     * Keeps the record to these instruments, or null for all. Their rows get sessions and feeds of their own, so that the
     * record has all there is to know of them. The whole-venue subscribers still read.
     */
    public LoadSettings recordOnly(@Nullable Set<Integer> instruments) {
        this.recordedInstruments = instruments;
        return this;
    }

    /** Whether the whole-venue subscribers read beside a record of only some instruments. */
    public LoadSettings wholeFeeds(boolean wholeFeeds) {
        this.wholeFeeds = wholeFeeds;
        return this;
    }

    /** Makes this one machine of several, with sessions that no other part has. The run must get that part's rows. */
    public LoadSettings part(Part part) {
        this.part = part;
        return this;
    }

    /** The flow's time 0, by this machine's clock. The default is as soon as the run is ready. */
    public LoadSettings startAt(@Nullable Instant startAt) {
        this.startAt = startAt == null ? null : () -> startAt;
        return this;
    }

    /** The same, for a time that is first asked for when the run is ready. */
    LoadSettings startOnceReady(Supplier<Instant> startAt) {
        this.startAt = startAt;
        return this;
    }

    /** Runs that share this folder never share a session number. Without one, the numbers are drawn at random. */
    public LoadSettings clusterFolder(Path folder) {
        this.sessionFile = folder.resolve("load-sessions");
        return this;
    }

    /** Hears, from any thread, of rows that can't be sent and of other trouble. */
    public LoadSettings warnings(Consumer<String> warnings) {
        this.warnings = warnings;
        return this;
    }

    ClientSettings clientOf(Firm firm, Site site, int session) {
        ClientSettings client = ClientSettings.of(gateways(), site, keys.apply(firm), session)
                .withRetries(retry ? Retries.IN_DOUBT : Retries.NONE);
        return silence == null ? client : client.withSilenceNs(silence.toNanos());
    }

    List<GatewayAddress> gateways() {
        return venue.gateways().stream()
                .filter(node -> dialect == null || node.services().containsKey(dialect.service()))
                .filter(node -> through == null || node.site() != through.site() || node.equals(through))
                .map(node -> new GatewayAddress(node.site(), node.address()))
                .toList();
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
