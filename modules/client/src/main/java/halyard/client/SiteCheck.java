package halyard.client;

import halyard.runtime.Loop;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lost site from a slow gateway, before the silence is over. Once a heartbeat is overdue it logs on, with no
 * session, beside that gateway and in the next site. If only the latter answers, the client need not wait any longer.
 * See journal/loss-in-a-storm.md.
 */
final class SiteCheck {
    private static final long NEVER = Long.MAX_VALUE;

    /** Each moment of waiting leaves more of such a session's calls in doubt. A crowd of quiet ones must not all ask. */
    private static final long BUSY_CALL_NS = 4_000_000;

    private static final long COUNT_FOR_NS = 250_000_000;
    /** The time between two heartbeats, a pause of 80 ms, and some slack. */
    private static final long LEAST_SILENCE_NS = 2 * ClientSettings.HEARTBEAT_NS;

    private static final long ANSWER_NS = 60_000_000;

    private final Loop loop;
    private final ClientSettings logon;
    private final List<GatewayAddress> preferred;
    private final LongSupplier calls;
    private final Connection.Owner finder;
    private final Probe beside = new Probe();
    private final Probe elsewhere = new Probe();

    private long countedNs;
    private long countedCalls;
    private boolean isBusy;
    /** When the silence began that the probes are for. */
    private long heardNs = NEVER;

    private long verdictNs;

    SiteCheck(
            Loop loop,
            ClientSettings settings,
            List<GatewayAddress> preferred,
            LongSupplier calls,
            Connection.Owner finder) {
        this.loop = loop;
        this.preferred = preferred;
        this.calls = calls;
        this.finder = finder;
        logon = settings.ofProbe();
        countedNs = loop.nanoTime();
    }

    /** Where to go, if the site of the current gateway is lost. Call {@link #work} first. */
    @Nullable
    GatewayAddress refuge(long nowNs) {
        return heardNs != NEVER && nowNs >= verdictNs && !beside.hasAnswered ? elsewhere.acceptor : null;
    }

    long work(Connection current, long nowNs) {
        if (nowNs - countedNs >= COUNT_FOR_NS) {
            isBusy = (calls.getAsLong() - countedCalls) * BUSY_CALL_NS >= nowNs - countedNs;
            countedNs = nowNs;
            countedCalls = calls.getAsLong();
        }
        if (heardNs != current.heardNs()) {
            reset();
            long silenceNs = current.allowedSilenceNs();
            long askNs = current.heardNs() + Math.max(LEAST_SILENCE_NS, silenceNs - silenceNs / 3) - ANSWER_NS;
            if (!isBusy || nowNs < askNs) {
                return isBusy ? askNs : NEVER;
            }
            heardNs = current.heardNs();
            verdictNs = nowNs + ANSWER_NS;
            ask(current.gateway);
        }
        return Math.min(nowNs < verdictNs ? verdictNs : NEVER, Math.min(beside.work(nowNs), elsewhere.work(nowNs)));
    }

    void reset() {
        heardNs = NEVER;
        beside.stop();
        elsewhere.stop();
    }

    /** One gateway's silence alone says nothing of its site. */
    private void ask(GatewayAddress silent) {
        var neighbour = preferred.stream()
                .filter(other -> other.site() == silent.site() && !other.equals(silent))
                .findFirst();
        var farther = preferred.stream()
                .filter(other -> other.site() != silent.site())
                .findFirst();
        if (neighbour.isPresent() && farther.isPresent()) {
            beside.dial(neighbour.get());
            elsewhere.dial(farther.get());
        }
    }

    private final class Probe implements Connection.Owner {
        private @Nullable Connection connection;
        private @Nullable GatewayAddress acceptor;
        private boolean hasAnswered;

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
            hasAnswered = true;
            acceptor = accepted.gateway;
            hangUp();
        }

        @Override
        public void onEnded(Connection ended, Disconnect disconnect) {
            hasAnswered = ended.isTurnedAway();
            connection = null;
        }

        void dial(GatewayAddress gateway) {
            connection = new Connection(loop, gateway, logon, this);
        }

        long work(long nowNs) {
            return connection == null ? NEVER : connection.work(nowNs);
        }

        void stop() {
            hasAnswered = false;
            acceptor = null;
            hangUp();
        }

        private void hangUp() {
            if (connection != null) {
                connection.abandon();
                connection = null;
            }
        }
    }
}
