package halyard.engine.matcher;

import halyard.book.Books;
import halyard.engine.Replies;
import halyard.history.OrderEnding;
import halyard.history.PageCallback;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.Definitions;
import halyard.orders.EncodedLists;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketStatus;
import halyard.orders.OpenOrder;
import halyard.orders.Rules;
import halyard.orders.SessionRecord;
import halyard.orders.TripLog;
import halyard.shardprotocol.Naming;
import halyard.shardprotocol.NamingRule;
import halyard.shardprotocol.Resolution;
import halyard.shardprotocol.Topic;
import halyard.shardprotocol.sbe.FindTimeDecoder;
import halyard.shardprotocol.sbe.QueryOrdersDecoder;
import halyard.shardprotocol.sbe.QueryRiskDecoder;
import halyard.shardprotocol.sbe.QueryTripsDecoder;
import halyard.shardprotocol.sbe.ReadExcerptsDecoder;
import halyard.shardprotocol.sbe.ReadHistoryDecoder;
import java.util.ArrayDeque;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.MutableInteger;
import org.jspecify.annotations.Nullable;

/** Answers one link's questions about orders and history, from matched state only. */
final class Queries {
    private static final int MAX_VIEWS = 64;
    private static final int MAX_READS = 64;
    private static final int MAX_PAGE = 256 << 10;
    private static final long EVERY_BUST = Long.MAX_VALUE;

    private final MatcherParts parts;
    private final ExcerptReads excerptReads;
    private final Replies replies;
    private final MatchedNames names;
    private final NamingRule namingRule = new NamingRule();
    private final ArrayDeque<PagedView> views = new ArrayDeque<>();
    private final OpenOrder order = new OpenOrder();
    private final OrderEnding ending = new OrderEnding();
    private boolean closed;
    private int reads;
    private boolean watchesRules;
    private boolean rulesDue;
    private long sentRules;
    /** A checkpoint from a peer brings other rules, whose definitions may be in another order. */
    private @Nullable Rules sentOf;

    private int sentDefinitions;
    private long sentDefinitionsHash;
    private long explainedEnd;

    Queries(MatcherParts parts, ExcerptReads excerptReads, Replies replies) {
        this.excerptReads = excerptReads;
        this.parts = parts;
        this.replies = replies;
        names = new MatchedNames(parts.matcher(), parts.history());
    }

    /** Peers repair and compare their histories with this, so a recovering replica answers what it can too. */
    void readHistory(ReadHistoryDecoder message) {
        long request = message.request();
        boolean byOffset = message.historyOffset() >= 0;
        boolean matched = parts.matcher().hasWholeHistory()
                && message.position() <= parts.matcher().state().position;
        boolean evenIfRecovering = byOffset || matched;
        if (reads == MAX_READS || (evenIfRecovering ? parts.sequencer().isDiverged() : !parts.isServing())) {
            replies.queryFailed(request);
            return;
        }
        reads++;
        if (parts.isServing()) {
            publishRules();
        }
        PageCallback answer = (offset, blocks, length) -> {
            reads--;
            if (length < 0 || (length > 0 && offset >= explainedEnd())) {
                replies.queryFailed(request);
            } else {
                int explained = length == 0 ? 0 : (int) Math.min(length, explainedEnd() - offset);
                replies.historyPage(request, offset, blocks, explained);
            }
        };
        if (byOffset) {
            parts.history().read(message.historyOffset(), MAX_PAGE, answer);
        } else {
            parts.history().readFrom(Math.max(1, message.position()), MAX_PAGE, answer);
        }
    }

    void readExcerpts(ReadExcerptsDecoder message, ByteReader topicsIn) {
        long request = message.request();
        int[] topics =
                EncodedLists.readAll(topicsIn, Topic.MAX_IN_A_READ, in -> (int) in.readWord(Integer.BYTES)).stream()
                        .mapToInt(Integer::intValue)
                        .toArray();
        if (reads == MAX_READS || !parts.isServing()) {
            replies.queryFailed(request);
            return;
        }
        reads++;
        publishRules();
        var start = new ExcerptReads.Start(message.position(), message.historyOffset());
        excerptReads.start(new ExcerptReads.Read(start, explainedEnd(), topics, (offset, blocks, length) -> {
            reads--;
            if (length < 0) {
                replies.queryFailed(request);
            } else {
                replies.excerpts(request, offset, blocks, length);
            }
        }));
    }

    void findTime(FindTimeDecoder message) {
        long request = message.request();
        if (reads == MAX_READS || !parts.isServing() || parts.matcher().state().position < message.position()) {
            replies.queryFailed(request);
            return;
        }
        reads++;
        parts.history().readLastBefore(Math.max(1, message.timeMicros()), (offset, block, length) -> {
            reads--;
            if (length < 0) {
                replies.queryFailed(request);
            } else {
                replies.historyPage(request, offset, block, length);
            }
        });
    }

    void queryOrder(long request, int account, int instrument, ByteReader idAndNaming) {
        var query = new OrderQuery(request, account, instrument);
        query.id.read(idAndNaming);
        query.orderId = idAndNaming.hasMore() ? idAndNaming.readVarLong() : 0;
        if (idAndNaming.hasMore() && query.orderId != 0) {
            query.lastBust = idAndNaming.readVarLong();
        } else if (idAndNaming.hasMore()) {
            query.naming = new Naming();
            query.naming.read(idAndNaming);
        }
        DiskWaits waits = parts.matcher().diskWaits();
        if (!waits.tryInMemory(query)) {
            query.firm = parts.matcher()
                    .state()
                    .books
                    .rules()
                    .definitions()
                    .directory()
                    .firmOf(account);
            waits.add(query, parts.loop().nanoTime(), Long.MAX_VALUE);
        }
    }

    /** For a paced session's cancels, each of which would cost far more as an attempt. */
    void queryOpen(long request, ByteReader orderNames) {
        Books books = parts.matcher().state().books;
        var id = new ClientId();
        var flags = new ExpandableArrayBuffer();
        int count = 0;
        while (orderNames.hasMore()) {
            int account = orderNames.readVarInt();
            int instrument = orderNames.readVarInt();
            id.read(orderNames);
            flags.putByte(count++, (byte) (books.isOpen(account, instrument, id) ? 1 : 0));
        }
        replies.openAmong(request, flags, count);
    }

    void querySessions(long request, ByteReader keys) {
        List<Integer> sessions =
                EncodedLists.readAll(keys, SessionRecord.MAX_IN_A_MESSAGE, in -> (int) in.readVarLong());
        if (parts.isServing()) {
            replies.sessions(request, parts.matcher().state().recordsOf(sessions));
        } else {
            replies.queryFailed(request);
        }
    }

    void queryMarkets(ByteReader asked) {
        List<Integer> instruments = EncodedLists.readAll(asked, MarketStatus.MAX_IN_A_MESSAGE, ByteReader::readVarInt);
        Books books = parts.matcher().state().books;
        if (parts.isServing()) {
            replies.markets(EncodedLists.encode(
                    instruments, (instrument, out) -> books.statusOf(instrument).write(out)));
        } else {
            replies.queryFailed(0);
        }
    }

    void queryRisk(QueryRiskDecoder query) {
        MatchedState state = parts.matcher().state();
        if (parts.isServing()) {
            replies.risk(
                    query.request(),
                    state.books.riskOf(query.firm(), query.account(), query.instrument(), state.position));
        } else {
            replies.queryFailed(query.request());
        }
    }

    void queryTrips(QueryTripsDecoder query) {
        MatchedState state = parts.matcher().state();
        if (parts.isServing() && state.featureLevel() >= FeatureLevel.STORED_TRIPS) {
            replies.trips(
                    query.request(),
                    state.position,
                    state.books
                            .trips()
                            .after(query.after(), TripLog.MAX_IN_A_MESSAGE)
                            .toList());
        } else {
            replies.queryFailed(query.request());
        }
    }

    void openView(QueryOrdersDecoder message) {
        if (views.size() == MAX_VIEWS || !parts.isServing() || !publishRules()) {
            replies.queryFailed(message.request());
            return;
        }
        views.addLast(new PagedView(message, parts, replies));
    }

    void queryRules() {
        MatchedState state = parts.matcher().state();
        if (parts.isServing() && !replies.isBackedUp()) {
            replies.rules(
                    state.position,
                    lastRetiredInstrument(state),
                    0,
                    state.books.rules().definitionsHash(),
                    state.books.rules().forOperators());
        } else {
            replies.queryFailed(0);
        }
    }

    /** From now on, the link hears the definitions and rate limits whenever they change. */
    void watchRules(long knownDefinitions) {
        watchesRules = true;
        rulesDue = true;
        sentOf = null;
        explainedEnd = 0;
        Rules rules = parts.matcher().state().books.rules();
        if (knownDefinitions == rules.definitionsHash()) {
            onDefinitionsKnown(rules);
        }
    }

    /** Returns false if the link is too backed up for rules that it lacks. */
    boolean publishRules() {
        MatchedState state = parts.matcher().state();
        Rules rules = state.books.rules();
        if (watchesRules && (rulesDue || sentRules != rules.gatewayHash())) {
            if (replies.isBackedUp()) {
                return false;
            }
            rulesDue = false;
            sentRules = rules.gatewayHash();
            replies.rules(
                    state.position,
                    lastRetiredInstrument(state),
                    rules == sentOf ? sentDefinitionsHash : 0,
                    rules.definitionsHash(),
                    rules.forGateways(rules == sentOf ? sentDefinitions : 0));
            onDefinitionsKnown(rules);
        }
        explainedEnd = state.historyOffset;
        return true;
    }

    /**
     * How far the link may be sent the history. A follower must hear of a listing before any event that names it, and
     * the history runs ahead of the rules while a checkpoint is copied or the journal is replayed.
     */
    long explainedEnd() {
        return watchesRules ? explainedEnd : parts.matcher().provenHistoryEnd();
    }

    void nextPage(long request) {
        for (PagedView view : views) {
            if (view.request == request) {
                view.wantPage();
            }
        }
    }

    void endView(long request) {
        views.stream().filter(view -> view.request == request).forEach(PagedView::close);
        views.removeIf(view -> view.request == request);
    }

    boolean hasUnfinished() {
        return reads > 0 || !views.isEmpty();
    }

    /** Moves one view on, so that many can't add up to a long turn. Returns whether more could be done at once. */
    boolean work(long nowNs) {
        for (int turns = views.size(); turns > 0; turns--) {
            PagedView view = views.removeFirst();
            boolean hadWork = view.hasWork(nowNs);
            if (view.work(nowNs, parts.matcher().state().books)) {
                view.close();
            } else {
                views.addLast(view);
            }
            if (hadWork) {
                return true;
            }
        }
        return false;
    }

    void close() {
        views.forEach(PagedView::close);
        views.clear();
        closed = true;
    }

    private void onDefinitionsKnown(Rules rules) {
        sentOf = rules;
        sentDefinitions = rules.definitions().all().size();
        sentDefinitionsHash = rules.definitionsHash();
    }

    private boolean answer(OrderQuery query) {
        if (closed) {
            return true;
        }
        MatchedState state = parts.matcher().state();
        // A history that is ahead of the books would tell of orders that they don't have yet.
        if (!parts.isServing() || parts.history().end() != state.historyOffset) {
            replies.queryFailed(query.request);
        } else if (query.naming != null) {
            return answerByNaming(query, query.naming);
        } else if (query.orderId == OpenOrder.ANY_SIDE) {
            return answerForAnySide(query);
        } else if (query.orderId == 0
                ? state.books.findOpen(query.account, query.instrument, query.id, order)
                : state.books.findOpen(query.account, query.instrument, query.id, query.orderId, order)) {
            replies.openOrder(query.request, state.position, order);
        } else if (parts.history()
                .readEnding(query.account, query.instrument, query.id, query.orderId, query.lastBust, ending)) {
            ending.hasExpired &= state.featureLevel() >= FeatureLevel.UNTRADED_ENDINGS;
            replies.endedOrder(query.request, state.position, query.id, ending, query.lastBust != EVERY_BUST);
        } else {
            return false;
        }
        return true;
    }

    private boolean answerForAnySide(OrderQuery query) {
        if (!names.findOpenSide(query.account, query.instrument, query.id, order)) {
            return false;
        }
        query.orderId = order.orderId;
        query.id.set(order.clientId);
        return answer(query);
    }

    private boolean answerByNaming(OrderQuery query, Naming naming) {
        Resolution resolution = namingRule.resolve(naming, names.in(query.account, query.instrument), query.id);
        if (resolution == Resolution.PENDING) {
            return false;
        }
        query.naming = null;
        replies.firstId(query.request, parts.matcher().state().position, resolution, query.id);
        return !resolution.hasFirstId() || answer(query);
    }

    private final class OrderQuery extends DiskWait {
        private final long request;
        private final int account;
        private final int instrument;
        private final ClientId id = new ClientId();
        /** Null once {@link #id} is the order's first. */
        private @Nullable Naming naming;

        /** It tells a quote's sides apart, or is 0. */
        private long orderId;

        private long lastBust = EVERY_BUST;

        OrderQuery(long request, int account, int instrument) {
            this.request = request;
            this.account = account;
            this.instrument = instrument;
        }

        @Override
        public boolean getAsBoolean() {
            return answer(this);
        }

        @Override
        void giveUp() {
            if (!closed) {
                replies.queryFailed(request);
            }
        }
    }

    /** Release 0.1.0 journaled no listings, so once a shard is seeded, an ID with a past and no listing was delisted then. */
    private static int lastRetiredInstrument(MatchedState state) {
        Definitions definitions = state.books.rules().definitions();
        var last = new MutableInteger();
        state.books.forEachSequence((instrument, sequence) -> {
            if (definitions.isSeeded() && definitions.listingOf(instrument) == null) {
                last.set(instrument);
            }
        });
        return last.get();
    }
}
