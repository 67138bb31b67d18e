package halyard.gateway.queries;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.uplink.AnswerCheck;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.AccountRisk;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.FirmRequest;
import halyard.orders.InstrumentStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.runtime.FairShare;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.Resolution;
import halyard.shardprotocol.sbe.FirstIdDecoder;
import halyard.shardprotocol.sbe.FreshDecoder;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import halyard.shardprotocol.sbe.QueryFailedDecoder;
import halyard.shardprotocol.sbe.RanksDecoder;
import halyard.shardprotocol.sbe.RiskStateDecoder;
import halyard.shardprotocol.sbe.RiskVerdictDecoder;
import halyard.shardprotocol.sbe.SessionsDecoder;
import halyard.shardprotocol.sbe.TripsDecoder;
import halyard.shardprotocol.sbe.ViewPageDecoder;
import halyard.shardprotocol.sbe.ViewStartDecoder;
import halyard.shardprotocol.sbe.ViewStatusesDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Asks a shard's queries of the replica that it follows, and sees that each ends. A firm may have only as many
 * queries, and open views, as places are still free, so it leaves room to others. */
public final class Queries {
    private static final long LOOK_NS = 1_000_000;
    private static final int MAX_OPEN_VIEWS = 32;
    private static final int MAX_VIEWS_OF_A_FIRM = 8;

    public final Replicas replicas;

    private final AwakeClock clock;
    private final BiConsumer<Query, Query.State> settler = this::settle;
    private final List<Query> queries = new ArrayList<>();
    private final Long2ObjectHashMap<Query> asked = new Long2ObjectHashMap<>();
    private final ViewPart part = new ViewPart();
    private final AnswerCheck check = new AnswerCheck();
    private final ByteReader in = new ByteReader();
    private final HistoryPageDecoder historyPage = new HistoryPageDecoder();
    private final OrderStateDecoder orderState = new OrderStateDecoder();
    private final ViewStartDecoder viewStart = new ViewStartDecoder();
    private final ViewPageDecoder viewPage = new ViewPageDecoder();
    private final FreshDecoder fresh = new FreshDecoder();
    private final QueryFailedDecoder failed = new QueryFailedDecoder();
    private final Int2IntCounterMap queriesByFirm = new Int2IntCounterMap(0);
    private final Int2IntCounterMap viewsByFirm = new Int2IntCounterMap(0);
    private final int capacity;
    private long lastId;
    private int openViews;
    private long nextLookNs;

    public Queries(Context context, Replicas replicas) {
        this.clock = context.clock();
        this.replicas = replicas;
        capacity = context.settings().queries();
        part.shard = replicas.shard;
    }

    public boolean admits(int firm) {
        int held = queriesByFirm.get(firm);
        // Snapshots wait here without being admitted, so they may have taken every place.
        return held == 0 || FairShare.hasRoom(held, capacity - queries.size());
    }

    public long busyNs() {
        return clock.busyNs();
    }

    public void start(Query query) {
        start(query, busyNs() + Deadline.ANSWER_NS);
    }

    /** The time is on the busy clock. */
    public void start(Query query, long answerByNs) {
        query.answerByNs = query.isPatient() ? Long.MAX_VALUE : answerByNs;
        query.settler = settler;
        query.dueNs = clock.nowNs();
        queries.add(query);
        queriesByFirm.incrementAndGet(query.firm());
        // Views wait for their turn in the list.
        if (!query.isView()) {
            tryToAsk(query);
        }
    }

    public long waitNs() {
        return queries.isEmpty() ? Long.MAX_VALUE : LOOK_NS;
    }

    public void work() {
        if (queries.isEmpty() || clock.nowNs() < nextLookNs) {
            return;
        }
        nextLookNs = clock.nowNs() + LOOK_NS;
        for (int i = 0; i < queries.size(); i++) {
            advance(queries.get(i));
        }
        queries.removeIf(this::forgetIfDone);
    }

    public void onAnswer(MessageHeaderDecoder header, DirectBuffer frame) {
        switch (header.templateId()) {
            case FreshDecoder.TEMPLATE_ID -> onFresh(fresh.wrapAndApplyHeader(frame, 0, header));
            case SessionsDecoder.TEMPLATE_ID -> onSessions(new SessionsDecoder().wrapAndApplyHeader(frame, 0, header));
            case RanksDecoder.TEMPLATE_ID -> onRanks(new RanksDecoder().wrapAndApplyHeader(frame, 0, header));
            case RiskVerdictDecoder.TEMPLATE_ID ->
                onVerdict(new RiskVerdictDecoder().wrapAndApplyHeader(frame, 0, header));
            case RiskStateDecoder.TEMPLATE_ID -> onRisk(new RiskStateDecoder().wrapAndApplyHeader(frame, 0, header));
            case TripsDecoder.TEMPLATE_ID -> onTrips(new TripsDecoder().wrapAndApplyHeader(frame, 0, header));
            case HistoryPageDecoder.TEMPLATE_ID -> onHistoryPage(historyPage.wrapAndApplyHeader(frame, 0, header));
            case FirstIdDecoder.TEMPLATE_ID -> onFirstId(new FirstIdDecoder().wrapAndApplyHeader(frame, 0, header));
            case OrderStateDecoder.TEMPLATE_ID -> onOrderState(orderState.wrapAndApplyHeader(frame, 0, header));
            case ViewStartDecoder.TEMPLATE_ID -> onViewStart(viewStart.wrapAndApplyHeader(frame, 0, header));
            case ViewStatusesDecoder.TEMPLATE_ID ->
                onViewStatuses(new ViewStatusesDecoder().wrapAndApplyHeader(frame, 0, header));
            case ViewPageDecoder.TEMPLATE_ID -> onViewPage(viewPage.wrapAndApplyHeader(frame, 0, header));
            case QueryFailedDecoder.TEMPLATE_ID -> {
                Query query =
                        waiting(failed.wrapAndApplyHeader(frame, 0, header).request());
                if (query != null) {
                    query.onFailed(RejectCause.OVERLOAD);
                }
            }
            default -> {} // A later version may say more.
        }
    }

    /** Takes a query off its replica, for good or for now. */
    private void settle(Query query, Query.State state) {
        if (asked.remove(query.id) != null && query.isView()) {
            countView(query, -1);
        }
        query.state = state;
        query.dueNs = clock.nowNs() + clock.timeoutNs() / 4;
    }

    private boolean forgetIfDone(Query query) {
        boolean done = query.state == Query.State.DONE;
        if (done) {
            queriesByFirm.decrementAndGet(query.firm());
        }
        return done;
    }

    private boolean hasRoomForView(int firm) {
        return FairShare.hasRoom(viewsByFirm.get(firm), Math.min(MAX_VIEWS_OF_A_FIRM, MAX_OPEN_VIEWS - openViews));
    }

    private void countView(Query view, int change) {
        openViews += change;
        viewsByFirm.addAndGet(view.firm(), change);
    }

    private void advance(Query query) {
        ReplicaLink replica = query.replica;
        if (query.state == Query.State.DONE) {
            return;
        }
        if (query.isAbandoned()) {
            endView(query);
            query.finish();
        } else if (query.state == Query.State.QUEUED || replica == null) {
            if (!tryToAsk(query) && busyNs() > query.answerByNs) {
                query.onFailed(RejectCause.OVERLOAD);
            }
        } else if (replica.reconnects != query.replicaReconnects || !query.canBeAnsweredBy(replica)) {
            endView(query);
            query.onFailed(RejectCause.UNREACHABLE);
        } else if (query.state == Query.State.PAUSED) {
            askForMore(query);
        } else if ((clock.nowNs() > query.dueNs && !replica.isBringingBacklog()) || busyNs() > query.answerByNs) {
            endView(query);
            query.onFailed(RejectCause.OVERLOAD);
        }
    }

    /** Returns false if the query is still queued. */
    private boolean tryToAsk(Query query) {
        ReplicaLink source = query.addressee(replicas);
        if (source == null && !query.isPatient()) {
            query.onFailed(RejectCause.UNREACHABLE);
            return true;
        }
        if (source == null
                || clock.nowNs() < query.dueNs
                || (query.isView() && !hasRoomForView(query.firm()))
                || !query.isReady()) {
            return false;
        }
        if (query.isView()) {
            countView(query, 1);
        }
        query.id = ++lastId;
        query.replica = source;
        query.replicaReconnects = source.reconnects;
        asked.put(query.id, query);
        awaitAnswer(query);
        query.ask(source.requests, query.id);
        return true;
    }

    private void askForMore(Query query) {
        if (query.replica != null && query.isReady()) {
            awaitAnswer(query);
            query.replica.requests.nextPage(query.id);
        }
    }

    /** A view of a few orders among millions may be long in the making, so a patient query gets longer. */
    private void awaitAnswer(Query query) {
        query.state = Query.State.ASKED;
        query.dueNs = clock.nowNs() + (query.isView() ? 10 : 1) * Deadline.ANSWER_NS;
    }

    private void endView(Query query) {
        if (query.isView() && query.replica != null && asked.containsKey(query.id)) {
            query.replica.requests.endQuery(query.id);
        }
    }

    private @Nullable Query waiting(long id) {
        Query query = asked.get(id);
        return query == null || query.isAbandoned() ? null : query;
    }

    /** The gateway may have turned to another replica since the query's position was confirmed. */
    private @Nullable Query waitingUnlessStale(long id, long position) {
        Query query = waiting(id);
        if (query != null && position < query.freshPosition) {
            endView(query);
            query.onFailed(RejectCause.UNREACHABLE);
            return null;
        }
        return query;
    }

    private void onFresh(FreshDecoder answer) {
        Query query = waiting(answer.request());
        if (query != null) {
            query.onFresh(answer.position());
        }
    }

    private void onSessions(SessionsDecoder answer) {
        Query query = waiting(answer.request());
        in.wrap(answer.buffer(), answer.limit() + SessionsDecoder.recordsHeaderLength(), answer.recordsLength());
        if (query != null) {
            query.onSessions(EncodedLists.readAll(in, SessionRecord.MAX_IN_A_MESSAGE, SessionRecord::read));
        }
    }

    private void onRanks(RanksDecoder answer) {
        Query query = waiting(answer.request());
        in.wrap(answer.buffer(), answer.limit() + RanksDecoder.rankingsHeaderLength(), answer.rankingsLength());
        if (query != null) {
            query.onRanks(EncodedLists.readAll(in, Ranking.MAX_IN_A_MESSAGE, Ranking::read));
        }
    }

    private void onVerdict(RiskVerdictDecoder answer) {
        Query query = waiting(answer.request());
        if (query != null) {
            query.onVerdict(ByteReader.constant(FirmRequest.Verdict.values(), answer.verdict()));
        }
    }

    private void onRisk(RiskStateDecoder answer) {
        in.wrap(answer.buffer(), answer.limit() + RiskStateDecoder.riskHeaderLength(), answer.riskLength());
        AccountRisk risk = AccountRisk.read(in);
        Query query = waitingUnlessStale(answer.request(), risk.position());
        if (query != null) {
            query.onRisk(risk);
        }
    }

    private void onTrips(TripsDecoder answer) {
        in.wrap(answer.buffer(), answer.limit() + TripsDecoder.controlsHeaderLength(), answer.controlsLength());
        List<Control> stored = EncodedLists.readAll(in, Integer.MAX_VALUE, Control::read);
        Query query = waitingUnlessStale(answer.request(), answer.position());
        if (query != null) {
            query.onTrips(stored);
        }
    }

    private void onHistoryPage(HistoryPageDecoder page) {
        Query query = waiting(page.request());
        int first = page.limit() + HistoryPageDecoder.blocksHeaderLength();
        if (query != null) {
            check.requirePage(page.historyOffset(), page.buffer(), first, first + page.blocksLength());
            query.onHistoryPage(page.historyOffset(), page.buffer(), first, first + page.blocksLength());
        }
    }

    private void onFirstId(FirstIdDecoder answer) {
        Resolution resolution = ByteReader.constant(Resolution.values(), answer.resolution());
        var firstId = new ClientId();
        if (resolution.hasFirstId()) {
            firstId.read(in.wrap(
                    answer.buffer(), answer.limit() + FirstIdDecoder.clientIdHeaderLength(), answer.clientIdLength()));
            AnswerCheck.requireText(firstId);
        }
        Query query = waitingUnlessStale(answer.request(), answer.position());
        if (query != null) {
            query.onFirstId(resolution, firstId);
        }
    }

    private void onOrderState(OrderStateDecoder state) {
        Query query = waitingUnlessStale(state.request(), state.position());
        in.wrap(state.buffer(), state.limit() + OrderStateDecoder.openOrderHeaderLength(), state.openOrderLength());
        if (query != null) {
            check.requireOrderState(state.state(), state.buffer(), in.offset(), state.openOrderLength());
            query.onOrderState(state, in);
        }
    }

    private void onViewStart(ViewStartDecoder start) {
        Query query = waitingUnlessStale(start.request(), start.position());
        in.wrap(start.buffer(), start.limit() + ViewStartDecoder.sequencesHeaderLength(), start.sequencesLength());
        if (query != null) {
            check.requireSequences(start.buffer(), in.offset(), start.sequencesLength());
            query.answerByNs = Long.MAX_VALUE;
            query.onViewStart(part, start.position(), start.historyOffset(), in);
        }
    }

    private void onViewStatuses(ViewStatusesDecoder message) {
        Query query = waiting(message.request());
        in.wrap(
                message.buffer(),
                message.limit() + ViewStatusesDecoder.statusesHeaderLength(),
                message.statusesLength());
        if (query != null) {
            query.onViewStatuses(InstrumentStatus.readAll(in));
        }
    }

    private void onViewPage(ViewPageDecoder page) {
        Query query = waiting(page.request());
        in.wrap(page.buffer(), page.limit() + ViewPageDecoder.ordersHeaderLength(), page.ordersLength());
        if (query != null && query.isView()) {
            check.requireOrders(page.buffer(), in.offset(), page.ordersLength());
            boolean last = page.lastRaw() != 0;
            query.onViewPage(part, last, in);
            if (last) {
                query.finish();
            } else {
                query.state = Query.State.PAUSED;
                askForMore(query);
            }
        }
    }
}
