package halyard.client;

import halyard.orders.Site;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Watches one other gateway at a time, over a connection with no session, when the current one can't reach every shard
 * or is not at home. The client moves only to a gateway that has been seen to be better for a while, so two sites that
 * name each other can't make it flap.
 */
final class Scout implements Connection.Owner {
    private static final long NEVER = Long.MAX_VALUE;
    /** Longer than a takeover, which no other gateway would get through sooner. */
    private static final long TROUBLE_NS = 500_000_000;
    /** Covers one more heartbeat, because the first may have been sent before the trouble began. */
    private static final long CONFIRM_NS = 50_000_000;

    private static final long ROUND_PAUSE_NS = 500_000_000;
    private static final long MIN_TRIAL_NS = 1_000_000_000L;
    private static final long MAX_TRIAL_NS = 8_000_000_000L;
    private static final long FORGIVEN_AFTER_NS = 30_000_000_000L;

    private final Loop loop;
    private final ClientSettings settings;
    private final List<GatewayAddress> preferred;
    private final ArrayDeque<GatewayAddress> round = new ArrayDeque<>();
    private @Nullable Connection probe;
    private @Nullable Site suggested;
    private long shortSinceNs = NEVER;
    private long betterSinceNs = NEVER;
    private long nextRoundNs;
    private long probedNs;
    private int lastReach = Integer.MAX_VALUE;
    /** How long a nearer gateway must work. It grows while returns follow each other closely. */
    private long trialNs = MIN_TRIAL_NS;

    private long lastReturnNs = -FORGIVEN_AFTER_NS;

    Scout(Loop loop, ClientSettings settings, List<GatewayAddress> preferred) {
        this.loop = loop;
        this.settings = ClientSettings.of(settings.gateways(), settings.home(), settings.key(), 0)
                .withSilenceNs(settings.silenceNs());
        this.preferred = preferred;
    }

    void suggest(Site site) {
        suggested = site;
    }

    void reset() {
        dropProbe();
        round.clear();
        suggested = null;
        shortSinceNs = NEVER;
        nextRoundNs = 0;
        lastReach = Integer.MAX_VALUE;
    }

    long work(Connection current, long nowNs) {
        if (probe != null && probe.reach() < 0 && !round.isEmpty() && nowNs - probedNs > TROUBLE_NS) {
            dropProbe(); // One that is cut off must not keep the client from trying the next.
        }
        if (probe == null) {
            boolean troubled = isTroubled(current, nowNs);
            if (!troubled && current.gateway.site() == settings.home()) {
                round.clear();
                return NEVER;
            }
            if (round.isEmpty() && nowNs >= nextRoundNs) {
                planRound(current.gateway, troubled, nowNs);
            }
            if (round.isEmpty()) {
                return nextRoundNs;
            }
            probe = new Connection(loop, round.remove(), settings, this);
            probedNs = nowNs;
        }
        return probe.work(nowNs);
    }

    /** Called at each heartbeat of the current gateway. Returns the gateway to move to, if it is time. */
    @Nullable
    GatewayAddress judge(Connection current, long nowNs) {
        if (current.reach() >= current.listing().shardCount()) {
            shortSinceNs = NEVER;
            suggested = null;
        } else if (current.reach() < lastReach) {
            // Those that were no better a moment ago may be now.
            shortSinceNs = Math.min(shortSinceNs, nowNs);
            round.clear();
            nextRoundNs = nowNs;
        }
        lastReach = current.reach();
        Connection other = probe;
        if (other == null || other.reach() < 0) {
            return null;
        }
        boolean rescues = isTroubled(current, nowNs) && other.reach() > current.reach();
        boolean nearer = isNearer(other.gateway, current.gateway) && other.reach() >= Math.max(1, current.reach());
        if ((!rescues && !nearer)
                || other.listing().venueId() != current.listing().venueId()) {
            dropProbe();
            return null;
        }
        betterSinceNs = Math.min(betterSinceNs, nowNs);
        if (rescues) {
            return nowNs - betterSinceNs >= CONFIRM_NS ? other.gateway : null;
        }
        trialNs = nowNs - lastReturnNs >= FORGIVEN_AFTER_NS ? MIN_TRIAL_NS : trialNs;
        if (nowNs - betterSinceNs < trialNs) {
            return null;
        }
        trialNs = Math.min(2 * trialNs, MAX_TRIAL_NS);
        lastReturnNs = nowNs;
        return other.gateway;
    }

    @Override
    public boolean isProbe() {
        return true;
    }

    @Override
    public void onEnded(Connection connection, Disconnect disconnect) {
        dropProbe();
    }

    private boolean isTroubled(Connection current, long nowNs) {
        return shortSinceNs != NEVER
                && (suggested != null || current.reach() == 0 || nowNs - shortSinceNs >= TROUBLE_NS);
    }

    private boolean isNearer(GatewayAddress gateway, GatewayAddress than) {
        return settings.rankOf(gateway.site()) < settings.rankOf(than.site());
    }

    /** In trouble, the suggested site goes first and the current one, which likely shares the trouble, last. */
    private void planRound(GatewayAddress current, boolean troubled, long nowNs) {
        preferred.stream()
                .filter(gateway -> troubled ? !gateway.equals(current) : isNearer(gateway, current))
                .sorted(Comparator.comparingInt(g -> g.site() == suggested ? 0 : g.site() == current.site() ? 2 : 1))
                .forEach(round::add);
        nextRoundNs = nowNs + ROUND_PAUSE_NS + loop.random().nextLong(ROUND_PAUSE_NS);
    }

    private void dropProbe() {
        if (probe != null) {
            probe.abandon();
            probe = null;
        }
        betterSinceNs = NEVER;
    }
}
