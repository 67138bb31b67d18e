package halyard.adapter.feed;

import halyard.gateway.base.EndCause;
import halyard.gateway.directory.Login;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.OpenOrder;
import halyard.orders.StatusChange;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Sends the whole feed to the feed nodes that follow this one. Each is a subscriber like any other, but proves itself as a member. */
final class RelayServer {
    private final GatewayCore core;
    private final List<Follower> followers = new ArrayList<>();
    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    private final ByteWriter out = new ByteWriter();

    RelayServer(GatewayCore core, Address address) {
        this.core = core;
        core.context.loop().listen(address, RelayFrame.MAX_LENGTH, Follower::new);
    }

    /** Call it after the core's turn. */
    void work() {
        followers.removeIf(follower -> !follower.session.isOpen());
        followers.forEach(Follower::sendPositionsIfMoved);
    }

    private ByteWriter begin(RelayFrame kind) {
        out.wrap(frame, 0).writeByte(kind.ordinal());
        return out;
    }

    private void write(long... values) {
        for (long value : values) {
            out.writeVarLong(value);
        }
    }

    private void write(Sequences sequences) {
        write(sequences.size());
        for (int i = 0; i < sequences.size(); i++) {
            write(sequences.instrument(i), sequences.sequence(i));
        }
    }

    private final class Follower extends QuietClient implements LinkHandler {
        private final Link link;
        private final Session session;
        private long sumOfPositions;

        Follower(Link link) {
            this.link = link;
            begin(RelayFrame.LEVEL).writeVarLong(FeatureLevel.CURRENT);
            send();
            session = core.open(Login.FOLLOWER, 0, List.of(), this);
            session.feed.subscribe(0, new int[0], List.of(), true);
            followers.add(this);
        }

        void sendPositionsIfMoved() {
            long sum = IntStream.range(0, core.shards.length)
                    .mapToLong(session.feed::position)
                    .sum();
            if (sum != sumOfPositions) {
                sumOfPositions = sum;
                onTick();
            }
        }

        @Override
        public void onFrame(Link from, DirectBuffer unexpected, int length) {
            link.close();
        }

        @Override
        public void onClosed(Link from) {
            session.close();
        }

        @Override
        public void onEnded(EndCause cause, String reason) {
            link.close();
        }

        @Override
        public int backlog() {
            return link.backlog();
        }

        @Override
        public void onTick() {
            begin(RelayFrame.POSITIONS);
            for (int shard = 0; shard < core.shards.length; shard++) {
                write(
                        session.feed.position(shard) + 1,
                        core.definitionsOf(shard).all().size());
            }
            send();
        }

        /** The follower's threads must hear of it before any of its updates. */
        @Override
        public void onListed(List<Instrument> instruments) {
            onTick();
        }

        @Override
        public void onSnapshot(ViewPart part) {
            begin(RelayFrame.SNAPSHOT);
            write(
                    part.shard,
                    part.position,
                    part.era,
                    part.first ? 1 : 0,
                    part.last ? 1 : 0,
                    core.definitionsOf(part.shard).all().size());
            write(part.sequences);
            for (int i = 0; i < part.orderCount; i++) {
                OpenOrder order = part.order(i);
                write(
                        order.instrument,
                        order.orderId,
                        order.priority,
                        order.price,
                        order.openQuantity,
                        order.side.ordinal());
            }
            send();
        }

        @Override
        public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
            begin(RelayFrame.STATUSES).writeVarLong(shard);
            restricted.forEach(status -> status.write(out));
            send();
        }

        @Override
        public void onFeedUpdate(FeedUpdate update) {
            update.write(begin(RelayFrame.UPDATE));
            send();
        }

        @Override
        public void onFeedNotice(FeedNotice notice) {
            RelayedNotices.write(notice, begin(RelayFrame.NOTICE));
            send();
        }

        @Override
        public void onStatusChange(StatusChange change) {
            begin(RelayFrame.STATUS_CHANGE);
            write(change.position(), change.epoch(), change.timeMicros());
            change.setting().write(out);
            write(change.phase().ordinal());
            send();
        }

        @Override
        public void onFeedHeartbeat(Sequences idle) {
            begin(RelayFrame.IDLE);
            write(idle);
            send();
        }

        private void send() {
            link.claim(out.offset()).putBytes(0, frame, 0, out.offset());
            link.commit(out.offset());
        }
    }
}
