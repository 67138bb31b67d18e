package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.uplink.ReplicaLink;
import halyard.orders.FeatureLevel;
import halyard.orders.GuardDecision;
import halyard.shardprotocol.EraPosition;
import halyard.shardprotocol.GuardRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Offers a holder's request for cancel-on-disconnect to the shards whose streams haven't shown it, since its own gateway may have
 * died. The offer says that it has seen nothing, so it can take no order that the request itself would have spared.
 */
final class GuardCarrier {
    /** A gateway that lives has told every shard in its reach well within this. */
    private static final long PATIENCE_NS = 2_000_000_000;

    private static final long LOOK_NS = 250_000_000;

    private static final class Spreading {
        final BitSet lacking = new BitSet();
        GuardDecision request;
        long dueNs;

        Spreading(GuardDecision request) {
            this.request = request;
        }
    }

    private final AwakeClock clock;
    private final Shard[] shards;
    private final Int2ObjectHashMap<Spreading> bySession = new Int2ObjectHashMap<>();
    private long lookedNs;

    GuardCarrier(AwakeClock clock, Shard[] shards) {
        this.clock = clock;
        this.shards = shards;
    }

    /** For each in a shard's live stream. */
    void onDecision(int shard, GuardDecision request) {
        if (!request.isOfHolder()) {
            return; // Only its own gateway's positions give a sharer's request a place.
        }
        Spreading known = bySession.get(request.session());
        boolean isNews = known == null || known.request.generation() < request.generation();
        if (isNews && request.isCurrent() && request.core() != GuardDecision.NO_CORE) {
            known = new Spreading(request);
            known.lacking.set(0, shards.length);
            known.dueNs = clock.nowNs() + PATIENCE_NS;
            bySession.put(request.session(), known);
        } else if (known != null && known.request.generation() == request.generation() && request.isCurrent()) {
            known.request = request.core() == GuardDecision.NO_CORE ? known.request : request;
        }
        settle(shard, request.session(), request.generation());
    }

    /** The shard has journaled that generation. */
    void onHolder(int shard, int session, long generation) {
        settle(shard, session, generation - 1);
    }

    void work() {
        if (bySession.isEmpty() || clock.since(lookedNs) < LOOK_NS) {
            return;
        }
        lookedNs = clock.nowNs();
        List<Spreading> due = bySession.values().stream()
                .filter(each -> each.dueNs <= lookedNs)
                .toList();
        due.forEach(each -> each.dueNs = lookedNs + PATIENCE_NS);
        for (Shard shard : shards) {
            ReplicaLink primary = shard.replicas.primary();
            if (primary != null) {
                offer(due, shard, primary);
            }
        }
    }

    private void offer(List<Spreading> due, Shard shard, ReplicaLink primary) {
        var offers = new ArrayList<GuardRequest>();
        for (Spreading each : due) {
            GuardDecision asked = each.request;
            if (shard.replicas.known.featureLevel() < FeatureLevel.SEEN_GUARDS) {
                settle(shard.index, asked.session(), asked.generation());
            } else if (each.lacking.get(shard.index)) {
                EraPosition none = EraPosition.START;
                offers.add(new GuardRequest(
                        asked.session(),
                        GuardDebts.UNNUMBERED,
                        asked.generation(),
                        asked.graceMs(),
                        none,
                        none,
                        false,
                        false));
            }
        }
        primary.requests.askGuards(offers, false);
    }

    private void settle(int shard, int session, long throughGeneration) {
        Spreading known = bySession.get(session);
        if (known != null && known.request.generation() <= throughGeneration) {
            known.lacking.clear(shard);
            if (known.lacking.isEmpty()) {
                bySession.remove(session);
            }
        }
    }
}
