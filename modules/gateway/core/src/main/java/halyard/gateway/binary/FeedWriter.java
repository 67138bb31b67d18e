package halyard.gateway.binary;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.clientprotocol.sbe.FeedHeartbeatEncoder;
import halyard.clientprotocol.sbe.FeedUpdateEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.SnapshotPartEncoder;
import halyard.clientprotocol.sbe.SubscribedEncoder;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.Encodings;
import halyard.gateway.reports.FeedUpdate;
import halyard.orders.FeedNotice;
import halyard.orders.OpenOrder;
import halyard.orders.Sharding;
import halyard.runtime.Link;
import org.agrona.ExpandableArrayBuffer;

/** Encodes the public feed. No account or client ID passes through here. */
final class FeedWriter {
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final FeedUpdateEncoder update = new FeedUpdateEncoder();
    private final FeedHeartbeatEncoder heartbeat = new FeedHeartbeatEncoder();
    private final SnapshotPartEncoder snapshot = new SnapshotPartEncoder();
    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    private final int shardCount;

    FeedWriter(int shardCount) {
        this.shardCount = shardCount;
    }

    void subscribed(Link link, long request) {
        link.commit(new SubscribedEncoder()
                .wrapAndApplyHeader(link.claim(Frames.ROOM), 0, header)
                .request(request)
                .limit());
    }

    void update(Link link, FeedUpdate source) {
        byte[] encoded = source.encoded(Encodings.Format.BINARY);
        if (encoded == null) {
            encode(source);
            encoded = source.keepCopy(Encodings.Format.BINARY, frame, update.limit());
        }
        link.claim(encoded.length).putBytes(0, encoded);
        link.commit(encoded.length);
    }

    void notice(Link link, FeedNotice notice) {
        link.commit(NoticeWriter.encode(
                link.claim(Frames.ROOM), notice, Sharding.shardOf(notice.instrument(), shardCount)));
    }

    void heartbeat(Link link, Sequences idle) {
        int room = Frames.ROOM + idle.size() * FeedHeartbeatEncoder.InstrumentsEncoder.sbeBlockLength();
        var instruments =
                heartbeat.wrapAndApplyHeader(link.claim(room), 0, header).instrumentsCount(idle.size());
        for (int i = 0; i < idle.size(); i++) {
            instruments.next().instrument(idle.instrument(i)).sequence(idle.sequence(i));
        }
        link.commit(heartbeat.limit());
    }

    void snapshot(Link link, ViewPart part) {
        int room = Frames.ROOM
                + part.sequences.size() * SnapshotPartEncoder.SequencesEncoder.sbeBlockLength()
                + part.orderCount * SnapshotPartEncoder.OrdersEncoder.sbeBlockLength();
        var sequences = snapshot.wrapAndApplyHeader(link.claim(room), 0, header)
                .position(part.position)
                .shard(part.shard)
                .first(Frames.bool(part.first))
                .last(Frames.bool(part.last))
                .era(part.era)
                .sequencesCount(part.sequences.size());
        for (int i = 0; i < part.sequences.size(); i++) {
            sequences.next().instrument(part.sequences.instrument(i)).sequence(part.sequences.sequence(i));
        }
        var orders = snapshot.ordersCount(part.orderCount);
        for (int i = 0; i < part.orderCount; i++) {
            OpenOrder order = part.order(i);
            orders.next()
                    .orderId(order.orderId)
                    .priority(order.priority)
                    .price(order.price)
                    .quantity(order.openQuantity)
                    .instrument(order.instrument)
                    .side(Frames.side(order.side));
        }
        link.commit(snapshot.limit());
    }

    private void encode(FeedUpdate source) {
        update.wrapAndApplyHeader(frame, 0, header)
                .position(source.position())
                .sequence(source.sequence())
                .timeMicros(source.timeMicros())
                .epoch(source.epoch())
                .instrument(source.instrument())
                .last(Frames.bool(source.isLast()))
                .shard(Sharding.shardOf(source.instrument(), shardCount));
        var events = update.eventsCount(source.eventCount());
        for (int i = 0; i < source.eventCount(); i++) {
            events.next()
                    .orderId(source.orderId(i))
                    .price(source.price(i))
                    .quantity(source.quantity(i))
                    .kind(FeedEventCode.get((short) source.kind(i).ordinal()))
                    .side(Frames.side(source.side(i)));
        }
    }
}
