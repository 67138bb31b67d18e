package halyard.gateway.core.queries;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Shard;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.gateway.core.uplink.Replicas;
import halyard.orders.ClientId;
import halyard.orders.Era;
import halyard.orders.FirmRequest;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.RejectCause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Does the {@link TripCarrier}'s job for a trip that has no number. Every core that sees the trip sends the same request, and only the first
 * takes effect.
 */
public final class QuotePull extends Query {
    /** It outlasts a takeover. Much later, the quotes would be ones that their owner has set since. */
    private static final long PATIENCE_NS = 5_000_000_000L;

    private final GatewayCore core;
    private final FirmRequest pull;
    private final long endNs;

    private QuotePull(GatewayCore core, FirmRequest pull) {
        this.core = core;
        this.pull = pull;
        endNs = core.awakeNs() + PATIENCE_NS;
    }

    /** For each control in a shard's live stream. */
    public static void onControl(GatewayCore core, Shard source, EventReader event) {
        if (event.control instanceof Notice.Freeze freeze && freeze.trip() == 0) {
            var pull = new FirmRequest(
                    source.rules.directory().firmOf(freeze.account()),
                    ClientId.of("pull-" + source.index + "-" + Era.of(event.epoch) + "-" + event.position),
                    new MarketControl.PullQuotes(freeze.account()));
            for (Shard shard : core.shards) {
                if (shard.index != source.index) {
                    shard.queries.start(new QuotePull(core, pull));
                }
            }
        }
    }

    @Override
    public @Nullable ReplicaLink addressee(Replicas replicas) {
        return replicas.primary();
    }

    @Override
    public boolean isAbandoned() {
        return core.awakeNs() > endNs;
    }

    @Override
    public void ask(ReplicaRequests to, long id) {
        to.changeRisk(id, Objects.requireNonNull(replica).epoch, pull);
    }

    @Override
    public void onVerdict(FirmRequest.Verdict verdict) {
        finish();
    }

    @Override
    public void onFailed(RejectCause cause) {
        retryLater();
    }
}
