package halyard.gateway.core;

import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.runtime.Link;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.EndQueryEncoder;
import halyard.shardprotocol.sbe.FollowEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.NextPageEncoder;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.shardprotocol.sbe.PresenceEncoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import halyard.shardprotocol.sbe.QueryOrdersEncoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import halyard.shardprotocol.sbe.SubmitEncoder;
import halyard.shardprotocol.sbe.SubmitMassCancelEncoder;
import halyard.shardprotocol.sbe.UnfollowEncoder;
import halyard.venue.Venue;
import java.nio.ByteOrder;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes what a gateway sends to a replica. Without a link, it is dropped. */
final class ReplicaRequests {
    private static final int ROOM = 64 + Action.MAX_ENCODED_LENGTH;
    private static final int LENGTH_PREFIX = SubmitEncoder.actionHeaderLength();

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SubmitEncoder submit = new SubmitEncoder();
    private final PingEncoder ping = new PingEncoder();
    private final ByteWriter out = new ByteWriter();
    private @Nullable Link link;

    void use(@Nullable Link open) {
        link = open;
    }

    boolean isOpen() {
        return link != null;
    }

    int backlog() {
        return link == null ? 0 : link.backlog();
    }

    void hello(Venue venue, int shard) {
        commit(new HelloEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .venueId(venue.id())
                .shardCount(venue.shardCount())
                .shard(shard)
                .limit());
    }

    void ping() {
        commit(ping.wrapAndApplyHeader(claim(ROOM), 0, header).limit());
    }

    void submit(Attempt attempt, long sentNs) {
        MutableDirectBuffer frame = claim(ROOM);
        submit.wrapAndApplyHeader(frame, 0, header)
                .attempt(attempt.number)
                .epoch(attempt.epoch)
                .sentNs(sentNs)
                .resubmission(attempt.resubmission ? Bool.YES : Bool.NO)
                .graceMs(attempt.graceMs);
        attempt.action.write(out.wrap(frame, submit.limit() + LENGTH_PREFIX));
        commitWritten(frame, submit.limit());
    }

    void massCancel(long number, int epoch, long sentNs, int session, MassCancel request) {
        MutableDirectBuffer frame = claim(ROOM);
        var message = new SubmitMassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .attempt(number)
                .epoch(epoch)
                .sentNs(sentNs)
                .session(session);
        request.write(out.wrap(frame, message.limit() + LENGTH_PREFIX));
        commitWritten(frame, message.limit());
    }

    void presence(byte[] guards) {
        commit(new PresenceEncoder()
                .wrapAndApplyHeader(claim(ROOM + guards.length), 0, header)
                .putGuards(guards, 0, guards.length)
                .limit());
    }

    void follow(long historyOffset) {
        commit(new FollowEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .historyOffset(historyOffset)
                .limit());
    }

    void unfollow() {
        commit(new UnfollowEncoder().wrapAndApplyHeader(claim(ROOM), 0, header).limit());
    }

    void readHistory(long request, long position, long historyOffset) {
        commit(new ReadHistoryEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .position(position)
                .historyOffset(historyOffset)
                .limit());
    }

    void queryOrder(long request, int account, int instrument, ClientId id) {
        MutableDirectBuffer frame = claim(ROOM);
        var query = new QueryOrderEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .request(request)
                .account(account)
                .instrument(instrument);
        id.write(out.wrap(frame, query.limit() + LENGTH_PREFIX));
        commitWritten(frame, query.limit());
    }

    void queryOrders(long request, View.Scope scope) {
        var query = new QueryOrdersEncoder()
                .wrapAndApplyHeader(claim(ROOM + scope.instruments.length * Integer.BYTES), 0, header)
                .request(request)
                .firstAccount(scope.firstAccount)
                .lastAccount(scope.lastAccount);
        var group = query.instrumentsCount(scope.instruments.length);
        for (int instrument : scope.instruments) {
            group.next().instrument(instrument);
        }
        commit(query.limit());
    }

    void nextPage(long request) {
        commit(new NextPageEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .limit());
    }

    void endQuery(long request) {
        commit(new EndQueryEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .limit());
    }

    private MutableDirectBuffer claim(int length) {
        return link == null ? new ExpandableArrayBuffer(length) : link.claim(length);
    }

    /** Ends a frame whose last field was written in place, behind its length. */
    private void commitWritten(MutableDirectBuffer frame, int field) {
        frame.putInt(field, out.offset() - field - LENGTH_PREFIX, ByteOrder.LITTLE_ENDIAN);
        commit(out.offset());
    }

    private void commit(int length) {
        if (link != null) {
            link.commit(length);
        }
    }
}
