package halyard.client;

import halyard.orders.Site;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Watches one other gateway in each site, over a connection with no session, when the current one can't reach every shard
 * or is not at home. The client moves only to a gateway that has been seen to be better for a while, so two sites that
 * name each other can't make it flap.
 */
final class GatewayWatch {
    /** {@code logonNs} is how long the probe's logon there took. A move that is no rescue only leads nearer home. */
    record Move(GatewayAddress gateway, long logonNs, boolean isRescue) {}

    private static final long NEVER = Long.MAX_VALUE;
    /** Longer than a takeover, which no other gateway would get through sooner. */
    private static final long TROUBLE_NS = 500_000_000;
    /** How much sooner one site may learn of a primary's loss, or of its successor, than another. */
    private static final long SKEW_NS = 50_000_000;
    /** A client in a hurry keeps its probes open this long, since a gateway that is no better may soon be. */
    private static final long VIGIL_NS = 2_000_000_000L;

    /** Ample for finding a better gateway and logging on there. */
    private static final long MOVE_NS = 1_000_000_000L;

    /** A farther site that reaches every shard with orders answers within this, and then none need checking. */
    private static final long FIRST_CHECK_NS = 200_000_000;

    private static final long MIN_CHECK_PAUSE_NS = 1_000_000_000L;
    private static final long ROUND_PAUSE_NS = 500_000_000;
    private static final long MIN_TRIAL_NS = 1_000_000_000L;
    private static final long MAX_TRIAL_NS = 8_000_000_000L;
    private static final long FORGIVEN_AFTER_NS = 30_000_000_000L;

    private final Loop loop;
    private final ClientSettings settings;
    private final List<GatewayAddress> preferred;
    private final Exposure exposure;
    private final Connection.Owner finder;
    /** One for each site, the nearest first. */
    private final List<Probe> probes = new ArrayList<>();

    private @Nullable Site suggested;
    private boolean hurried;
    private long cutOffPatienceNs;
    private boolean wasTroubled;
    private long shortSinceNs = NEVER;
    private long nextCheckNs = NEVER;
    private long nextRoundNs;
    /** When the heartbeat came that was last judged. */
    private long judgedNs;

    private int lastReach = Integer.MAX_VALUE;
    /** How long a nearer gateway must work. It grows while returns follow each other closely. */
    private long trialNs = MIN_TRIAL_NS;

    /** How long a gateway may take to start the session's streams, which a probe doesn't need. It grows with each one left for that. */
    private long startPatienceNs;

    private long lastReturnNs = -FORGIVEN_AFTER_NS;

    GatewayWatch(
            Loop loop,
            ClientSettings settings,
            List<GatewayAddress> preferred,
            Exposure exposure,
            Connection.Owner finder) {
        this.exposure = exposure;
        this.finder = finder;
        this.loop = loop;
        this.settings = settings.ofProbe();
        this.preferred = preferred;
        preferred.stream().map(GatewayAddress::site).distinct().forEach(site -> probes.add(new Probe(site)));
    }

    void suggest(Site site) {
        suggested = site;
    }

    /** A takeover troubles every session at once, so each sits out as much of one as its grace period allows. */
    void hurry(long graceNs) {
        hurried = true;
        cutOffPatienceNs = Math.max(0, graceNs - MOVE_NS) / 2;
    }

    void reset() {
        probes.forEach(Probe::stop);
        suggested = null;
        shortSinceNs = NEVER;
        nextCheckNs = NEVER;
        nextRoundNs = 0;
        lastReach = Integer.MAX_VALUE;
    }

    long work(Connection current, long nowNs) {
        boolean troubled = isTroubled(current, nowNs);
        boolean content = !troubled && current.gateway.site() == settings.home();
        long dueNs = NEVER;
        if (!content && (nowNs >= nextRoundNs || (troubled && !wasTroubled))) {
            planRound(current.gateway, troubled, nowNs);
        }
        wasTroubled = troubled;
        for (int i = 0; i < probes.size(); i++) {
            if (content) {
                probes.get(i).stop();
            }
            dueNs = Math.min(dueNs, probes.get(i).work(nowNs));
        }
        return content ? dueNs : Math.min(dueNs, nextRoundNs);
    }

    /** Returns where to move, if it is time. */
    @Nullable
    Move judge(Connection current, long nowNs) {
        if (current.reach() < 0) {
            return null;
        }
        if (current.reach() >= current.listing().shardCount()) {
            suggested = current.heartbeatNs() == judgedNs ? suggested : null;
            shortSinceNs = NEVER;
            nextCheckNs = NEVER;
            startPatienceNs = 0;
        } else if (current.reach() < lastReach) {
            // Those that were no better a moment ago may be now.
            shortSinceNs = Math.min(shortSinceNs, nowNs);
            nextRoundNs = nowNs;
        }
        judgedNs = current.heartbeatNs();
        lastReach = current.reach();
        Probe best = null;
        for (int i = 0; i < probes.size(); i++) {
            Probe probe = probes.get(i);
            if (probe.isProven(current, nowNs) && (best == null || preference().compare(probe, best) > 0)) {
                best = probe;
            }
        }
        if (best == null) {
            return null;
        }
        boolean isRescue = best.rescues(current, nowNs);
        if (!isRescue) {
            trialNs = Math.min(2 * trialNs, MAX_TRIAL_NS);
            lastReturnNs = nowNs;
        } else if (!current.isCutOff()) {
            startPatienceNs = Math.min(2 * startPatienceNs + TROUBLE_NS / 2, MAX_TRIAL_NS);
        }
        return new Move(Objects.requireNonNull(best.connection).gateway, best.logonNs, isRescue);
    }

    /** If the client stays for some orders at the cost of others, it makes sure of the former, ever more rarely. */
    private void checkExposure(Connection current, Connection rival, long nowNs) {
        if (!isTroubled(current, nowNs) || !exposure.hasOrdersOnlyIn(rival.reached(), current.reached())) {
            return;
        }
        if (nextCheckNs == NEVER) {
            nextCheckNs = nowNs + FIRST_CHECK_NS;
        } else if (nowNs >= nextCheckNs) {
            nextCheckNs = nowNs + Math.max(MIN_CHECK_PAUSE_NS, nowNs - shortSinceNs);
            exposure.doubtThoseOnlyIn(current.reached(), rival.reached());
        }
    }

    /** Among equals, the nearest wins. */
    private Comparator<Probe> preference() {
        return Comparator.comparingLong(Probe::worth).thenComparing(probe -> probe.site == suggested);
    }

    private boolean isTroubled(Connection current, long nowNs) {
        return shortSinceNs != NEVER
                && (current.isCutOff() || nowNs - shortSinceNs >= startPatienceNs)
                && (suggested != null
                        || current.reach() == 0
                        || (hurried && current.isCutOff() && nowNs - shortSinceNs >= cutOffPatienceNs)
                        || nowNs - shortSinceNs >= TROUBLE_NS);
    }

    private boolean isNearer(GatewayAddress gateway, GatewayAddress than) {
        return settings.rankOf(gateway.site()) < settings.rankOf(than.site());
    }

    private void planRound(GatewayAddress current, boolean troubled, long nowNs) {
        for (Probe probe : probes) {
            if (probe.connection == null && probe.round.isEmpty()) {
                preferred.stream()
                        .filter(gateway -> gateway.site() == probe.site)
                        .filter(gateway -> troubled ? !gateway.equals(current) : isNearer(gateway, current))
                        .forEach(probe.round::add);
            }
        }
        nextRoundNs = nowNs + ROUND_PAUSE_NS + loop.random().nextLong(ROUND_PAUSE_NS);
    }

    /** Tries the gateways of one site in turn. */
    private final class Probe implements Connection.Owner {
        private final Site site;
        private final ArrayDeque<GatewayAddress> round = new ArrayDeque<>();
        private @Nullable Connection connection;
        private long betterSinceNs = NEVER;
        private long logonNs;

        private Probe(Site site) {
            this.site = site;
        }

        @Override
        public ListedInstruments knownInstruments() {
            return finder.knownInstruments();
        }

        @Override
        public void onNews() {
            finder.onNews();
        }

        @Override
        public void onAccepted(Connection accepted) {
            logonNs = loop.nanoTime() - accepted.dialledNs;
        }

        @Override
        public void onEnded(Connection ended, Disconnect disconnect) {
            drop();
        }

        private int reach() {
            return connection == null ? -1 : connection.reach();
        }

        private long worth() {
            return connection == null ? -1 : exposure.worthOf(connection.reached());
        }

        private long work(long nowNs) {
            if (connection != null && reach() < 0 && !round.isEmpty() && nowNs - connection.dialledNs > TROUBLE_NS) {
                drop(); // One that is cut off must not keep the client from trying the next.
            }
            if (connection == null && !round.isEmpty()) {
                connection = new Connection(loop, round.remove(), settings, this);
            }
            return connection == null ? NEVER : connection.work(nowNs);
        }

        private boolean rescues(Connection current, long nowNs) {
            return isTroubled(current, nowNs) && worth() > exposure.worthOf(current.reached());
        }

        /** Whether it has been better for long enough. Drops a gateway that is no better. */
        private boolean isProven(Connection current, long nowNs) {
            Connection other = connection;
            if (other == null || other.reach() < 0) {
                return false;
            }
            boolean rescues = rescues(current, nowNs);
            if (!rescues) {
                checkExposure(current, other, nowNs);
            }
            boolean nearer = isNearer(other.gateway, current.gateway)
                    && worth() >= Math.max(1, exposure.worthOf(current.reached()));
            if ((!rescues && !nearer)
                    || other.listing().venueId() != current.listing().venueId()) {
                betterSinceNs = NEVER;
                if (!hurried || shortSinceNs == NEVER || nowNs - shortSinceNs >= VIGIL_NS) {
                    drop();
                }
                return false;
            }
            betterSinceNs = Math.min(betterSinceNs, nowNs);
            if (rescues) {
                // Each has spoken since it could have learned what the other knew.
                return current.heartbeatNs() - betterSinceNs >= SKEW_NS
                        && other.heartbeatNs() - shortSinceNs >= SKEW_NS;
            }
            trialNs = nowNs - lastReturnNs >= FORGIVEN_AFTER_NS ? MIN_TRIAL_NS : trialNs;
            return nowNs - betterSinceNs >= trialNs;
        }

        private void stop() {
            round.clear();
            drop();
        }

        private void drop() {
            if (connection != null) {
                connection.abandon();
                connection = null;
            }
            betterSinceNs = NEVER;
        }
    }
}
