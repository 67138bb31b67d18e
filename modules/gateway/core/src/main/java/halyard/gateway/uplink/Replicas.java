package halyard.gateway.uplink;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Context;
import halyard.orders.DirectoryMark;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Geography;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which of a shard's replicas is the primary, and which to take events from. */
public final class Replicas {
    private static final long LONGEST_STATUS_TRIP_MICROS = 2_000_000;

    private static final long TAKEOVER_NS = 1_000_000_000;
    private static final long SHORT_STRETCH_BYTES = 64 << 10;

    private final CoreLinks core;
    private final Geography geography;
    private final AwakeClock clock;
    private final EventFilter eventFilter;
    public final int shard;

    private final ReplicaListener listener;
    private final boolean isFirst;
    /** The local one first, then by distance. */
    private final ReplicaLink[] links = new ReplicaLink[Site.COUNT];

    private final Pace[] paces = new Pace[Site.COUNT];
    private final Pace streamPace;
    private final KnownDefinitions knownDefinitions = new KnownDefinitions();
    private final EnumSet<Site> followed = EnumSet.noneOf(Site.class);
    private boolean streamIsBehind;
    private boolean leavesWay;
    private boolean barsLookups;
    private @Nullable ReplicaLink primary;
    private @Nullable ReplicaLink source;
    private int streamEpoch;
    private int latestEpoch;
    private long hadPrimaryNs;
    private long latestPrimaryNs = Long.MIN_VALUE;
    /** Where the primary was when it last came into reach. */
    private long rejoinedAt;

    private long absenceNs;

    /** When another site last came into reach, after none had been. */
    private long rejoinedNs = Long.MAX_VALUE;

    public final KnownHistory known;
    public final PrimarySilences silences;

    public Replicas(CoreLinks core, int shard, EventFilter eventFilter, ReplicaListener listener) {
        Context context = core.context;
        this.core = core;
        this.shard = shard;
        this.clock = context.clock();
        this.eventFilter = eventFilter;
        this.listener = listener;
        known = new KnownHistory(core, shard);
        silences = new PrimarySilences(clock.timeoutNs());
        isFirst = context.isFirst();
        geography = context.venue().geography();
        List<Site> byDistance =
                List.of(context.site(), geography.nearestTo(context.site()), geography.furthestFrom(context.site()));
        Arrays.setAll(links, i -> new ReplicaLink(core, shard, byDistance.get(i), eventFilter, listener::era));
        for (ReplicaLink link : links) {
            link.socket.deliverTo(new ReplicaReader(core, link, knownDefinitions, listener));
        }
        Arrays.setAll(paces, i -> new Pace(clock, 2));
        // Longer, so that a replica that lags is left before the stream is blamed.
        streamPace = new Pace(clock, 3);
        streamPace.lagging = false;
    }

    /** See {@link ReplicaListener#era}. */
    public int era() {
        return listener.era();
    }

    public long streamPosition() {
        return listener.streamPosition();
    }

    public SharedDefinitions definitions() {
        return core.uplink.definitions;
    }

    /** Where attempts go. */
    @Nullable
    public ReplicaLink primary() {
        return primary;
    }

    /** Where events come from, and where queries go. */
    @Nullable
    public ReplicaLink source() {
        return source;
    }

    public void setBarsLookups(boolean bars) {
        barsLookups = bars;
    }

    /** Where IDs are looked up first. */
    @Nullable
    public ReplicaLink index() {
        if (barsLookups) {
            return null;
        }
        return source != null && source.lacksIndex && primary != null ? primary : source;
    }

    /** Whether this gateway can't read events as fast as they are made. Loud sessions must then not add to them. */
    public boolean isStreamBehind() {
        return streamIsBehind;
    }

    /** Whether the replica in either near site doesn't serve, as far as this gateway can tell. */
    public boolean lacksANearSite() {
        for (ReplicaLink link : links) {
            if (!geography.isFar(link.site) && !link.isServing()) {
                return true;
            }
        }
        return false;
    }

    /** Whether a primary is in reach, and the stream has shown what it did while it wasn't. */
    public boolean isCurrent() {
        return primary != null && source != null && Math.min(source.position, listener.streamPosition()) >= rejoinedAt;
    }

    /** The entries from before the primary came into reach that the stream has yet to show. */
    public long missedEntries() {
        return primary == null ? 0 : Math.max(0, rejoinedAt - listener.streamPosition());
    }

    /** For how long there had been no primary in reach when the last one came. */
    public long absenceNs() {
        return absenceNs;
    }

    /** Returns how long it can wait. */
    public long work() {
        reviewRest();
        known.share();
        long waitNs = Long.MAX_VALUE;
        for (ReplicaLink link : links) {
            waitNs = Math.min(waitNs, link.socket.work());
        }
        choose();
        if (primary != null) {
            latestPrimaryNs = clock.nowNs();
            primary.requests.renewCredit();
            if (primary.socket.rests()) {
                silences.onRest(core.context.loop().recentNanoTime());
            }
        }
        if (source != null) {
            eventFilter.sendChanges(source.requests);
        }
        return waitNs;
    }

    /** See {@link ReplicaRequests#heed}. */
    public void heed(DirectoryMark mark) {
        for (ReplicaLink link : links) {
            link.requests.heed(mark);
        }
    }

    public void releaseAttempts(long coveredVersion) {
        for (ReplicaLink link : links) {
            link.requests.release(coveredVersion);
        }
    }

    /** Returns whether the stream has just reached a later epoch. */
    public boolean onStreamEpoch(int epoch) {
        if (epoch <= streamEpoch) {
            return false;
        }
        streamEpoch = epoch;
        choosePrimary();
        return true;
    }

    /** Call it once the replica's status has been read. */
    public void onStatus(ReplicaLink replica) {
        choose();
        if (replica.equals(primary)) {
            silences.onStatus(replica.position, core.context.loop().recentNanoTime());
        }
    }

    public void choose() {
        choosePrimary();
        chooseSource();
    }

    /** Whether a replica that it has had events from has raised an alarm. */
    public boolean mayHaveBeenMisled() {
        for (ReplicaLink link : links) {
            if (link.phase == Phase.DIVERGED && followed.contains(link.site)) {
                return true;
            }
        }
        return false;
    }

    /** What was made of the earlier stream, such as candles, outlives it. */
    public void rememberSourcesOf(Replicas earlier) {
        followed.addAll(earlier.followed);
    }

    public boolean allServe() {
        return Arrays.stream(links).allMatch(ReplicaLink::isServing);
    }

    public void close() {
        for (ReplicaLink link : links) {
            link.close();
        }
        core.credit.giveBack(shard);
    }

    /** For 'halyard status', which asks the replicas. Each link is told once. */
    public void tellVenueFile(long fingerprint) {
        for (ReplicaLink link : links) {
            link.tellVenueFile(fingerprint);
        }
    }

    /** This machine's time of day, corrected by the middle one of the replicas', or by the later of two. */
    public long correctedMicros(long ownMicros, long loopNs) {
        long earliest = Long.MAX_VALUE;
        long middle = Long.MAX_VALUE;
        for (ReplicaLink link : links) {
            long micros = link.timeMicrosAt(loopNs);
            middle = Math.min(middle, Math.max(earliest, micros));
            earliest = Math.min(earliest, micros);
        }
        long leastMicros = middle == Long.MAX_VALUE && primary != null ? earliest : middle;
        return leastMicros == Long.MAX_VALUE
                ? ownMicros
                : Math.min(Math.max(ownMicros, leastMicros), leastMicros + LONGEST_STATUS_TRIP_MICROS);
    }

    /** Whether it has a way to one, or has only just lost it, as in a takeover. */
    public boolean mayHavePrimarySoon() {
        return wayToPrimary() != null
                || (latestPrimaryNs != Long.MIN_VALUE && clock.since(latestPrimaryNs) < TAKEOVER_NS);
    }

    /** The primary, or else a backup that hears it and can relay a request. */
    public @Nullable ReplicaLink wayToPrimary() {
        if (primary != null) {
            return primary;
        }
        return Arrays.stream(links)
                .filter(link -> link.isServing() && link.phase == Phase.BACKUP)
                .findFirst()
                .orElse(null);
    }

    /** Why there is no primary to send to. */
    public RejectCause absenceCause() {
        boolean isolated = !links[1].isHeard() && !links[2].isHeard();
        return isolated || trySite() != null ? RejectCause.UNREACHABLE : RejectCause.NO_PRIMARY;
    }

    /** Another site that reaches a primary that this gateway can't. */
    @Nullable
    public Site trySite() {
        Site owner = Site.owning(latestEpoch);
        for (ReplicaLink link : links) {
            if (link.site == owner && link.isHeard()) {
                return null;
            }
        }
        for (int i = 1; i < links.length; i++) {
            if (stillHearsPrimary(links[i])) {
                return links[i].site;
            }
        }
        return stillHearsPrimary(links[0]) ? owner : null;
    }

    /** A backup takes a timeout to notice that its primary died. Until then its word would send clients astray. */
    private boolean stillHearsPrimary(ReplicaLink link) {
        return link.isHeard()
                && link.phase == Phase.BACKUP
                && link.epoch == latestEpoch
                && link.statusNs - hadPrimaryNs > 3 * clock.timeoutNs();
    }

    /**
     * Statuses cost both ends a wake-up, so while all is well, cores without sessions leave them to the first. They
     * also cost bandwidth, which an election needs, and a replica that acks wait for. A new primary tells resting links at once.
     */
    private void reviewRest() {
        boolean isWell = links[0].equals(source) && isCurrent();
        Uplink uplink = core.uplink;
        int heardByFirst =
                clock.turnNs() - uplink.firstLookedNs < clock.timeoutNs() ? uplink.heardByFirst.get(shard) : 0;
        int heard = 0;
        for (ReplicaLink link : links) {
            int bit = 1 << link.site.ordinal();
            boolean sharesElectionsWay = primary == null && !link.equals(links[0]);
            boolean mayRest = isWell || sharesElectionsWay;
            if (leavesWay && sharesElectionsWay) {
                link.socket.setRests(link.isHeard());
            } else {
                link.review(mayRest && !core.hasSessions() && !isFirst, (heardByFirst & bit) != 0);
            }
            heard |= mayRest && link.isHeard() ? bit : 0;
        }
        if (isFirst) {
            uplink.heardByFirst.setOpaque(shard, heard);
            uplink.firstLookedNs = clock.turnNs();
        }
    }

    private void choosePrimary() {
        latestEpoch = streamEpoch;
        for (ReplicaLink link : links) {
            if (link.answersClients()) {
                latestEpoch = Math.max(latestEpoch, link.epoch);
            }
        }
        ReplicaLink best = null;
        for (ReplicaLink link : links) {
            if (link.phase == Phase.PRIMARY
                    && link.epoch == latestEpoch
                    && link.isHeard()
                    && !link.refusing
                    && hasDirectoryOf(link)) {
                best = link;
                hadPrimaryNs = clock.nowNs();
            }
        }
        if (!Objects.equals(best, primary)) {
            log(best == null ? "no primary in reach" : "sending to " + best.site + " in epoch " + best.epoch);
            rejoinedAt = best == null ? rejoinedAt : best.position;
            if (best != null) {
                absenceNs = latestPrimaryNs == Long.MIN_VALUE ? 0 : clock.since(latestPrimaryNs);
                best.requests.renewCredit();
            } else {
                core.credit.giveBack(shard);
            }
        }
        primary = best;
    }

    /** Nothing goes to a primary that comes into reach until the keys that it revoked meanwhile have stopped here. */
    private boolean hasDirectoryOf(ReplicaLink link) {
        return link.equals(primary) || listener.directoryVersion() >= link.directoryVersion;
    }

    private void chooseSource() {
        if (links[0].socket.rests() && links[0].isServing()) {
            // Its positions are old, and the first core finds that replica prompt.
            for (Pace pace : paces) {
                pace.aimAt(0);
            }
            streamPace.aimAt(0);
            return;
        }
        long front = 0;
        for (ReplicaLink link : links) {
            front = link.isServing() ? Math.max(front, link.position) : front;
        }
        streamIsBehind = !streamPace.keepsUp(listener.streamPosition(), front);
        ReplicaLink best = null;
        for (int i = links.length - 1; i >= 0; i--) {
            if (!links[i].isServing()) {
                paces[i].forget(front);
            } else if (paces[i].keepsUp(links[i].position, front)) {
                best = links[i];
            }
        }
        if (links[1].isServing() || links[2].isServing()) {
            rejoinedNs = Math.min(rejoinedNs, clock.nowNs());
        } else if (!links[1].requests.isOpen() && !links[2].requests.isOpen()) {
            rejoinedNs = Long.MAX_VALUE;
        }
        leavesWay = best != null && leavesWayToOwnReplica(best);
        if (leavesWay) {
            best = links[0].isServing() ? links[0] : null;
        }
        if (!Objects.equals(best, source)) {
            log(best == null ? "no replica to follow" : "following " + best.site);
            if (source != null) {
                source.requests.unfollow();
            }
            source = best;
            if (best != null) {
                followed.add(best.site);
                eventFilter.sendAll(best.requests);
                best.requests.follow(listener.streamOffset(), knownDefinitions.hash());
            }
        }
    }

    /**
     * Acks wait for this site's replica to copy what it missed. Reading the same from afar would take the way's bandwidth
     * from that, to no end. The replica's own link may be a little later than the gateway's.
     */
    private boolean leavesWayToOwnReplica(ReplicaLink ahead) {
        ReplicaLink own = links[0];
        boolean isNew = clock.since(rejoinedNs) < 8 * clock.timeoutNs();
        boolean isPair = !links[1].isServing() || !links[2].isServing();
        return ((primary == null && own.lagBytes > 0) || (isNew && isPair))
                && !ahead.equals(own)
                && ahead.historyOffset - listener.streamOffset() > SHORT_STRETCH_BYTES
                && own.isHeard()
                && own.phase != Phase.DIVERGED;
    }

    private void log(String choice) {
        if (isFirst) {
            listener.log(choice);
        }
    }

    /** Judges a replica by how long it takes to reach a position that another has reported. */
    private static final class Pace {
        private final AwakeClock clock;
        private final int timeouts;
        private long target;
        private long targetNs;
        private boolean lagging = true;

        /** It lags once it takes so many timeouts. */
        Pace(AwakeClock clock, int timeouts) {
            this.timeouts = timeouts;
            this.clock = clock;
        }

        void forget(long front) {
            lagging = true;
            aimAt(front);
        }

        boolean keepsUp(long position, long front) {
            long tookNs = clock.since(targetNs);
            if (position >= target) {
                // The two thresholds differ, so that a replica on the edge doesn't flap.
                lagging &= tookNs > clock.timeoutNs();
                aimAt(front);
            } else if (tookNs > timeouts * clock.timeoutNs()) {
                lagging = true;
            }
            return !lagging || position >= front;
        }

        void aimAt(long front) {
            target = front;
            targetNs = clock.nowNs();
        }
    }
}
