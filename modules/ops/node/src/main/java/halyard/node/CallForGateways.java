package halyard.node;

import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.venue.Venue;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;

/**
 * Hears from the first shard whether a gateway that is still warming up should serve already. While warm ones serve, it would only
 * slow their clients. When none does, its wait helps nobody. See journal/cold-code.md.
 */
final class CallForGateways implements Duty {
    private static final int SHARD = 0;
    private static final int MAX_FRAME_LENGTH = 64 << 10;
    private static final long REDIAL_NS = 100_000_000;

    /** The warm-up's venue keeps about 120 MB, which a smaller heap's limits leave no room for. */
    private static final long HEAP_BYTES_FOR_BOTH = 512 << 20;

    private final Loop loop;
    private final Venue venue;
    private final Site site;
    private final Runnable onCall;
    private final List<Replica> replicas;

    CallForGateways(Loop loop, Venue venue, Site site, Runnable onCall) {
        this.loop = loop;
        this.venue = venue;
        this.site = site;
        this.onCall = onCall;
        replicas = Arrays.stream(Site.values()).map(Replica::new).toList();
    }

    /** Blocks until the call or the warm-up's end, and returns whether it was the call. */
    static boolean comesBefore(CompletableFuture<Void> warmUp, Venue venue, Site site, Security security) {
        if (venue.tuning().warmUpSeconds() == 0 || Runtime.getRuntime().maxMemory() < HEAP_BYTES_FOR_BOTH) {
            warmUp.join();
            return false;
        }
        var call = new CompletableFuture<Boolean>();
        try (var loop =
                new NettyLoop("warm-up", 0, failure -> System.out.println("can't ask the shards: " + failure))) {
            loop.secureWith(security);
            loop.mute();
            loop.start(started -> new CallForGateways(started, venue, site, () -> call.complete(true)));
            CompletableFuture.anyOf(warmUp, call).join();
        }
        return call.isDone();
    }

    @Override
    public long work(long nowNs) {
        // The near two are heard before their election is over, so the gateway starts meanwhile.
        if (replicas.stream().anyMatch(replica -> replica.calls && replica.leads)
                || venue.geography().near().stream().allMatch(near -> replicas.get(near.ordinal()).calls)) {
            onCall.run();
        }
        return replicas.stream()
                .mapToLong(replica -> replica.dialIfDue(nowNs))
                .min()
                .orElseThrow();
    }

    /** It sends no ping, which would count it as a gateway, so the replica closes its link every few seconds. */
    private final class Replica implements LinkHandler {
        private final Site seat;
        private long dialNs;
        private boolean calls;
        private boolean leads;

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
            }
        }

        @Override
        public void onClosed(Link link) {
            calls = false;
            dialNs = loop.nanoTime() + REDIAL_NS;
        }
    }
}
