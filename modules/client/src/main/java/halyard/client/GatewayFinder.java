package halyard.client;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.orders.Site;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the session on one gateway. With none, it dials them in order of preference without waiting for the slow ones,
 * and the first to accept wins. With one, its {@link GatewayWatch} looks for a better.
 */
final class GatewayFinder implements Connection.Owner {
    /** A first logon waits for the shards. With the next gateway's own round trips, this covers West's wait. */
    private static final long OFFER_NS = 100_000_000;

    private static final long HEAD_START_NS = 50_000_000;
    /** A client that leaves again within this may be part of what makes the gateways slow. */
    private static final long CALM_AFTER_NS = 3_000_000_000L;

    private static final long LONGEST_SILENCE_NS = 1_200_000_000;
    private static final long REST_NS = 200_000_000;
    /** An ack is no news to a session in a group. */
    private static final long DRAIN_LOOK_NS = 1_000_000;

    private static final int SILENT_DIALS_IN_A_SITE = 2;

    private final Loop loop;
    private final ClientSettings settings;
    private final Supplier<Cursors> cursors;
    private final Connection.Owner session;
    private final List<Candidate> candidates;
    private final GatewayWatch gatewayWatch;
    private final SiteCheck siteCheck;
    private final Intermission intermission;
    private final long startedMicros;
    private @Nullable Connection current;
    private GatewayWatch.@Nullable Move move;
    /** Set once a gateway has refused the key at a logon. It may only have an outdated venue file, so the others are asked too. */
    private @Nullable String keyRefusal;

    private long nextDialNs;
    private ListedInstruments instruments = ListedInstruments.NONE;
    private @Nullable Site leftSite;
    private long leftSilentNs;
    private int silentInARow;
    /** Why a gateway last turned a logon away, which says more than another's silence. */
    private @Nullable String logonRefusal;

    private String lastProblem = "no gateway has answered yet";

    GatewayFinder(
            Loop loop,
            ClientSettings settings,
            Supplier<Cursors> cursors,
            Exposure exposure,
            Intermission intermission,
            LongSupplier calls,
            Connection.Owner session) {
        this.loop = loop;
        this.settings = settings;
        this.cursors = cursors;
        this.session = session;
        this.intermission = intermission;
        List<GatewayAddress> preferred = byPreference(settings);
        candidates = preferred.stream().map(Candidate::new).toList();
        gatewayWatch = new GatewayWatch(loop, settings, preferred, exposure, this);
        siteCheck = new SiteCheck(loop, settings, preferred, calls, this);
        startedMicros = loop.wallMicros();
    }

    /** Sessions start at different gateways of a site, to share the load. */
    private static List<GatewayAddress> byPreference(ClientSettings settings) {
        var preferred = new ArrayList<GatewayAddress>();
        for (Site site : Site.values()) {
            var local = new ArrayList<>(settings.gateways().stream().distinct().toList());
            local.removeIf(gateway -> gateway.site() != site);
            Collections.rotate(local, -settings.session());
            preferred.addAll(local);
        }
        preferred.sort(Comparator.comparingInt(gateway -> settings.rankOf(gateway.site())));
        return preferred;
    }

    String lastProblem() {
        return logonRefusal == null ? lastProblem : logonRefusal;
    }

    void suggest(Site site) {
        gatewayWatch.suggest(site);
    }

    /** The session's orders are cancelled if it stays long at a gateway that is cut off. */
    void hurry(long graceNs) {
        gatewayWatch.hurry(graceNs);
    }

    long work(long nowNs) {
        return current == null ? dial(nowNs) : watch(current, nowNs);
    }

    void close() {
        abandonDials();
        gatewayWatch.reset();
        siteCheck.reset();
        if (current != null) {
            current.abandon();
            current = null;
        }
    }

    @Override
    public ListedInstruments knownInstruments() {
        return instruments;
    }

    @Override
    public long longestPingIntervalNs() {
        return session.longestPingIntervalNs();
    }

    @Override
    public void onNews() {
        session.onNews();
    }

    @Override
    public void onThrown(Throwable cause) {
        session.onThrown(cause);
    }

    @Override
    public long startedMicros() {
        return startedMicros;
    }

    @Override
    public long lastGeneration() {
        return session.lastGeneration();
    }

    @Override
    public long programName() {
        return session.programName();
    }

    @Override
    public boolean sharesSession() {
        return session.sharesSession();
    }

    @Override
    public boolean startsLate() {
        return session.startsLate();
    }

    @Override
    public boolean wantsGeneration() {
        return session.wantsGeneration();
    }

    @Override
    public boolean defersStart() {
        return session.defersStart();
    }

    @Override
    public void onAccepted(Connection connection) {
        candidateOf(connection.gateway).dial = null;
        abandonDials();
        keyRefusal = null;
        logonRefusal = null;
        candidates.forEach(candidate -> candidate.failed = false);
        current = connection;
        instruments = connection.instruments();
        session.onAccepted(connection);
    }

    @Override
    public void onOpen(Connection dial) {
        session.onOpen(dial);
        if (wantsGeneration()) {
            nextDialNs = Math.max(nextDialNs, loop.nanoTime() + OFFER_NS);
        }
        // That host is there, so a logon at the next would only add to the crowd. But a site that was left may be
        // frozen.
        if (leftSite != null && dial.gateway.site() != leftSite) {
            nextDialNs = Math.max(
                    nextDialNs, loop.nanoTime() + REST_NS + loop.random().nextLong(REST_NS));
        }
    }

    @Override
    public long leastSilenceNs(long nowNs) {
        return nowNs - leftSilentNs < CALM_AFTER_NS
                ? Math.min(LONGEST_SILENCE_NS, silentInARow * Math.min(LONGEST_SILENCE_NS, settings.silenceNs()))
                : 0;
    }

    @Override
    public void onMessage(Connection connection, int templateId, DirectBuffer frame) {
        session.onMessage(connection, templateId, frame);
    }

    @Override
    public boolean isFinal(Connection connection, int closeCode) {
        boolean badKey = closeCode == CloseCode.BAD_KEY.value();
        boolean isCurrent = connection.equals(current);
        candidateOf(connection.gateway).refusedKey = badKey && !isCurrent;
        return (badKey && isCurrent)
                || closeCode == CloseCode.BAD_CURSOR.value()
                || (closeCode == CloseCode.SUPERSEDED.value() && !sharesSession());
    }

    @Override
    public void onEnded(Connection connection, Disconnect disconnect) {
        long nowNs = loop.nanoTime();
        Candidate candidate = candidateOf(connection.gateway);
        boolean wasCurrent = candidate.dial == null;
        candidate.dial = null;
        candidate.restedNs = nowNs + REST_NS + loop.random().nextLong(REST_NS);
        lastProblem = connection.gateway + ": " + disconnect.reason();
        logonRefusal = connection.isTurnedAway() ? lastProblem : logonRefusal;
        if (disconnect.cause() != Disconnect.Cause.MOVED) {
            nextDialNs = nowNs;
        }
        if (wasCurrent) {
            leftSite = connection.gateway.site();
            if (disconnect.cause() == Disconnect.Cause.SILENT) {
                silentInARow = nowNs - leftSilentNs < CALM_AFTER_NS ? silentInARow + 1 : 1;
                leftSilentNs = nowNs;
            }

            current = null;
            move = null;
            gatewayWatch.reset();
            siteCheck.reset();
        }
        if (wasCurrent || disconnect.cause() == Disconnect.Cause.REFUSED) {
            session.onEnded(connection, disconnect);
        }
        if (disconnect.cause() != Disconnect.Cause.REFUSED) {
            noteFailure(candidate, connection, disconnect);
        }
    }

    /** The key is refused once every gateway has been tried since the first said so. */
    private void noteFailure(Candidate candidate, Connection connection, Disconnect disconnect) {
        if (candidate.refusedKey) {
            candidate.refusedKey = false;
            keyRefusal = disconnect.reason();
        }
        String refusal = keyRefusal;
        if (refusal != null) {
            candidate.failed = true;
            if (candidates.stream().allMatch(each -> each.failed)) {
                session.onEnded(connection, new Disconnect(Disconnect.Cause.REFUSED, refusal));
            }
        }
    }

    private long watch(Connection connection, long nowNs) {
        long dueNs = connection.work(nowNs);
        if (current != null) {
            dueNs = Math.min(dueNs, siteCheck.work(connection, nowNs));
            leaveLostSite(connection, nowNs);
        }
        if (current != null && move == null) {
            move = gatewayWatch.judge(connection, nowNs);
            if (move != null && !move.isRescue()) {
                intermission.begin(nowNs);
            }
        }
        GatewayWatch.Move better = move;
        if (better != null && !intermission.hasDrained(nowNs)) {
            return Math.min(dueNs, nowNs + DRAIN_LOOK_NS);
        }
        if (better != null) {
            candidateOf(better.gateway()).startDial(nowNs);
            // A nearer gateway would win the race, and is likely to share the trouble. But this one may just have died.
            nextDialNs += Math.min(2 * better.logonNs(), settings.silenceNs());
            connection.end(Disconnect.Cause.MOVED, "moving to " + better.gateway());
        }
        return current == null ? nowNs : Math.min(dueNs, gatewayWatch.work(connection, nowNs));
    }

    private void leaveLostSite(Connection connection, long nowNs) {
        GatewayAddress refuge = siteCheck.refuge(nowNs);
        if (refuge != null) {
            candidateOf(refuge).startDial(nowNs);
            connection.end(Disconnect.Cause.SILENT, "the gateway's site went silent");
        }
    }

    private long dial(long nowNs) {
        long dueNs = Long.MAX_VALUE;
        if (nowNs >= nextDialNs) {
            candidates.stream()
                    .filter(candidate -> candidate.dial == null && nowNs >= candidate.restedNs)
                    .min(Comparator.comparing(candidate -> candidate.failed || seemsLost(candidate.gateway.site())))
                    .ifPresent(candidate -> candidate.startDial(nowNs));
        }
        for (Candidate candidate : candidates) {
            Connection dial = candidate.dial;
            dueNs = Math.min(dueNs, dial == null ? Math.max(nextDialNs, candidate.restedNs) : dial.work(nowNs));
        }
        return dueNs;
    }

    /** Its other gateways then go last, or leaving a lost site would take longer the more it has. */
    private boolean seemsLost(Site site) {
        return candidates.stream()
                        .filter(candidate -> candidate.dial != null && candidate.gateway.site() == site)
                        .count()
                >= SILENT_DIALS_IN_A_SITE;
    }

    private void abandonDials() {
        for (Candidate candidate : candidates) {
            if (candidate.dial != null) {
                candidate.dial.abandon();
                candidate.dial = null;
            }
        }
    }

    private Candidate candidateOf(GatewayAddress gateway) {
        return candidates.stream()
                .filter(c -> c.gateway.equals(gateway))
                .findFirst()
                .orElseThrow();
    }

    private final class Candidate {
        final GatewayAddress gateway;

        @Nullable
        Connection dial;

        long restedNs;
        boolean refusedKey;
        /** Since the key was first refused. */
        boolean failed;

        Candidate(GatewayAddress gateway) {
            this.gateway = gateway;
        }

        /** The cursors stand still until some dial is accepted, so every dial's are up to date. */
        void startDial(long nowNs) {
            dial = new Connection(loop, gateway, settings.withCursors(cursors.get()), GatewayFinder.this);
            nextDialNs = nowNs + HEAD_START_NS;
        }
    }
}
