package halyard.monitor;

import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.ReplicaFrames;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import halyard.shardprotocol.sbe.QueryFailedDecoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.venue.Venue;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Listens to one replica's statuses, over the route that its own site's gateways take, and times the round trip. */
final class ReplicaProbe implements LinkHandler {
    private static final int MAX_FRAME_LENGTH = 1 << 17;
    private static final int ROOM = 64 + ClientId.MAX_ENCODED_LENGTH;
    private static final long ASK_PERIOD_NS = 1_000_000_000;
    private static final long REDIAL_NS = 500_000_000;
    private static final long NOT_ASKED = -1;
    /** One that counts up, since those are looked up without the disk. */
    private static final ClientId ANY_ID = ClientId.of("monitor-1");

    final int shard;
    final Site site;

    private final Venue venue;
    private final Loop loop;
    private final Address address;
    private final long maxSilenceNs;
    private final MessageHeaderEncoder outHeader = new MessageHeaderEncoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private @Nullable Link link;
    private @Nullable ReplicaState state;
    private long dialAtNs;
    private long heardNs;
    private long askAtNs;
    private long askedNs = NOT_ASKED;
    private long roundTripNs;

    ReplicaProbe(Venue venue, Site from, int shard, Site site, Loop loop) {
        this.venue = venue;
        this.shard = shard;
        this.site = site;
        this.loop = loop;
        address = venue.route(from, venue.replicaAddress(shard, site));
        maxSilenceNs = Math.max(1_000_000_000, 2 * venue.tuning().takeoverTimeoutNs());
    }

    /** Null until the first dial has had an outcome. */
    @Nullable
    ReplicaState state() {
        return state;
    }

    /** 0 if it isn't known. It includes the wait for the replica's next turn. */
    long roundTripNs() {
        return roundTripNs;
    }

    void work(long nowNs) {
        if (link == null) {
            if (nowNs >= dialAtNs) {
                heardNs = nowNs;
                link = loop.connect(address, MAX_FRAME_LENGTH, this);
            }
        } else if (nowNs - heardNs > maxSilenceNs) {
            drop("no answer");
        } else if (link.isOpen() && askedNs == NOT_ASKED && nowNs >= askAtNs) {
            ask(link, nowNs);
        }
    }

    void close() {
        if (link != null) {
            link.close();
        }
        link = null;
    }

    @Override
    public void onOpen(Link opened) {
        opened.commit(new HelloEncoder()
                .wrapAndApplyHeader(opened.claim(ROOM), 0, outHeader)
                .venueId(venue.id())
                .shardCount(venue.shardCount())
                .shard(shard)
                .limit());
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        if (!from.equals(link)) {
            return;
        }
        heardNs = loop.nanoTime();
        if (!ReplicaFrames.isWellFormed(frame, header)) {
            drop("what listens there is not a replica");
            return;
        }
        switch (header.templateId()) {
            case ReplicaStatusDecoder.TEMPLATE_ID -> state = ReplicaState.decode(site, frame);
            case OrderStateDecoder.TEMPLATE_ID, QueryFailedDecoder.TEMPLATE_ID -> {
                roundTripNs = heardNs - askedNs;
                askedNs = NOT_ASKED;
            }
            case RefusalDecoder.TEMPLATE_ID -> drop("refused: " + ReplicaFrames.reasonOfRefusal(frame, header));
            default -> {}
        }
    }

    @Override
    public void onClosed(Link closed) {
        if (closed.equals(link)) {
            drop("no answer");
        }
    }

    /** A Ping gets no answer. A question about an order does, changes nothing, and keeps the link open as well. */
    private void ask(Link open, long nowNs) {
        MutableDirectBuffer frame = open.claim(ROOM);
        int idField = new QueryOrderEncoder()
                .wrapAndApplyHeader(frame, 0, outHeader)
                .request(0)
                .account(0)
                .instrument(0)
                .limit();
        int idStart = idField + QueryOrderEncoder.clientIdHeaderLength();
        var out = new ByteWriter().wrap(frame, idStart);
        ANY_ID.write(out);
        frame.putInt(idField, out.offset() - idStart, ByteOrder.LITTLE_ENDIAN);
        open.commit(out.offset());
        askedNs = loop.nanoTime();
        open.flush();
        askAtNs = nowNs + ASK_PERIOD_NS;
    }

    private void drop(String why) {
        close();
        state = ReplicaState.unreachable(site, why);
        askedNs = NOT_ASKED;
        roundTripNs = 0;
        dialAtNs = loop.nanoTime() + REDIAL_NS;
    }
}
