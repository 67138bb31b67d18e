package halyard.node;

import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.venue.Venue;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Tells a starting node two things. One is when to warm up: when all nodes start, their warm-ups would hold up the first election and
 * replay for seconds. The other is whether the venue calls for a gateway that is still cold. While warm ones serve, that would only slow
 * their clients. See journal/cold-code.md.
 */
final class FirstShardWatch implements Duty {
    private static final int SHARD = 0;
    private static final int MAX_FRAME_LENGTH = 64 << 10;
    private static final long REDIAL_NS = 100_000_000;

    private static final long WAIT_FOR_OTHERS_NS = 3_000_000_000L;
    private static final long REPLAY_BYTES = 1 << 20;

    private final Loop loop;
    private final Venue venue;
    private final Site site;
    private final Runnable onTimeToWarmUp;
    private final Runnable onCall;
    private final List<Replica> replicas;
    private final long aloneNs;

    FirstShardWatch(Loop loop, Venue venue, Site site, Runnable onTimeToWarmUp, Runnable onCall) {
        this.loop = loop;
        this.venue = venue;
        this.site = site;
        this.onTimeToWarmUp = onTimeToWarmUp;
        this.onCall = onCall;
        aloneNs = loop.nanoTime() + WAIT_FOR_OTHERS_NS;
        replicas = Arrays.stream(Site.values()).map(Replica::new).toList();
    }

    @Override
    public long work(long nowNs) {
        if (replicas.stream().anyMatch(replica -> replica.leads && !replica.replays)
                || (nowNs >= aloneNs && replicas.stream().noneMatch(replica -> replica.replays))) {
            onTimeToWarmUp.run();
        }
        // The near two are heard before their election is over, so the gateway starts meanwhile.
        if (replicas.stream().anyMatch(replica -> replica.calls && replica.leads)
                || venue.geography().near().stream().allMatch(near -> replicas.get(near.ordinal()).calls)) {
            onCall.run();
        }
        return replicas.stream()
                .mapToLong(replica -> replica.dialIfDue(nowNs))
                .reduce(nowNs < aloneNs ? aloneNs : Long.MAX_VALUE, Math::min);
    }

    /** It sends no ping, which would count it as a gateway, so the replica closes its link every few seconds. */
    private final class Replica implements LinkHandler {
        private final Site seat;
        private long dialNs;
        private boolean calls;
        private boolean leads;
        private boolean replays;

        Replica(Site seat) {
            this.seat = seat;
        }

        long dialIfDue(long nowNs) {
            if (nowNs >= dialNs) {
                dialNs = Long.MAX_VALUE;
                loop.connect(venue.route(site, venue.replicaAddress(SHARD, seat)), MAX_FRAME_LENGTH, this);
            }
            return dialNs;
        }

        @Override
        public void onOpen(Link link) {
            int length = MessageHeaderEncoder.ENCODED_LENGTH + HelloEncoder.BLOCK_LENGTH;
            new HelloEncoder()
                    .wrapAndApplyHeader(link.claim(length), 0, new MessageHeaderEncoder())
                    .venueId(venue.id())
                    .shardCount(venue.shardCount())
                    .shard(SHARD);
            link.commit(length);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            var header = new MessageHeaderDecoder().wrap(frame, 0);
            if (header.templateId() == ReplicaStatusDecoder.TEMPLATE_ID) {
                var status = new ReplicaStatusDecoder().wrapAndApplyHeader(frame, 0, header);
                calls = status.callsForGatewaysRaw() == Bool.YES.value();
                leads = status.phase() == Phase.PRIMARY;
                replays = status.lagBytes() > REPLAY_BYTES;
            }
        }

        @Override
        public void onClosed(Link link) {
            calls = false;
            leads = false;
            replays = false;
            dialNs = loop.nanoTime() + REDIAL_NS;
        }
    }
}
