package halyard.gateway.uplink;

import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.DirectoryMark;
import halyard.orders.EncodedLists;
import halyard.orders.FirmRequest;
import halyard.orders.GuardDecision;
import halyard.orders.MarketControl.PullQuotes;
import halyard.orders.MassCancel;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.Loop;
import halyard.shardprotocol.GuardRequest;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.SessionWrite;
import halyard.shardprotocol.sbe.AskGuardsEncoder;
import halyard.shardprotocol.sbe.AskRanksEncoder;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.CarryTripsEncoder;
import halyard.shardprotocol.sbe.ChangeRiskEncoder;
import halyard.shardprotocol.sbe.ChangeSessionsEncoder;
import halyard.shardprotocol.sbe.DefineEncoder;
import halyard.shardprotocol.sbe.EndQueryEncoder;
import halyard.shardprotocol.sbe.FindTimeEncoder;
import halyard.shardprotocol.sbe.HasVenueFileEncoder;
import halyard.shardprotocol.sbe.HeedsEncoder;
import halyard.shardprotocol.sbe.NextPageEncoder;
import halyard.shardprotocol.sbe.PresenceEncoder;
import halyard.shardprotocol.sbe.QueryFreshEncoder;
import halyard.shardprotocol.sbe.QueryOpenEncoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import halyard.shardprotocol.sbe.QueryOrdersEncoder;
import halyard.shardprotocol.sbe.QueryRiskEncoder;
import halyard.shardprotocol.sbe.QuerySessionsEncoder;
import halyard.shardprotocol.sbe.QueryTripsEncoder;
import halyard.shardprotocol.sbe.QueryVerdictEncoder;
import halyard.shardprotocol.sbe.ReadExcerptsEncoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import halyard.shardprotocol.sbe.SubmitMassCancelEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes what a core sends to a replica, and keeps its credit. */
public final class ReplicaRequests extends LinkRequests {
    private static final int LENGTH_PREFIX = Integer.BYTES;

    private final SubmitBatch batch = new SubmitBatch();
    private final ByteWriter out = new ByteWriter();
    private final FilterBarrier filterBarrier = new FilterBarrier();
    private final EventFilter eventFilter;
    private final CoreLinks core;
    private final Loop loop;
    private final int shard;
    private final int window;
    private final Credit orderCredit = new Credit();
    private final Credit urgentCredit = new Credit();
    private final Runnable endTurn = this::endTurn;
    private boolean awaitsEndOfTurn;
    private long sentSinceTake;
    private int firmsWithOrders;
    private int firmsWithUrgent;

    private DirectoryMark heeded = DirectoryMark.START;
    private boolean hasToldHeeded;

    ReplicaRequests(CoreLinks core, int shard, Site site, EventFilter eventFilter) {
        this.core = core;
        this.shard = shard;
        this.eventFilter = eventFilter;
        loop = core.context.loop();
        window = core.uplink.creditWith(site);
    }

    void open(Link opened) {
        use(opened);
        hasToldHeeded = false;
    }

    /** What has not left by now never will. */
    void close() {
        use(null);
        flushAttempts();
        filterBarrier.clear();
        orderCredit.reset();
        urgentCredit.reset();
    }

    /** Only a replica that knows {@link halyard.orders.FeatureLevel#SEEN_GUARDS} can read of them. */
    void setTellsFirstOrders(boolean tells) {
        batch.tellsFirstOrders = tells;
    }

    /** For the link to the primary. See {@link CreditShares}. */
    void renewCredit() {
        orderCredit.allow(core.credit.renew(shard, false, orderCredit.used(), firmsWithOrders, window));
        urgentCredit.allow(core.credit.renew(shard, true, urgentCredit.used(), firmsWithUrgent, window));
    }

    /** How many firms wait for each kind of credit. */
    public void setWaitingFirms(int withOrders, int withUrgent) {
        firmsWithOrders = withOrders;
        firmsWithUrgent = withUrgent;
    }

    void onReleased(long orders, long urgent) {
        orderCredit.onReleased(orders);
        urgentCredit.onReleased(urgent);
    }

    /** What is sent from now on has been let in by that much of the shard's directory. */
    void heed(DirectoryMark mark) {
        hasToldHeeded &= mark.equals(heeded);
        heeded = mark;
    }

    /** It must not pass an attempt that was let in earlier. */
    private void tellHeeded() {
        if (hasToldHeeded) {
            return;
        }
        hasToldHeeded = true;
        flushAttempts();
        MutableDirectBuffer frame = claim(ROOM);
        int length = new HeedsEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .changes(heeded.changes())
                .revocations(heeded.revocations())
                .limit();
        if (!filterBarrier.holdBehindAll(frame, length)) {
            commit(length);
        }
    }

    /** How many of the wanted attempts of a kind may be sent now. */
    public int credit(boolean urgent, int wanted) {
        return Math.min(wanted, creditOf(urgent).left());
    }

    /** Whether a paced session may have some of the credit for cancels and reduces. */
    public boolean hasPacedCredit() {
        return urgentCredit.hasRoomForPaced();
    }

    /** The latest cancel or reduce was a paced session's. */
    public void onPacedSent() {
        urgentCredit.onPacedSent();
    }

    /** The attempts sent on credit since the last call. */
    public long takeSent() {
        long taken = sentSinceTake;
        sentSinceTake = 0;
        return taken;
    }

    public int backlog() {
        return link == null ? 0 : link.backlog() + filterBarrier.bytes();
    }

    /** It leaves with the rest of this turn's, at {@link CoreLinks#send} or once they fill a message. */
    public void submit(Submission attempt, long nowNs) {
        if (link == null) {
            return;
        }
        tellHeeded();
        long awaited = eventFilter.awaitedBy(attempt.action.session);
        if (awaited != 0 || !batch.suits(attempt)) {
            flushAttempts();
        }
        if (!awaitsEndOfTurn) {
            awaitsEndOfTurn = true;
            core.sendLater(endTurn);
        }
        batch.add(attempt, nowNs);
        if (attempt.epoch != Submission.LOOKUP) {
            creditOf(attempt.action.kind.isUrgent()).spend();
            sentSinceTake++;
        }
        if (awaited != 0) {
            filterBarrier.hold(awaited, batch.frame(), batch.finish());
        } else if (batch.isFull()) {
            flushAttempts();
            link.flush();
        }
    }

    private void endTurn() {
        awaitsEndOfTurn = false;
        flushAttempts();
    }

    private void flushAttempts() {
        if (!batch.isEmpty()) {
            pass(batch.frame(), batch.finish());
        }
    }

    public void massCancel(long number, int epoch, int session, MassCancel cancel, long generation, boolean follows) {
        tellHeeded();
        flushAttempts();
        MutableDirectBuffer frame = claim(ROOM);
        var message = new SubmitMassCancelEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .attempt(number)
                .epoch(epoch)
                .sentNs(loop.nanoTime())
                .session(session)
                .generation(generation)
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

    public void presence(List<PresenceEntry> changes, boolean startsAnew, long asOfNs) {
        tellHeeded();
        byte[] bytes = EncodedLists.encode(changes, PresenceEntry::write);

        commit(new PresenceEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .startsAnew(startsAnew ? Bool.YES : Bool.NO)
                .asOfNs(asOfNs)
                .putChanges(bytes, 0, bytes.length)
                .limit());
    }

    /** {@code areOwn} unless they are of other gateways' connections. */
    public void askGuards(List<GuardRequest> requests, boolean areOwn) {
        tellHeeded();
        for (int next = 0; next < requests.size(); next += GuardRequest.MAX_IN_A_MESSAGE) {
            int end = Math.min(requests.size(), next + GuardRequest.MAX_IN_A_MESSAGE);
            byte[] bytes = EncodedLists.encode(requests.subList(next, end), GuardRequest::write);
            commit(new AskGuardsEncoder()
                    .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                    .core(areOwn ? core.dialer : GuardDecision.NO_CORE)
                    .putRequests(bytes, 0, bytes.length)
                    .limit());
        }
    }

    public void askRanks(long request, List<Ranking> least) {
        tellHeeded();
        byte[] bytes = EncodedLists.encode(least, Ranking::write);
        commit(new AskRanksEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .putRankings(bytes, 0, bytes.length)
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

    public void readHistory(long request, long position, long historyOffset) {
        commit(new ReadHistoryEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .position(position)
                .historyOffset(historyOffset)
                .limit());
    }

    public void findTime(long request, long timeMicros, long position) {
        commit(new FindTimeEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .timeMicros(timeMicros)
                .position(position)
                .limit());
    }

    public void readExcerpts(long request, long position, long historyOffset, int[] topics) {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * topics.length).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asIntBuffer().put(topics);
        commit(new ReadExcerptsEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.capacity()), 0, header)
                .request(request)
                .position(position)
                .historyOffset(historyOffset)
                .putTopics(bytes.array(), 0, bytes.capacity())
                .limit());
    }

    public void querySessions(long request, List<Integer> sessions) {
        byte[] bytes = EncodedLists.<Integer>encode(
                sessions, (session, to) -> to.writeVarLong(Integer.toUnsignedLong(session)));
        commit(new QuerySessionsEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .putSessions(bytes, 0, bytes.length)
                .limit());
    }

    public void changeSessions(long request, int epoch, List<SessionWrite> values) {
        tellHeeded();
        byte[] bytes = EncodedLists.encode(values, SessionWrite::write);
        commit(new ChangeSessionsEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .epoch(epoch)
                .putValues(bytes, 0, bytes.length)
                .limit());
    }

    public void queryTrips(long request, long after) {
        commit(new QueryTripsEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .after(after)
                .limit());
    }

    public void carryTrips(int epoch, List<PullQuotes> pulls) {
        byte[] bytes = EncodedLists.encode(pulls, PullQuotes::write);
        commit(new CarryTripsEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .epoch(epoch)
                .putPulls(bytes, 0, bytes.length)
                .limit());
    }

    public void changeRisk(long request, int epoch, FirmRequest change) {
        tellHeeded();
        byte[] bytes = EncodedLists.encode(List.of(change), FirmRequest::write);
        commit(new ChangeRiskEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .epoch(epoch)
                .putFirmRequest(bytes, 0, bytes.length)
                .limit());
    }

    public void queryVerdict(long request, int epoch, FirmRequest change) {
        byte[] bytes = EncodedLists.encode(List.of(change), FirmRequest::write);
        commit(new QueryVerdictEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .epoch(epoch)
                .putFirmRequest(bytes, 0, bytes.length)
                .limit());
    }

    public void queryRisk(long request, int firm, int account, int instrument) {
        commit(new QueryRiskEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .firm(firm)
                .account(account)
                .instrument(instrument)
                .limit());
    }

    /** Of the orders that they name. Only for a replica that {@link ReplicaLink#checksOpenOrders}. */
    public void queryOpen(long request, List<Action> cancels) {
        byte[] bytes = EncodedLists.encode(cancels, (cancel, to) -> {
            to.writeVarLong(cancel.account);
            to.writeVarLong(cancel.instrument);
            cancel.refId.write(to);
        });
        commit(new QueryOpenEncoder()
                .wrapAndApplyHeader(claim(ROOM + bytes.length), 0, header)
                .request(request)
                .putNames(bytes, 0, bytes.length)
                .limit());
    }

    public void queryFresh(long request) {
        commit(new QueryFreshEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .request(request)
                .limit());
    }

    public void queryOrder(
            long request,
            int account,
            int instrument,
            ClientId id,
            @Nullable BustLookup bust,
            @Nullable Naming naming) {
        MutableDirectBuffer frame = claim(ROOM + Naming.MAX_ENCODED_LENGTH);
        var query = new QueryOrderEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .request(request)
                .account(account)
                .instrument(instrument);
        id.write(out.wrap(frame, query.limit() + LENGTH_PREFIX));
        out.writeVarLong(bust == null ? 0 : bust.orderId());
        if (bust != null && bust.sequence() != BustLookup.NOW) {
            out.writeVarLong(bust.sequence());
        } else if (naming != null) {
            naming.write(out);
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

    private Credit creditOf(boolean urgent) {
        return urgent ? urgentCredit : orderCredit;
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
}
