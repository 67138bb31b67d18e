package halyard.replication;

import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.PeerHelloDecoder;
import halyard.replication.sbe.PeerHelloEncoder;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps one link to each peer. The earlier site dials, and a link that falls silent is replaced. */
final class PeerLinks {
    /** Hears the links' traffic. */
    interface Listener {
        void onFrame(Peer peer, DirectBuffer frame);

        /** The link has opened, closed or been replaced, so nothing said on the last one holds. */
        void onLinkChanged(Peer peer);
    }

    private final Venue venue;
    private final Site site;
    private final int shard;
    private final Loop loop;
    private final Peer[] peers;
    private final Timeouts timeouts;
    private final int maxFrameLength;
    private final Listener listener;
    private final long[] activeNs = new long[Site.COUNT];
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    PeerLinks(Venue venue, Standing self, int shard, Loop loop, Peer[] peers, Listener listener) {
        this.venue = venue;
        this.shard = shard;
        this.loop = loop;
        this.peers = peers;
        this.listener = listener;
        site = self.site;
        timeouts = new Timeouts(venue.tuning().takeoverTimeoutNs());
        maxFrameLength = Shipper.maxFrameLength(self.journal.maxBatch());
        Arrays.fill(activeNs, -Timeouts.FOREVER_NS);
    }

    /** Takes over a link whose first frame is a PeerHello. Throws if it comes from another venue or layout. */
    LinkHandler accept(Link link, DirectBuffer frame) {
        var hello = new PeerHelloDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
        boolean ours = hello.venueId() == venue.id() && hello.shardCount() == venue.shardCount();
        for (Peer peer : peers) {
            if (ours && hello.shard() == shard && hello.site() == peer.site.ordinal()) {
                replace(peer, link);
                return new Handler(peer);
            }
        }
        throw new MalformedDataException("a replica of another venue, shard layout or shard called");
    }

    void work(long nowNs) {
        for (Peer peer : peers) {
            long quietNs = nowNs - activeNs[peer.site.ordinal()];
            if (peer.link != null && quietNs > timeouts.deadLinkNs()) {
                replace(peer, null);
            } else if (peer.link == null && quietNs > timeouts.redialNs() && site.compareTo(peer.site) < 0) {
                Address address = venue.route(site, venue.replicaAddress(shard, peer.site));
                replace(peer, loop.connect(address, maxFrameLength, new Handler(peer)));
            }
        }
    }

    void excuse(long pauseNs) {
        for (int i = 0; i < activeNs.length; i++) {
            activeNs[i] += pauseNs;
        }
    }

    void replace(Peer peer, @Nullable Link link) {
        if (peer.link != null) {
            peer.link.close();
        }
        peer.link = link;
        activeNs[peer.site.ordinal()] = loop.nanoTime();
        listener.onLinkChanged(peer);
    }

    private final class Handler implements LinkHandler {
        private final Peer peer;

        Handler(Peer peer) {
            this.peer = peer;
        }

        @Override
        public void onOpen(Link link) {
            int length = MessageHeaderEncoder.ENCODED_LENGTH + PeerHelloEncoder.BLOCK_LENGTH;
            new PeerHelloEncoder()
                    .wrapAndApplyHeader(link.claim(length), 0, header)
                    .venueId(venue.id())
                    .shardCount(venue.shardCount())
                    .shard(shard)
                    .site((short) site.ordinal());
            link.commit(length);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            if (link != peer.link) {
                return;
            }
            activeNs[peer.site.ordinal()] = loop.nanoTime();
            try {
                listener.onFrame(peer, frame);
            } catch (MalformedDataException e) {
                loop.log("drops the link to " + peer.site + ": " + e.getMessage());
                replace(peer, null);
            }
        }

        @Override
        public void onClosed(Link link) {
            if (link == peer.link) {
                replace(peer, null);
            }
        }
    }
}
