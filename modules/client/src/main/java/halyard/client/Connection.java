package halyard.client;

import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.GenerationOfferDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.orders.Action;
import halyard.orders.Generation;
import halyard.orders.MalformedDataException;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.LangUtil;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** One connection to one gateway: the logon, pings, and the watch for silence. */
final class Connection implements LinkHandler {
    /** Hears a connection. Nothing follows {@link #onEnded}. */
    interface Owner {
        /** What an earlier logon was told. The gateway leaves it out if it still holds. */
        default ListedInstruments knownInstruments() {
            return ListedInstruments.NONE;
        }

        /** See {@link Pings}. With 0 it never polls. */
        default long longestPingIntervalNs() {
            return 0;
        }

        /** Unless it is 0, as a probe's is, the gateway marks the reports of earlier actions. */
        default long startedMicros() {
            return 0;
        }

        default long lastGeneration() {
            return Generation.NONE;
        }

        default long programName() {
            return 0;
        }

        default boolean sharesSession() {
            return false;
        }

        default boolean startsLate() {
            return false;
        }

        default boolean wantsGeneration() {
            return false;
        }

        /** Whether the shards without a cursor are to wait for {@link Connection#startFrom}. */
        default boolean defersStart() {
            return false;
        }

        /** A silence that is sat out even if the settings allow less. */
        default long leastSilenceNs(long nowNs) {
            return 0;
        }

        /** Something has come that {@link Connection#work}, or the owner's own, should see in this turn. */
        default void onNews() {}

        /** One of the other calls threw this while the loop was handing over a frame or a close. */
        default void onThrown(Throwable cause) {
            LangUtil.rethrowUnchecked(cause);
        }

        default void onOpen(Connection connection) {}

        default void onAccepted(Connection connection) {}

        /** Any later frame but a close. Throwing {@link MalformedDataException} ends the connection. */
        default void onMessage(Connection connection, int templateId, DirectBuffer frame) {}

        void onEnded(Connection connection, Disconnect disconnect);

        /** The gateway has sent a close. Returns whether that stops the client. */
        default boolean isFinal(Connection connection, int closeCode) {
            return false;
        }
    }

    private static final int MAX_FRAME_LENGTH = 1 << 20;
    /** Enough for any request's fixed fields and two IDs. */
    private static final int FIXED_ROOM = 192;

    private static final long LOGON_TIMEOUT_NS = 2_000_000_000L;
    /** The protocol promises each attempt an answer within this. */
    static final long ANSWER_LIMIT_NS = 2_000_000_000L;
    /** A gateway counts from when it reads an attempt, so after a stall only leaving it keeps that promise. */
    static final long LIMIT_AFTER_STALL_NS = 1_900_000_000;
    /** Frames or pings that come this much later than they are due show a stall. */
    private static final long STALL_NS = 50_000_000;

    /** A silence is believed only after one more look, in case it was this process that stood still. */
    private static final long SECOND_LOOK_NS = 5_000_000;

    /** A ping that is this late doesn't wait for the turn's end. */
    private static final long LATE_PING_NS = 10_000_000;

    final GatewayAddress gateway;
    final long dialledNs;
    final MessageHeaderEncoder header = new MessageHeaderEncoder();

    private final Loop loop;
    private final ClientSettings logon;
    private final Owner owner;
    private final Link link;
    private final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();
    private final HeartbeatDecoder heartbeat = new HeartbeatDecoder();
    private final RequestFrames frames = new RequestFrames();
    private final GatewayClock clock;
    private final Pings pings;
    private final List<byte[]> listingParts = new ArrayList<>();
    private final BitSet reached = new BitSet();
    private final BitSet guarded = new BitSet();
    private ListedInstruments instruments;
    private @Nullable Listing listing;
    private @Nullable QuoteBatch quotes;
    private String firstLogon = "";
    private long offer = Generation.NONE;
    private boolean hasGeneration;
    private int reach = -1;
    private boolean cutOff;
    private long heartbeatNs;
    private boolean ended;
    private boolean isTurnedAway;
    private boolean heard;
    private boolean suspected;
    private long deadlineNs;
    /** Since when every ping has been on time. A silence from before that may be this process's own. */
    private long punctualSinceNs;

    private long unheardNs;
    private long heardAtNs;
    private long stalledAtNs = Long.MIN_VALUE;

    /** Starts to connect, and will log on with the key, session and cursors of {@code logon}. */
    Connection(Loop loop, GatewayAddress gateway, ClientSettings logon, Owner owner) {
        this.loop = loop;
        this.gateway = gateway;
        this.logon = logon;
        this.owner = owner;
        clock = new GatewayClock(loop);
        dialledNs = loop.nanoTime();
        deadlineNs = loop.nanoTime() + Math.max(LOGON_TIMEOUT_NS, logon.silenceNs());
        pings = new Pings(loop.nanoTime());
        instruments = owner.knownInstruments();
        punctualSinceNs = loop.nanoTime();
        link = loop.connect(gateway.address(), MAX_FRAME_LENGTH, this);
    }

    Listing listing() {
        return Objects.requireNonNull(listing);
    }

    /** As of the logon. */
    ListedInstruments instruments() {
        return instruments;
    }

    /** How many shards the gateway can send to, as of its last heartbeat, or -1 before the first. */
    int reach() {
        return reach;
    }

    /** Which those are. */
    BitSet reached() {
        return reached;
    }

    /** Whether the last heartbeat called a shard unreachable, rather than leaving it out. */
    boolean isCutOff() {
        return cutOff;
    }

    /** Whether the last heartbeat said that the shard has this connection's cancel-on-disconnect. */
    boolean isGuarded(int shard) {
        return guarded.get(shard);
    }

    /** Starts the deferred shards where an earlier logon did. */
    void startFrom(String earlierLogon) {
        commit(frames.startFrom(claim(3 * earlierLogon.length()), earlierLogon));
    }

    /** A new program's first generation, or {@link Generation#NONE} until shard 0 has ranked it. */
    long offer() {
        return offer;
    }

    boolean hasGeneration() {
        return hasGeneration;
    }

    void sendGeneration(long generation) {
        commit(frames.generation(claim(0), generation));
        hasGeneration = true;
    }

    void sendBarrier(long request, int shard) {
        commit(frames.barrier(claim(0), request, shard));
    }

    /** When the last heartbeat came. */
    long heartbeatNs() {
        return heartbeatNs;
    }

    /** When the last frame came, or a poll was sent. */
    long heardNs() {
        return heardAtNs;
    }

    long allowedSilenceNs() {
        return pings.isPolling() ? ClientSettings.FOREVER : deadlineNs - heardAtNs;
    }

    /** Where the shards that had no cursor start, if any start from now. */
    String firstLogon() {
        return firstLogon;
    }

    /** Whether the gateway answered the logon with a close, whose reason says why. */
    boolean isTurnedAway() {
        return isTurnedAway;
    }

    MutableDirectBuffer claim(int variableLength) {
        onRequest();
        sendQuotes();
        return link.claim(FIXED_ROOM + variableLength);
    }

    void commit(int length) {
        link.commit(length);
    }

    void flush() {
        sendQuotes();
        link.flush();
    }

    boolean keepsDeadlines() {
        return clock.isTold();
    }

    /** The deadline is in the loop's time, or {@link Long#MAX_VALUE} for none. */
    void submit(long request, Action action, boolean resubmission, long actionDeadlineNs) {
        long expiryNs = actionDeadlineNs == Long.MAX_VALUE ? 0 : clock.at(actionDeadlineNs);
        if (action.isQuote()) {
            onRequest();
            quotes = quotes == null ? new QuoteBatch() : quotes;
            quotes.add(request, action, resubmission, expiryNs, link);
            owner.onNews();
            loop.wake();
            return;
        }
        commit(frames.submit(claim(0), request, action, resubmission, expiryNs));
    }

    /**
     * Ends the connection once an attempt's answer is late, which tells its sender that it is in doubt. After a pause
     * of this process, what has piled up is read first.
     */
    void requireAnswer(long sentNs, long nowNs) {
        boolean isStalled = !heard && nowNs - heardAtNs > ClientSettings.HEARTBEAT_NS + STALL_NS;
        long waitNs = isStalled || stalledAtNs > sentNs ? LIMIT_AFTER_STALL_NS : ANSWER_LIMIT_NS;
        long limitNs = Math.max(sentNs + waitNs, Math.max(sentNs, punctualSinceNs) + logon.silenceNs());
        if (nowNs >= limitNs) {
            end(Disconnect.Cause.SILENT, "the gateway left an attempt unanswered for 2 seconds");
        }
    }

    long work(long nowNs) {
        sendQuotes();
        if (heard && listing != null) {
            if (unheardNs > Pings.INTERVAL_NS + STALL_NS) {
                stalledAtNs = nowNs;
            }
            heard = false;
            suspected = false;
            deadlineNs = pings.isPolling()
                    ? Long.MAX_VALUE
                    : heardAtNs + Math.max(logon.silenceNs(), owner.leastSilenceNs(nowNs));
        } else if (nowNs >= deadlineNs) {
            if (suspected) {
                end(Disconnect.Cause.SILENT, listing == null ? "no answer to the logon" : "the gateway went silent");
                return nowNs;
            }
            suspected = true;
            deadlineNs = nowNs + SECOND_LOOK_NS;
        }
        if (nowNs >= pings.nextNs()) {
            ping(nowNs);
        }
        if (Math.min(unheardNs, nowNs - punctualSinceNs) > Pings.INTERVAL_NS + logon.silenceNs()) {
            end(Disconnect.Cause.SILENT, "the gateway no longer hears this client");
            return nowNs;
        }
        unheardNs = 0;
        return Math.min(deadlineNs, pings.nextNs());
    }

    /** Closes without telling the owner. */
    void abandon() {
        ended = true;
        link.close();
    }

    void end(Disconnect.Cause cause, String reason) {
        if (!ended) {
            abandon();
            owner.onNews();
            owner.onEnded(this, new Disconnect(cause, reason));
        }
    }

    @Override
    public void onOpen(Link opened) {
        if (ended) {
            return;
        }
        commit(frames.logon(claim(RequestFrames.variableLengthOf(logon)), logon, instruments.digest, owner));
        owner.onOpen(this);
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        if (ended) {
            return;
        }
        long nowNs = loop.recentNanoTime();
        if (nowNs - heardAtNs > ClientSettings.HEARTBEAT_NS + STALL_NS) {
            stalledAtNs = nowNs;
        }
        heardAtNs = nowNs;
        heard = true;
        try {
            read(frame, length);
        } catch (MalformedDataException e) {
            endFromLoop(Disconnect.Cause.FAULTY, String.valueOf(e.getMessage()));
        } catch (Throwable thrown) {
            owner.onThrown(thrown);
        }
        pingIfLate();
    }

    @Override
    public void onOversizedFrame(Link from, long length) {
        endFromLoop(Disconnect.Cause.FAULTY, "a frame of " + length + " bytes; is this a Halyard gateway?");
    }

    @Override
    public void onClosed(Link closed) {
        endFromLoop(Disconnect.Cause.CLOSED, listing == null ? "could not connect" : "the connection broke");
    }

    private void endFromLoop(Disconnect.Cause cause, String reason) {
        try {
            end(cause, reason);
        } catch (Throwable thrown) {
            owner.onThrown(thrown);
        }
    }

    private void onRequest() {
        if (pings.isPolling()) {
            expectFrame(loop.nanoTime());
        }
        pings.onRequest(loop.recentNanoTime());
    }

    private void sendQuotes() {
        if (quotes != null) {
            quotes.send(link);
        }
    }

    private void read(DirectBuffer frame, int length) {
        GatewayFrames.requireWellFormed(frame, length, headerIn);
        int templateId = headerIn.templateId();
        if (!GatewayFrames.isRoutine(templateId)) {
            owner.onNews();
        }
        if (templateId == GenerationOfferDecoder.TEMPLATE_ID) {
            offer = new GenerationOfferDecoder()
                    .wrapAndApplyHeader(frame, 0, headerIn)
                    .generation();
        }
        if (templateId == CloseDecoder.TEMPLATE_ID) {
            onClose(new CloseDecoder().wrapAndApplyHeader(frame, 0, headerIn));
        } else if (listing != null) {
            if (templateId == HeartbeatDecoder.TEMPLATE_ID) {
                readHeartbeat(frame);
            } else if (templateId == ListingDecoder.TEMPLATE_ID) {
                listing = ListedInstruments.add(listing, List.of(copyOf(frame, length)));
            }
            owner.onMessage(this, templateId, frame);
        } else if (templateId == ListingDecoder.TEMPLATE_ID) {
            listingParts.add(copyOf(frame, length));
        } else if (templateId == LogonAcceptedDecoder.TEMPLATE_ID) {
            onAccepted(new LogonAcceptedDecoder().wrapAndApplyHeader(frame, 0, headerIn));
        }
    }

    private static byte[] copyOf(DirectBuffer frame, int length) {
        var copy = new byte[length];
        frame.getBytes(0, copy);
        return copy;
    }

    /** One turn may bring a thousand reports, and listeners that store each would leave the session silent for seconds. */
    void pingIfLate() {
        long nowNs = loop.nanoTime();
        if (!ended && listing != null && nowNs - pings.nextNs() > LATE_PING_NS) {
            ping(nowNs);
            flush();
        }
    }

    private void ping(long nowNs) {
        punctualSinceNs = nowNs - pings.nextNs() > logon.silenceNs() / 2 ? nowNs : punctualSinceNs;
        if (pings.yieldsToARequest(nowNs)) {
            return;
        }
        if (pings.isPolling()) {
            expectFrame(nowNs);
        }
        pings.onDue(nowNs, clock.isTold() && reachesAll() ? owner.longestPingIntervalNs() : 0, clock.offsetNs());
        if (listing != null && link.backlog() == 0) {
            MutableDirectBuffer frame = link.claim(FIXED_ROOM);
            commit(pings.isPolling() ? frames.poll(frame) : frames.ping(frame));
        }
    }

    private void expectFrame(long nowNs) {
        heardAtNs = nowNs;
        deadlineNs = Math.min(deadlineNs, nowNs + logon.silenceNs());
    }

    private boolean reachesAll() {
        return listing != null && reach >= listing.shardCount();
    }

    private void readHeartbeat(DirectBuffer frame) {
        reached.clear();
        guarded.clear();
        cutOff = false;
        heartbeatNs = loop.nanoTime();
        unheardNs = heartbeat.wrapAndApplyHeader(frame, 0, headerIn).silenceMs() * 1_000_000L;
        clock.read(heartbeat.clockNs());
        for (var shard : heartbeat.shards()) {
            reached.set(shard.shard(), shard.reachableRaw() != 0);
            guarded.set(shard.shard(), shard.guardedRaw() != 0);
            cutOff |= shard.reachableRaw() == 0;
        }
        reach = reached.cardinality();
        if (!reachesAll()) {
            pings.onTrouble(heartbeatNs);
        }
    }

    private void onAccepted(LogonAcceptedDecoder in) {
        clock.read(in.clockNs());
        firstLogon = in.firstLogon();
        if (in.shardCount() < 1) {
            throw new MalformedDataException("a venue without shards");
        }
        instruments = listingParts.isEmpty() ? instruments : ListedInstruments.ofLogon(listingParts);
        listingParts.clear();
        listing = instruments.at(in);
        owner.onAccepted(this);
    }

    private void onClose(CloseDecoder in) {
        boolean refused = owner.isFinal(this, in.causeRaw());
        isTurnedAway = listing == null;
        end(refused ? Disconnect.Cause.REFUSED : Disconnect.Cause.CLOSED, in.reason());
    }
}
