package halyard.gateway.core.uplink;

import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.EncodedLists;
import halyard.orders.MalformedDataException;
import halyard.orders.MassCancel;
import halyard.orders.SessionValue;
import halyard.runtime.Link;
import halyard.runtime.Loop;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.NameList;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeSessionsEncoder;
import halyard.shardprotocol.sbe.CreditDecoder;
import halyard.shardprotocol.sbe.DefineEncoder;
import halyard.shardprotocol.sbe.EndQueryEncoder;
import halyard.shardprotocol.sbe.FilterEncoder;
import halyard.shardprotocol.sbe.FollowEncoder;
import halyard.shardprotocol.sbe.GatewayLinkEncoder;
import halyard.shardprotocol.sbe.HasVenueFileEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.NextPageEncoder;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.shardprotocol.sbe.PresenceEncoder;
import halyard.shardprotocol.sbe.QueryFreshEncoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import halyard.shardprotocol.sbe.QueryOrdersEncoder;
import halyard.shardprotocol.sbe.QueryPastStampsEncoder;
import halyard.shardprotocol.sbe.QuerySessionsEncoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import halyard.shardprotocol.sbe.SubmitMassCancelEncoder;
import halyard.shardprotocol.sbe.UnfollowEncoder;
import halyard.venue.Venue;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Encodes what a gateway sends to a replica. Without a link, it is dropped. */
public final class ReplicaRequests {
    private static final int ROOM = 64 + Action.MAX_ENCODED_LENGTH;
    private static final int LENGTH_PREFIX = Integer.BYTES;
    private static final int MAX_TOPICS_IN_A_MESSAGE = 16_384;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SubmitBatch batch = new SubmitBatch();
    private final PingEncoder ping = new PingEncoder();
    private final ByteWriter out = new ByteWriter();
    private final FilterBarrier filterBarrier = new FilterBarrier();
    private final EventFilter eventFilter;
    private final Loop loop;
    private final int window;
    private @Nullable Link link;

    // Attempts on the present link, by kind.
    private long sentAtLastTake;
    private long ordersSent;
    private long urgentSent;
    private long ordersReleased;
    private long urgentReleased;
    private long fencesSeen;

    /** It may have {@code window} attempts of each kind that the replica has not released. */
    ReplicaRequests(Loop loop, EventFilter eventFilter, int window) {
        this.loop = loop;
        this.window = window;
        this.eventFilter = eventFilter;
    }

    void use(@Nullable Link open) {
        link = open;
        filterBarrier.clear();
        batch.finish();
        ordersSent = 0;
        sentAtLastTake = 0;
        urgentSent = 0;
        ordersReleased = 0;
        urgentReleased = 0;
        fencesSeen = 0;
    }

    /** What is sent from now on has been judged with that fence in mind. */
    void onFence(long number) {
        flushAttempts();
        fencesSeen = Math.max(fencesSeen, number);
    }

    /** How many more attempts of a kind may be sent now. */
    public int credit(boolean urgent) {
        return (int) Math.max(0, window - (urgent ? urgentSent - urgentReleased : ordersSent - ordersReleased));
    }

    /** The attempts sent on credit since the last call. */
    public long takeSent() {
        long taken = ordersSent + urgentSent - sentAtLastTake;
        sentAtLastTake += taken;
        return taken;
    }

    void onCredit(CreditDecoder credit) {
        if (credit.orders() < ordersReleased
                || credit.orders() > ordersSent
                || credit.urgent() < urgentReleased
                || credit.urgent() > urgentSent) {
            throw new MalformedDataException("it released attempts that it was not sent");
        }
        ordersReleased = credit.orders();
        urgentReleased = credit.urgent();
    }

    boolean isOpen() {
        return link != null;
    }

    public int backlog() {
        return link == null ? 0 : link.backlog() + filterBarrier.bytes();
    }

    void hello(Venue venue, int shard) {
        commit(new HelloEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .venueId(venue.id())
                .shardCount(venue.shardCount())
                .shard(shard)
                .limit());
    }

    void identify(long dialer, int generation) {
        commit(new GatewayLinkEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .dialer(dialer)
                .generation(generation)
                .limit());
    }

    void ping(long sentNs, long aheadNs) {
        commit(ping.wrapAndApplyHeader(claim(ROOM), 0, header)
                .sentNs(sentNs)
                .aheadNs(aheadNs)
                .clockId(loop.clockId())
                .limit());
    }

    /** It leaves with the rest of this turn's, at {@link #flushAttempts} or once they fill a message. */
    public void submit(Submission attempt, long nowNs) {
        long awaited = eventFilter.awaitedBy(attempt.action.session);
        if (awaited != 0 || !batch.suits(attempt)) {
            flushAttempts();
        }
        if (batch.isEmpty()) {
            loop.wake(); // This turn's flush may be over.
        }
        batch.add(attempt, nowNs, fencesSeen);
        if (attempt.epoch != Submission.LOOKUP) {
            urgentSent += attempt.action.kind.isUrgent() ? 1 : 0;
            ordersSent += attempt.action.kind.isUrgent() ? 0 : 1;
        }
        if (awaited != 0) {
            filterBarrier.hold(awaited, batch.frame(), batch.finish());
        } else if (batch.isFull() && link != null) {
            flushAttempts();
            link.flush();
        } else if (link == null) {
            batch.finish();
        }
    }

    void flushAttempts() {
        if (!batch.isEmpty()) {
            int length = batch.finish();
            claim(length).putBytes(0, batch.frame(), 0, length);
            commit(length);
        }
    }

    public void massCancel(long number, int epoch, int session, MassCancel cancel, long connection, boolean follows) {
        flushAttempts();
        MutableDirectBuffer frame = claim(ROOM);
        var message = new SubmitMassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .attempt(number)
                .epoch(epoch)
                .sentNs(loop.nanoTime())
                .session(session)
                .fencesSeen(fencesSeen)
                .connection(connection)
                .followsMassCancel(follows ? Bool.YES : Bool.NO);
        cancel.write(out.wrap(frame, message.limit() + LENGTH_PREFIX));
        commitAttempt(frame, message.limit(), session);
    }

    /** Lets out the attempts that were waiting for the stream to cover their sessions. */
    void release(long coveredVersion) {
        if (link != null) {
            filterBarrier.release(coveredVersion, link);
        }
    }

    void filter(long version, IntArrayList added, IntArrayList removed) {
        int nextAdded = 0;
        int nextRemoved = 0;
        int left = added.size() + removed.size();
        do {
            int count = Math.min(left, MAX_TOPICS_IN_A_MESSAGE);
            int addedCount = Math.min(count, added.size() - nextAdded);
            left -= count;
            var message = new FilterEncoder()
                    .wrapAndApplyHeader(claim(ROOM + count * Integer.BYTES), 0, header)
                    .version(left == 0 ? version : 0);
            var adds = message.addedCount(addedCount);
            for (int i = 0; i < addedCount; i++) {
                adds.next().topic(added.getInt(nextAdded++));
            }
            var removals = message.removedCount(count - addedCount);
            for (int i = addedCount; i < count; i++) {
                removals.next().topic(removed.getInt(nextRemoved++));
            }
            commit(message.limit());
        } while (left > 0);
    }

    public void presence(byte[] guards, boolean arms) {
        commit(new PresenceEncoder()
                .wrapAndApplyHeader(claim(ROOM + guards.length), 0, header)
                .fencesSeen(fencesSeen)
                .arms(arms ? Bool.YES : Bool.NO)
                .putGuards(guards, 0, guards.length)
                .limit());
    }

    public void define(byte[] definitions) {
        commit(new DefineEncoder()
                .wrapAndApplyHeader(claim(ROOM + definitions.length), 0, header)
                .putDefinitions(definitions, 0, definitions.length)
                .limit());
    }

    void tellVenueFile(long fingerprint) {
        commit(new HasVenueFileEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .fingerprint(fingerprint)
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

    public void readHistory(long request, long position, long historyOffset) {
        commit(new ReadHistoryEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .position(position)
                .historyOffset(historyOffset)
                .limit());
    }

    public void querySessions(long request, List<Integer> sessions) {
        byte[] bytes = EncodedLists.<Integer>encode(sessions, (session, to) -> to.writeVarLong(session));
        commit(new QuerySessionsEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .putSessions(bytes, 0, bytes.length)
                .limit());
    }

    public void changeSessions(long request, int epoch, List<SessionValue> values) {
        byte[] bytes = EncodedLists.encode(values, SessionValue::write);
        commit(new ChangeSessionsEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .epoch(epoch)
                .putValues(bytes, 0, bytes.length)
                .limit());
    }

    public void queryPastStamps(long request, List<Moment> moments) {
        byte[] bytes = EncodedLists.encode(moments, Moment::write);
        commit(new QueryPastStampsEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .putMoments(bytes, 0, bytes.length)
                .limit());
    }

    public void queryFresh(long request) {
        commit(new QueryFreshEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .limit());
    }

    public void queryOrder(long request, int account, int instrument, ClientId id, @Nullable NameList names) {
        MutableDirectBuffer frame = claim(ROOM + NameList.MAX_ENCODED_LENGTH);
        var query = new QueryOrderEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .request(request)
                .account(account)
                .instrument(instrument);
        id.write(out.wrap(frame, query.limit() + LENGTH_PREFIX));
        if (names != null) {
            names.write(out);
        }
        commit(endWritten(frame, query.limit()));
    }

    public void queryOrders(long request, int firstAccount, int lastAccount, int session, int[] instruments) {
        var query = new QueryOrdersEncoder()
                .wrapAndApplyHeader(claim(ROOM + instruments.length * Integer.BYTES), 0, header)
                .request(request)
                .firstAccount(firstAccount)
                .lastAccount(lastAccount)
                .session(session);
        var group = query.instrumentsCount(instruments.length);
        for (int instrument : instruments) {
            group.next().instrument(instrument);
        }
        commit(query.limit());
    }

    public void nextPage(long request) {
        commit(new NextPageEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .limit());
    }

    public void endQuery(long request) {
        commit(new EndQueryEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .limit());
    }

    private MutableDirectBuffer claim(int length) {
        return link == null ? new ExpandableArrayBuffer(length) : link.claim(length);
    }

    private void commitAttempt(MutableDirectBuffer frame, int field, int session) {
        int length = endWritten(frame, field);
        long awaited = eventFilter.awaitedBy(session);
        if (awaited == 0) {
            commit(length);
        } else if (link != null) {
            filterBarrier.hold(awaited, frame, length);
        }
    }

    /** Ends a frame whose last field was written in place, behind its length. Returns the frame's length. */
    private int endWritten(MutableDirectBuffer frame, int field) {
        frame.putInt(field, out.offset() - field - LENGTH_PREFIX, ByteOrder.LITTLE_ENDIAN);
        return out.offset();
    }

    private void commit(int length) {
        if (link != null) {
            link.commit(length);
        }
    }
}
