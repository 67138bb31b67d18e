package halyard.gateway.uplink;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Context;
import halyard.orders.ByteReader;
import halyard.orders.Era;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.AmbiguousDecoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.FilteredDecoder;
import halyard.shardprotocol.sbe.GuardedDecoder;
import halyard.shardprotocol.sbe.LaterGenerationDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.RejectDecoder;
import halyard.shardprotocol.sbe.RepeatDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import halyard.shardprotocol.sbe.UndecidedDecoder;
import halyard.shardprotocol.sbe.UnguardedDecoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps a worker's channel to one replica, remembers its last status, and decodes what it sends. */
public final class ReplicaLink {
    /** Two clocks drift apart by less than one part in this many. */
    static final long DRIFT_PARTS = 1000;

    private static final RejectCause[] CAUSES = RejectCause.values();

    final Site site;
    public final ReplicaRequests requests;
    /** Drawn at random, so that the replica can tell this worker's channels from others'. */
    private final long dialer;

    Phase phase = Phase.RECOVERING;
    public int epoch;
    public long position;
    public long historyOffset;
    public long booksMicros;

    public long trailsWholeFrom;

    long statusNs;
    public int directoryVersion;
    /** Of the {@link EventFilter} that its events now obey. */
    public long filterVersion;
    /** It has turned an attempt away since it last said that it leads. */
    public boolean refusing;
    /** Its lookups may wait. */
    boolean lacksIndex;
    /** It led its epoch, and has named a successor. */
    public boolean hasHandedOver;
    /** Counts the channels that have ended. What was asked on one is never answered on the next. */
    public int generation;

    private final Context context;
    private final AwakeClock clock;
    private final int shard;
    private final KnownDefinitions knownDefinitions;
    private final ReplicaListener listener;
    private final RepeatedGroup repeated = new RepeatedGroup();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReplicaStatusDecoder status = new ReplicaStatusDecoder();
    private final EventsDecoder events = new EventsDecoder();
    private final RejectDecoder reject = new RejectDecoder();
    private final UndecidedDecoder undecided = new UndecidedDecoder();
    private final RepeatDecoder repeat = new RepeatDecoder();
    private @Nullable WorkerChannel channel;
    private long reopenNs;
    private long heardNs;
    /** When the replica last said that it hears this gateway. */
    private long answeredNs;
    /** Its last status said that this gateway's pings are overdue. */
    private boolean isUnheard;

    private long toldFingerprint;
    // Its time of day in its last status, or 0, and when that was read.
    private long timeMicros;
    private long timeReadNs;

    private long repeatedAttempt = -1;
    private String lastTrouble = "";

    ReplicaLink(
            Context context,
            int shard,
            Site site,
            EventFilter eventFilter,
            KnownDefinitions knownDefinitions,
            ReplicaListener listener) {
        this.context = context;
        this.clock = context.clock();
        this.shard = shard;
        this.knownDefinitions = knownDefinitions;
        this.listener = listener;
        this.site = site;
        dialer = context.loop().random().nextLong();
        requests = new ReplicaRequests(context.loop(), eventFilter);
    }

    /** Whether each end hears the other. A status comes every third of a timeout, so this leaves room for a pause of a whole one. */
    public boolean isHeard() {
        return requests.isOpen() && clock.since(isUnheard ? answeredNs : heardNs) <= clock.timeoutNs() * 3 / 2;
    }

    public boolean isServing() {
        return isHeard() && answersClients();
    }

    /** A replica that is still in an earlier era may hold what the shard has since lost. */
    boolean answersClients() {
        return isInServingPhase() && Era.of(epoch) == listener.era();
    }

    /** Its time of day, at the least, at a time on the loop's clock, or {@link Long#MAX_VALUE} if it has never been heard. */
    long timeMicrosAt(long loopNs) {
        long sinceNs = loopNs - timeReadNs;
        return timeMicros == 0
                ? Long.MAX_VALUE
                : timeMicros + Math.floorDiv(sinceNs - Math.abs(sinceNs) / DRIFT_PARTS, 1000);
    }

    private boolean isInServingPhase() {
        return phase == Phase.PRIMARY || phase == Phase.BACKUP || phase == Phase.SEEKING;
    }

    void work() {
        if (channel == null && clock.nowNs() >= reopenNs) {
            channel = context.uplink().open(shard, site, this);
        }
    }

    void tellVenueFile(long fingerprint) {
        if (requests.isOpen() && fingerprint != toldFingerprint) {
            toldFingerprint = fingerprint;
            requests.tellVenueFile(fingerprint);
        }
    }

    /** Gives the channel up. Another is tried soon. */
    public void drop(String trouble) {
        if (!trouble.equals(lastTrouble)) {
            lastTrouble = trouble;
            listener.log("dropped a channel to the replica in " + site + ": " + trouble);
        }
        reopenNs = clock.nowNs() + clock.timeoutNs() / 2;
        onEnded();
    }

    void onEnded() {
        close();
        generation++;
        filterVersion = 0;
        phase = Phase.RECOVERING;
        toldFingerprint = 0;
        repeatedAttempt = -1;
        listener.onReplicaChanged(this);
    }

    void close() {
        requests.close();
        if (channel != null) {
            channel.close();
        }
        channel = null;
    }

    void onOpen(WorkerChannel opened, CreditPool orders, CreditPool urgent) {
        heardNs = clock.nowNs();
        requests.open(opened, orders, urgent);
        requests.identify(dialer, generation);
    }

    /** The uplink has checked that it is well formed. */
    void onFrame(DirectBuffer frame) {
        heardNs = clock.nowNs();
        if (header.wrap(frame, 0).templateId() == EventsDecoder.TEMPLATE_ID) {
            onEvents(frame); // Outside the try: the live stream can't go on from half a block.
        } else {
            try {
                onAnswer(frame);
            } catch (MalformedDataException e) {
                drop("it sent a malformed frame: " + e.getMessage());
            }
        }
    }

    /** Whatever throws {@link MalformedDataException} does so before it acts. */
    private void onAnswer(DirectBuffer frame) {
        switch (header.templateId()) {
            case ReplicaStatusDecoder.TEMPLATE_ID -> onStatus(frame);
            case RejectDecoder.TEMPLATE_ID -> {
                reject.wrapAndApplyHeader(frame, 0, header);
                listener.onReject(this, reject.attempt(), ByteReader.constant(CAUSES, reject.cause()));
            }
            case GuardedDecoder.TEMPLATE_ID -> {
                var guarded = new GuardedDecoder().wrapAndApplyHeader(frame, 0, header);
                listener.onGuarded(guarded.connection(), guarded.graceMs());
            }
            case UnguardedDecoder.TEMPLATE_ID -> {
                var unguarded = new UnguardedDecoder().wrapAndApplyHeader(frame, 0, header);
                listener.onUnguarded(unguarded.connection(), unguarded.disconnect());
            }
            case LaterGenerationDecoder.TEMPLATE_ID -> {
                var later = new LaterGenerationDecoder().wrapAndApplyHeader(frame, 0, header);
                listener.onHolder(later.session(), later.generation());
            }
            case AmbiguousDecoder.TEMPLATE_ID ->
                listener.onAmbiguous(new AmbiguousDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .attempt());
            case UndecidedDecoder.TEMPLATE_ID ->
                listener.onUndecided(
                        undecided.wrapAndApplyHeader(frame, 0, header).attempt());
            case FilteredDecoder.TEMPLATE_ID -> {
                filterVersion = Math.max(filterVersion, EventFilter.versionEchoedBy(header, frame));
                listener.onFiltered(filterVersion);
            }
            case RepeatDecoder.TEMPLATE_ID -> onRepeat(frame);
            case ShardRulesDecoder.TEMPLATE_ID -> onRules(new ShardRulesDecoder().wrapAndApplyHeader(frame, 0, header));
            default -> listener.onQueryAnswer(header, frame);
        }
    }

    private void onStatus(DirectBuffer frame) {
        status.wrapAndApplyHeader(frame, 0, header);
        if (status.epoch() < 0 || status.position() < 0 || status.historyOffset() < 0) {
            throw new MalformedDataException("a status has a negative number");
        }
        phase = status.phase();
        epoch = status.epoch();
        position = status.position();
        historyOffset = status.historyOffset();
        booksMicros = status.booksMicros();
        trailsWholeFrom = status.trailsWholeFrom();
        statusNs = clock.nowNs();
        isUnheard = status.silenceNs() > 2 * SharedLink.pingIntervalNs(clock);
        answeredNs = isUnheard ? answeredNs : statusNs;
        timeMicros = status.timeMicros();
        timeReadNs = CarriedChannel.readNsOf(frame);
        directoryVersion = status.directoryVersion();
        lacksIndex = status.lacksIndex() == Bool.YES;
        refusing = false;
        hasHandedOver = status.handedOver() == Bool.YES && site == Site.owning(epoch);
        if (isInServingPhase()) {
            listener.onEpoch(epoch);
        }
        listener.onReplicaChanged(this);
    }

    private void onEvents(DirectBuffer frame) {
        events.wrapAndApplyHeader(frame, 0, header);
        int start = events.limit() + EventsDecoder.blocksHeaderLength();
        if (answersClients()) {
            listener.onEvents(this, events.historyOffset(), frame, start, start + events.blocksLength());
        }
    }

    private void onRules(ShardRulesDecoder rules) {
        int start = rules.limit() + ShardRulesDecoder.settingsHeaderLength();
        List<Setting> settings = context.uplink().definitions.decode(rules.buffer(), start, rules.settingsLength());
        if (answersClients()) {
            listener.onRules(rules.position(), rules.lastRetiredInstrument(), settings);
            knownDefinitions.onRules(rules.omittedHash(), rules.definitionsHash());
        }
    }

    private void onRepeat(DirectBuffer frame) {
        repeat.wrapAndApplyHeader(frame, 0, header);
        if (repeat.attempt() != repeatedAttempt) {
            repeatedAttempt = repeat.attempt();
            repeated.begin(repeat.position(), repeat.epoch(), repeat.timeMicros());
        }
        if (repeated.append(frame, repeat.limit() + RepeatDecoder.eventsHeaderLength(), repeat.eventsLength())) {
            repeated.holder = repeat.holder();
            listener.onRepeat(repeatedAttempt, repeated);
            repeatedAttempt = -1;
        }
    }
}
