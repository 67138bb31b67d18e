package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.uplink.ReplicaLink;
import halyard.orders.EraPosition;
import halyard.orders.FeatureLevel;
import halyard.orders.GuardDecision;
import halyard.shardprotocol.GuardRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Offers a holder's request for cancel-on-disconnect to the shards whose streams haven't shown it, since its own gateway may have
 * died. The offer has seen what the request had when it was read, so it can take no order that the request itself would have spared.
 */
final class GuardCarrier {
    /** A gateway that lives has told every shard in its reach well within this. */
    private static final long PATIENCE_NS = 2_000_000_000;

    private static final long LOOK_NS = 250_000_000;

    private static final class Spreading {
        final BitSet lacking = new BitSet();
        final GuardDecision request;
        long dueNs;

        Spreading(GuardDecision request) {
            this.request = request;
        }
    }

    private static final Comparator<GuardDecision> BY_AGE = Comparator.comparingLong(GuardDecision::generation)
            .thenComparingInt(request -> request.origin().count());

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
        Spreading known = bySession.get(request.session());
        boolean isNews = known == null || BY_AGE.compare(known.request, request) < 0;
        if (isNews && !request.origin().asked().isEmpty()) {
            known = new Spreading(request);
            known.lacking.set(0, shards.length);
            known.dueNs = clock.nowNs() + PATIENCE_NS;
            bySession.put(request.session(), known);
        }
        if (known != null && BY_AGE.compare(known.request, request) <= 0) {
            settle(shard, known);
        }
    }

    /** The shard has journaled that generation. */
    void onHolder(int shard, int session, long generation) {
        Spreading known = bySession.get(session);
        if (known != null && known.request.generation() < generation) {
            settle(shard, known);
        }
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
                settle(shard.index, each);
            } else if (each.lacking.get(shard.index)) {
                EraPosition seen = asked.origin().askedOn(shard.index);
                offers.add(new GuardRequest(
                        asked.session(),
                        GuardDebts.UNNUMBERED,
                        asked.generation(),
                        asked.graceMs(),
                        seen,
                        seen,
                        false,
                        GuardRequest.Reason.ASKED,
                        asked.origin().withoutPositions()));
            }
        }
        primary.requests.askGuards(offers, false);
    }

    private void settle(int shard, Spreading known) {
        known.lacking.clear(shard);
        if (known.lacking.isEmpty()) {
            bySession.remove(known.request.session());
        }
    }
}
