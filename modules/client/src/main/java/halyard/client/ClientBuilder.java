package halyard.client;

import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sets up a {@link HalyardClient}. It needs at least one gateway and a key, and a session in order to trade. */
public final class ClientBuilder {
    @Nullable
    Consumer<Execution> onFill;

    @Nullable
    Consumer<Cancellation> onCancel;

    @Nullable
    Consumer<Restatement> onRestated;

    @Nullable
    Consumer<Bust> onBust;

    Consumer<String> onNotice = line -> {};

    @Nullable
    Consumer<HistoryChange> onHistoryChanged;

    @Nullable
    Consumer<Receipt> onKept;

    @Nullable
    Consumer<Cursors> onSave;

    Duration connectTimeout = Duration.ofSeconds(10);
    Security security = Security.NONE;
    long graceMs;
    boolean sharesSession;
    boolean startsLate;

    private final List<GatewayAddress> gateways = new ArrayList<>();
    private @Nullable Site home;
    private Site farSite = Site.WEST;
    private String key = "";
    private int session;
    private int window = ClientSettings.DEFAULT_WINDOW;
    private Retries retries = Retries.IN_DOUBT;
    private long patienceNs = ClientSettings.DEFAULT_PATIENCE_NS;
    private long silenceNs = ClientSettings.DEFAULT_SILENCE_NS;
    private Cursors cursors = Cursors.NONE;
    private volatile @Nullable String failedHandshake;

    ClientBuilder() {}

    /** Adds a gateway at {@code host:port}. Add them all, in every site. */
    public ClientBuilder gateway(Site site, String address) {
        gateways.add(new GatewayAddress(site, Address.parse(address)));
        return this;
    }

    /** The site to use whenever it works. The default is the first gateway's. */
    public ClientBuilder home(Site home) {
        this.home = home;
        return this;
    }

    /** The venue's {@code far_site}, which is tried last unless it is home. The default is West. */
    public ClientBuilder farSite(Site farSite) {
        this.farSite = farSite;
        return this;
    }

    /**
     * The venue's {@code ca.pem}. A gateway that is not on loopback is reached over TLS, and gets the key only if that
     * authority has certified its host. Without this, only the JDK's own authorities are trusted.
     */
    public ClientBuilder trust(Path authorityFile) {
        security = Security.ofClient(authorityFile);
        return this;
    }

    public ClientBuilder key(String key) {
        this.key = key;
        return this;
    }

    /** The session's durable name within the firm, 1 to 65535. An order's fills go to the session that sent it. */
    public ClientBuilder session(int session) {
        this.session = session;
        return this;
    }

    /**
     * Lets other clients trade on the session at the same time. This one's actions then have no order with theirs, nor
     * with those that it left in doubt at a move.
     */
    public ClientBuilder shareSession() {
        sharesSession = true;
        return this;
    }

    /**
     * Connects even while a shard that has no cursor is away. The session's reports there, and a feed with no snapshot,
     * then start at the shard's return, and skip any from before that. Without this, the client waits for the shard.
     */
    public ClientBuilder startsLate() {
        startsLate = true;
        return this;
    }

    /** The most requests without a final answer. Past it, a request fails at once. */
    public ClientBuilder window(int window) {
        this.window = window;
        return this;
    }

    public ClientBuilder retries(Retries retries) {
        this.retries = retries;
        return this;
    }

    /** How soon an action ends, as unknown if need be. No order enters the market later. The default is 1.9 seconds. */
    public ClientBuilder patience(Duration patience) {
        patienceNs = TimeUnit.NANOSECONDS.convert(patience);
        return this;
    }

    /** The silence after which a gateway counts as lost. The default is 300 ms. */
    public ClientBuilder silence(Duration silence) {
        silenceNs = TimeUnit.NANOSECONDS.convert(silence);
        return this;
    }

    public ClientBuilder connectTimeout(Duration timeout) {
        connectTimeout = timeout;
        return this;
    }

    /** Resumes the session's reports from what an earlier client gave to {@link #onSave}. */
    public ClientBuilder resumeFrom(Cursors cursors) {
        this.cursors = cursors;
        return this;
    }

    /**
     * Hears when to store the cursors, in one transaction with all that the other listeners have heard since the last time. That is before
     * a shard's first order can leave, and after each run of reports, before its receipts.
     */
    public ClientBuilder onSave(Consumer<Cursors> listener) {
        onSave = Objects.requireNonNull(listener);
        return this;
    }

    /** Hears every fill of the session's orders, as maker or taker, once and in order. */
    public ClientBuilder onFill(Consumer<Execution> listener) {
        onFill = Objects.requireNonNull(listener);
        return this;
    }

    /** Hears each of the session's orders that the venue cancels, for any cause, once and in order. */
    public ClientBuilder onCancel(Consumer<Cancellation> listener) {
        onCancel = Objects.requireNonNull(listener);
        return this;
    }

    /** Hears each trigger of the session's stops, and each decrement of its resting orders, once and in order. */
    public ClientBuilder onRestated(Consumer<Restatement> listener) {
        onRestated = Objects.requireNonNull(listener);
        return this;
    }

    /** Hears each of the session's fills that an operator undoes, once and in order. */
    public ClientBuilder onBust(Consumer<Bust> listener) {
        onBust = Objects.requireNonNull(listener);
        return this;
    }

    /** Has the venue cancel the session's orders once it has been connected nowhere for this long: 500 ms to an hour. */
    public ClientBuilder cancelOnDisconnect(Duration grace) {
        long asked = TimeUnit.MILLISECONDS.convert(grace);
        String problem = Setting.Guard.problem(asked);
        if (problem != null) {
            throw new IllegalArgumentException(problem);
        }
        graceMs = asked;
        return this;
    }

    /** Hears which reports are void, and where to go on from, just before the client stops because an operator has lost them. It needs {@link #onKept}. */
    public ClientBuilder onHistoryChanged(Consumer<HistoryChange> listener) {
        onHistoryChanged = Objects.requireNonNull(listener);
        return this;
    }

    /** After a {@link HistoryChange#resumeFrom}, hears again each voided receipt that the venue has kept, once and in order. */
    public ClientBuilder onKept(Consumer<Receipt> listener) {
        onKept = Objects.requireNonNull(listener);
        return this;
    }

    /** Hears a line for the log whenever the client connects, loses its gateway or stops by itself. */
    public ClientBuilder onNotice(Consumer<String> listener) {
        onNotice = Objects.requireNonNull(listener);
        return this;
    }

    /**
     * Logs on, and waits until some gateway has accepted. {@link #onFill} and {@link #onCancel} hear nothing until this
     * has returned, and the program has used the client or had half a second to store it.
     *
     * @throws HalyardException if none does in time, or the key or the cursors are refused
     */
    public HalyardClient connect() {
        return start(create(), false);
    }

    /** Like {@link #connect()}, but first gives the client to {@code keep}, which stores it for the listeners. */
    public HalyardClient connect(Consumer<HalyardClient> keep) {
        HalyardClient client = create();
        keep.accept(client);
        return start(client, true);
    }

    private HalyardClient create() {
        if (graceMs != 0 && session == 0) {
            throw new IllegalArgumentException("cancel-on-disconnect needs a session");
        }
        if (session == 0
                && Stream.of(onFill, onCancel, onRestated, onBust, onKept, onHistoryChanged)
                        .anyMatch(Objects::nonNull)) {
            throw new IllegalArgumentException(
                    "only a session has reports, so its listeners would hear nothing; set one");
        }
        if (onKept == null && (onHistoryChanged != null || !cursors.undone().isEmpty())) {
            throw new IllegalArgumentException(
                    "a program that goes on after a history change needs onKept, or orders that it has undone may still rest");
        }
        Site site = home != null
                ? home
                : gateways.isEmpty() ? Site.NORTH : gateways.get(0).site();
        return new HalyardClient(
                new ClientSettings(
                        gateways, site, key, session, window, retries, patienceNs, silenceNs, cursors, farSite),
                this);
    }

    private HalyardClient start(HalyardClient client, boolean known) {
        failedHandshake = null;
        try {
            client.start(connectTimeout, known);
        } catch (HalyardException e) {
            Failure failure = e.failure();
            throw failedHandshake == null
                    ? e
                    : new HalyardException(
                            new Failure(failure.kind(), failure.cause(), failure.reason() + "; " + failedHandshake));
        }
        return client;
    }

    void onFailedHandshake(String line) {
        failedHandshake = line + " (does trust() name the venue's ca.pem?)";
        onNotice.accept(line);
    }
}
