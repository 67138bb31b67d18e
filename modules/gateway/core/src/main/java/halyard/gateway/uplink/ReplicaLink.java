package halyard.gateway.uplink;

import halyard.gateway.base.AwakeClock;
import halyard.orders.Era;
import halyard.orders.FeatureLevel;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import java.util.function.IntSupplier;

/** One replica as a core sees it: its last status, and the way to send to it. */
public final class ReplicaLink {
    /** Two clocks drift apart by less than one part in this many. */
    private static final long DRIFT_PARTS = 1000;

    final Site site;
    final ReplicaSocket socket;
    public final ReplicaRequests requests;

    Phase phase = Phase.RECOVERING;
    public int epoch;
    public long position;
    public long historyOffset;

    public long trailsWholeFrom;
    /** In force, as far as it has matched. */
    public int featureLevel;

    /** Its release knows QueryOpen. */
    public boolean checksOpenOrders;

    /** The journal that it knows of and has not matched. */
    long lagBytes;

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
    /** Counts the connections that have ended. What was asked on one is never answered on the next. */
    public int reconnects;

    private final AwakeClock clock;
    private final IntSupplier followedEra;
    /** When the replica last said that it hears this gateway. */
    private long answeredNs;
    /** Its last status said that this gateway's pings are overdue. */
    private boolean isUnheard;

    private long toldFingerprint;
    // Its time of day in its last status, or 0, and when that was read.
    private long timeMicros;
    private long timeReadNs;

    ReplicaLink(CoreLinks core, int shard, Site site, EventFilter eventFilter, IntSupplier followedEra) {
        this.site = site;
        this.followedEra = followedEra;
        clock = core.context.clock();
        socket = new ReplicaSocket(core, shard, site);
        requests = new ReplicaRequests(core, shard, site, eventFilter);
    }

    /** Whether each end hears the other. A status comes every third of a timeout, so this leaves room for a pause of a whole one. */
    public boolean isHeard() {
        return socket.rests()
                || (requests.isOpen()
                        && clock.since(isUnheard ? answeredNs : socket.heardNs()) <= clock.timeoutNs() * 3 / 2);
    }

    /** Whether answers may be waiting behind what a slow network is still bringing. */
    public boolean isBringingBacklog() {
        return clock.since(socket.backlogCameNs()) < 4 * clock.timeoutNs();
    }

    public boolean isServing() {
        return isHeard() && answersClients();
    }

    /** A replica that is still in an earlier era may hold what the shard has since lost. */
    boolean answersClients() {
        return isInServingPhase() && Era.of(epoch) == followedEra.getAsInt();
    }

    /** Its time of day, at the least, at a time on the loop's clock, or {@link Long#MAX_VALUE} if it has never been heard. */
    long timeMicrosAt(long loopNs) {
        long sinceNs = loopNs - timeReadNs;
        return timeMicros == 0
                ? Long.MAX_VALUE
                : timeMicros + Math.floorDiv(sinceNs - Math.abs(sinceNs) / DRIFT_PARTS, 1000);
    }

    boolean isInServingPhase() {
        return phase == Phase.PRIMARY || phase == Phase.BACKUP || phase == Phase.SEEKING;
    }

    /** It rests while its core is idle and the first core hears the replica. It then counts as heard. */
    void review(boolean isIdle, boolean firstHears) {
        if (socket.rests() && firstHears && !isIdle) {
            socket.takeAsHeard();
            answeredNs = clock.nowNs();
        }
        socket.setRests(isIdle && firstHears && isHeard());
    }

    void tellVenueFile(long fingerprint) {
        if (requests.isOpen() && fingerprint != toldFingerprint) {
            toldFingerprint = fingerprint;
            requests.tellVenueFile(fingerprint);
        }
    }

    /** Gives the connection up. Another is tried soon. */
    public void drop(String trouble) {
        socket.drop(trouble);
    }

    void close() {
        requests.close();
        socket.close();
    }

    void onLost() {
        requests.close();
        reconnects++;
        filterVersion = 0;
        phase = Phase.RECOVERING;
        toldFingerprint = 0;
    }

    void onStatus(ReplicaStatusDecoder status, long readNs) {
        socket.onStatus(status.clockNs(), readNs);
        phase = status.phase();
        epoch = status.epoch();
        position = status.position();
        historyOffset = status.historyOffset();
        lagBytes = status.lagBytes();
        trailsWholeFrom = status.trailsWholeFrom();
        boolean hasLevel9 = status.actingVersion() >= FeatureLevel.SEEN_GUARDS;
        featureLevel = hasLevel9 ? status.featureLevel() : FeatureLevel.OLDEST_PEER;
        requests.setTellsFirstOrders(hasLevel9);
        checksOpenOrders = hasLevel9;
        statusNs = clock.nowNs();
        isUnheard = status.silenceNs() > 2 * socket.pingIntervalNs;
        answeredNs = isUnheard ? answeredNs : statusNs;
        timeMicros = status.timeMicros();
        timeReadNs = readNs;
        directoryVersion = status.directoryVersion();
        lacksIndex = status.lacksIndex() == Bool.YES;
        refusing = false;
        hasHandedOver = status.handedOver() == Bool.YES && site == Site.owning(epoch);
    }
}
