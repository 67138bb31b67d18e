package halyard.client;

import halyard.clientprotocol.sbe.ListingCompleteDecoder;
import halyard.clientprotocol.sbe.ListingRequestEncoder;
import halyard.clientprotocol.sbe.MassCancelEncoder;
import halyard.clientprotocol.sbe.MassCancelledDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestEncoder;
import halyard.clientprotocol.sbe.OrderStatusReplyDecoder;
import halyard.clientprotocol.sbe.OrderStatusRequestEncoder;
import halyard.clientprotocol.sbe.RiskChangedDecoder;
import halyard.clientprotocol.sbe.RiskReplyDecoder;
import halyard.clientprotocol.sbe.ScopeCode;
import halyard.orders.AccountRanges;
import halyard.orders.AccountRisk;
import halyard.orders.AttemptTags;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.RejectCause;
import halyard.orders.RiskChange;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Order status, open orders, listings, risk controls and mass cancels. Each is asked until it is answered, or a later call that it could undo has been sent. */
final class Queries {
    /** Queries, and as many mass cancels beside them. */
    static final int MAX_OPEN = 1024;

    private static final long RETRY_NS = 20_000_000;
    /** No caller waits, and thousands of sessions may be asking while a shard is down. */
    private static final long CHECK_RETRY_NS = 1_000_000_000;

    private static final long OWED_CHECK_NS = 10_000_000;

    private final Loop loop;
    private final ClientSettings settings;
    private final Patience patience;
    private final LongSupplier requests;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final List<Query<?>> open = new ArrayList<>();
    /** When each mass cancel that the gateway has yet to answer was sent, oldest first. Its caller may have given up. */
    private final Map<Long, Long> owedSinceNs = new LinkedHashMap<>();

    private final Overtaking overtaking;
    /** A resend has its first attempt's tag, so the venue calls it no repeat. */
    /** Nothing is asked about an instrument whose ID may have gone to another. */
    private final IntPredicate isUnconfirmed;

    private @Nullable Connection connection;
    private int openMassCancels;

    Queries(
            Loop loop,
            ClientSettings settings,
            Patience patience,
            LongSupplier requests,
            Overtaking overtaking,
            IntPredicate isUnconfirmed) {
        this.isUnconfirmed = isUnconfirmed;
        this.overtaking = overtaking;
        this.loop = loop;
        this.settings = settings;
        this.patience = patience;
        this.requests = requests;
    }

    void orderStatus(int account, int instrument, ClientId clientId, Reply<OrderState> reply) {
        ask(new StatusQuery(account, instrument, clientId.toString(), reply));
    }

    void openOrders(int account, int instrument, Reply<List<RestingOrder>> reply) {
        ask(new OrdersQuery(account, instrument, reply));
    }

    void check(Exposure.Check check, int instrument) {
        start(new CheckQuery(check, instrument, new Reply<>() {
            @Override
            public void onAnswer(List<RestingOrder> none) {
                check.onWholeList();
            }

            @Override
            public void onFailure(Failure failure) {
                check.end(failure.kind() != Failure.Kind.INVALID); // A shard with no instruments has no orders.
            }
        }));
    }

    /** It leaves at once, so that it stays ahead of the orders that are submitted after it. */
    void massCancel(MassCancel cancel, Reply<MassCancelResult> reply) {
        if (openMassCancels >= MAX_OPEN) {
            reply.onFailure(tooMany("mass cancels"));
            return;
        }
        var query = new MassCancelQuery(cancel, reply);
        query.expiryNs = loop.nanoTime() + patience.ns();
        start(query);
        if (connection != null && !isUnconfirmed.test(query.instrument)) {
            send(query, connection);
        } else {
            query.setBack();
        }
    }

    void changeRisk(ClientId clientId, RiskChange change, Reply<Boolean> reply) {
        ask(new RiskChangeQuery(clientId.toString(), change, reply));
    }

    void risk(int account, int instrument, Reply<AccountRisk> reply) {
        ask(new RiskQuery(account, instrument, reply));
    }

    void freshListing(Reply<Listing> reply) {
        ask(new ListingQuery(reply));
    }

    void onListingComplete(DirectBuffer frame, Listing listing) {
        var in = new ListingCompleteDecoder().wrapAndApplyHeader(frame, 0, header);
        if (find(in.request()) instanceof ListingQuery query) {
            query.answer(listing);
        }
    }

    void onRiskChanged(DirectBuffer frame) {
        var in = new RiskChangedDecoder().wrapAndApplyHeader(frame, 0, header);
        if (find(in.request()) instanceof RiskChangeQuery query) {
            query.answer(in.repeatRaw() == 0);
        }
    }

    void onRisk(DirectBuffer frame) {
        var in = new RiskReplyDecoder().wrapAndApplyHeader(frame, 0, header);
        if (find(in.request()) instanceof RiskQuery query) {
            query.answer(RiskFrames.read(in, query.account, query.instrument));
        }
    }

    void onConnected(Connection connection) {
        this.connection = connection;
    }

    void onDisconnected() {
        connection = null;
        owedSinceNs.clear();
        for (Query<?> query : open) {
            query.inDoubt |= query.request != 0;
            query.setBack();
        }
    }

    void onMassCancelled(DirectBuffer frame) {
        var in = new MassCancelledDecoder().wrapAndApplyHeader(frame, 0, header);
        owedSinceNs.remove(in.request());
        if (find(in.request()) instanceof MassCancelQuery query) {
            var shards = new ArrayList<MassCancelResult.Shard>();
            for (var part : in.shards()) {
                shards.add(new MassCancelResult.Shard(
                        part.shard(), part.start(), part.end(), part.epoch(), part.cancelled()));
            }
            query.answer(new MassCancelResult(shards, in.repeatRaw() != 0));
        }
    }

    void onUnknown(long request) {
        Query<?> query = find(request);
        if (query != null) {
            query.inDoubt = true;
        }
        onReject(request, RejectCause.UNREACHABLE, 0);
    }

    void onStatus(DirectBuffer frame) {
        var in = new OrderStatusReplyDecoder().wrapAndApplyHeader(frame, 0, header);
        if (find(in.request()) instanceof StatusQuery query) {
            query.answer(new OrderState(
                    Wire.status(in.statusRaw()),
                    in.position(),
                    in.orderId(),
                    Wire.side(in.sideRaw()),
                    in.price(),
                    in.openQuantity(),
                    in.filledQuantity(),
                    Terms.read(frame, in.offset() + OrderStatusReplyDecoder.stopPriceEncodingOffset())));
        }
    }

    void onOrders(DirectBuffer frame, Listing listing) {
        var in = new OpenOrdersDecoder().wrapAndApplyHeader(frame, 0, header);
        if (!(find(in.request()) instanceof OrdersQuery query)) {
            return;
        }
        for (var order = in.orders(); order.hasNext(); ) {
            int entry = in.limit();
            order.next();
            query.take(new RestingOrder(
                    order.account(),
                    order.instrument(),
                    listing.symbolOf(order.instrument()),
                    order.clientId(),
                    order.session(),
                    in.position(),
                    order.orderId(),
                    Wire.side(order.sideRaw()),
                    order.price(),
                    order.openQuantity(),
                    order.filledQuantity(),
                    Terms.read(frame, entry + OpenOrdersDecoder.OrdersDecoder.stopPriceEncodingOffset()),
                    order.quoteRaw() != 0));
        }
        if (in.lastRaw() != 0) {
            query.orders.sort(
                    Comparator.comparingInt(RestingOrder::instrument).thenComparingLong(RestingOrder::orderId));
            query.answer(List.copyOf(query.orders));
        }
    }

    void onReject(long request, RejectCause cause, long retryAfterNs) {
        owedSinceNs.remove(request);
        Query<?> query = find(request);
        if (query != null) {
            query.setBack();
            query.lastCause = cause;
            query.notBeforeNs = loop.nanoTime()
                    + Math.max(retryAfterNs, query.retryNs)
                    + loop.random().nextLong(query.retryNs);
        }
    }

    void onInvalid(long request, String reason) {
        owedSinceNs.remove(request);
        Query<?> query = find(request);
        if (query != null) {
            query.fail(
                    query.inDoubt && query.changesTheVenue()
                            ? new Failure(Failure.Kind.UNKNOWN, null, reason)
                            : Failure.invalid(reason));
        }
    }

    long work(long nowNs) {
        long dueNs = Long.MAX_VALUE;
        for (int i = 0; i < open.size(); i++) {
            Query<?> query = open.get(i);
            if (nowNs >= query.expiryNs || (query.request == 0 && query.isOvertaken())) {
                query.fail(query.unanswered());
                return nowNs;
            }
            dueNs = Math.min(dueNs, Math.min(sendIfDue(query, nowNs), query.expiryNs));
        }
        return Math.min(dueNs, requireAnswers(nowNs));
    }

    void failAll() {
        while (!open.isEmpty()) {
            open.get(0).fail(open.get(0).unanswered());
        }
    }

    private long requireAnswers(long nowNs) {
        if (connection == null || owedSinceNs.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long sentNs = owedSinceNs.values().iterator().next();
        connection.requireAnswer(sentNs, nowNs);
        return Math.max(sentNs + Connection.LIMIT_AFTER_STALL_NS, nowNs + OWED_CHECK_NS);
    }

    /** Returns when it will be due, if it waits only for that. */
    private long sendIfDue(Query<?> query, long nowNs) {
        if (query.request != 0
                || connection == null
                || nowNs >= query.expiryNs
                || isUnconfirmed.test(query.instrument)) {
            return Long.MAX_VALUE;
        }
        if (nowNs < query.notBeforeNs) {
            return query.notBeforeNs;
        }
        send(query, connection);
        return Long.MAX_VALUE;
    }

    private void send(Query<?> query, Connection to) {
        query.request = requests.getAsLong();
        query.send(to);
    }

    private void ask(Query<?> query) {
        if (open.size() - openMassCancels >= MAX_OPEN) {
            query.reply.onFailure(tooMany("queries"));
        } else {
            start(query);
        }
    }

    private void start(Query<?> query) {
        open.add(query);
        loop.wake();
    }

    /** A default and an account's own limit are two controls, whose order doesn't matter. */
    private static boolean couldUndo(RiskChange earlier, RiskChange later) {
        if (earlier.equals(later) || controlOf(earlier) != controlOf(later)) {
            return false;
        }
        return controlOf(earlier) == RiskChange.Kind.LIMIT
                ? earlier.account() == later.account() && earlier.instrument() == later.instrument()
                : overlap(earlier.account(), later.account()) && overlap(earlier.instrument(), later.instrument());
    }

    private static RiskChange.Kind controlOf(RiskChange change) {
        return switch (change.kind()) {
            case LIMIT, REMOVE_LIMIT -> RiskChange.Kind.LIMIT;
            case BLOCK, UNBLOCK -> RiskChange.Kind.BLOCK;
            case PROTECT, UNFREEZE -> change.kind();
        };
    }

    private static boolean overlap(int oneOrAll, int otherOrAll) {
        return oneOrAll == otherOrAll || oneOrAll == 0 || otherOrAll == 0;
    }

    private static Failure tooMany(String what) {
        return new Failure(Failure.Kind.REJECTED, RejectCause.OVERLOAD, MAX_OPEN + " " + what + " are open already");
    }

    private @Nullable Query<?> find(long request) {
        return open.stream()
                .filter(query -> query.request == request)
                .findFirst()
                .orElse(null);
    }

    private abstract class Query<T> {
        final int account;
        final int instrument;
        final Reply<T> reply;
        long expiryNs = loop.nanoTime() + settings.queryPatienceNs();
        /** 0 while it waits to be sent. */
        long request;

        long retryNs = RETRY_NS;
        long notBeforeNs;
        boolean inDoubt;
        RejectCause lastCause = RejectCause.UNREACHABLE;

        Query(int account, int instrument, Reply<T> reply) {
            this.account = account;
            this.instrument = instrument;
            this.reply = reply;
        }

        abstract void send(Connection to);

        Failure unanswered() {
            return Failure.rejected(lastCause);
        }

        void setBack() {
            request = 0;
        }

        boolean isOvertaken() {
            return false;
        }

        boolean changesTheVenue() {
            return false;
        }

        void close() {
            open.remove(this);
        }

        void answer(T answer) {
            close();
            reply.onAnswer(answer);
        }

        void fail(Failure failure) {
            close();
            reply.onFailure(failure);
        }
    }

    private final class StatusQuery extends Query<OrderState> {
        final String clientId;

        StatusQuery(int account, int instrument, String clientId, Reply<OrderState> reply) {
            super(account, instrument, reply);
            this.clientId = clientId;
        }

        @Override
        void send(Connection to) {
            var out = new OrderStatusRequestEncoder().wrapAndApplyHeader(to.claim(0), 0, to.header);
            to.commit(out.request(request)
                    .account(account)
                    .instrument(instrument)
                    .clientId(clientId)
                    .limit());
        }
    }

    /** An action may be waiting for it, so it is tried only once, and only with a gateway at hand. */
    private final class ListingQuery extends Query<Listing> {
        boolean isSetBack = connection == null;

        ListingQuery(Reply<Listing> reply) {
            super(0, 0, reply);
            expiryNs = loop.nanoTime() + SymbolLookup.limitNs(settings);
        }

        @Override
        void send(Connection to) {
            var out = new ListingRequestEncoder().wrapAndApplyHeader(to.claim(0), 0, to.header);
            to.commit(out.request(request).limit());
        }

        @Override
        void setBack() {
            super.setBack();
            isSetBack = true;
        }

        @Override
        boolean isOvertaken() {
            return isSetBack;
        }
    }

    private final class RiskQuery extends Query<AccountRisk> {
        RiskQuery(int account, int instrument, Reply<AccountRisk> reply) {
            super(account, instrument, reply);
        }

        @Override
        void send(Connection to) {
            RiskFrames.sendQuestion(to, request, account, instrument);
        }
    }

    private final class RiskChangeQuery extends Query<Boolean> {
        final String clientId;
        final RiskChange change;
        final long attemptTag = AttemptTags.wide(loop.random());
        boolean overtaken;

        RiskChangeQuery(String clientId, RiskChange change, Reply<Boolean> reply) {
            super(change.account(), change.instrument(), reply);
            this.clientId = clientId;
            this.change = change;
        }

        @Override
        void send(Connection to) {
            for (Query<?> earlier : open.subList(0, open.indexOf(this))) {
                if (earlier instanceof RiskChangeQuery other) {
                    other.overtaken |= couldUndo(other.change, change);
                }
            }
            RiskFrames.sendChange(to, request, clientId, attemptTag, change);
        }

        @Override
        boolean isOvertaken() {
            return overtaken;
        }

        @Override
        boolean changesTheVenue() {
            return true;
        }

        @Override
        Failure unanswered() {
            String advice = overtaken ? "sending it again could undo a later one" : "send it again";
            return inDoubt || request != 0
                    ? new Failure(Failure.Kind.UNKNOWN, null, "the change may have taken effect: " + advice)
                    : super.unanswered();
        }
    }

    private final class MassCancelQuery extends Query<MassCancelResult> {
        final Overtaking.Sweep sweep;
        final long attemptTag = AttemptTags.wide(loop.random());

        MassCancelQuery(MassCancel cancel, Reply<MassCancelResult> reply) {
            super(0, cancel.instrument(), reply);
            sweep = overtaking.open(cancel, () -> sendIfDue(this, loop.nanoTime()));
            openMassCancels++;
        }

        @Override
        void setBack() {
            super.setBack();
            sweep.delayed = true;
        }

        @Override
        boolean isOvertaken() {
            return sweep.overtaken;
        }

        @Override
        boolean changesTheVenue() {
            return true;
        }

        @Override
        void close() {
            super.close();
            overtaking.close(sweep);
            openMassCancels--;
        }

        @Override
        void send(Connection to) {
            overtaking.onSent(sweep);
            owedSinceNs.put(request, loop.nanoTime());
            MassCancel cancel = sweep.cancel;
            var out = new MassCancelEncoder().wrapAndApplyHeader(to.claim(0), 0, to.header);
            to.commit(out.request(request)
                    .target(cancel.target())
                    .instrument(instrument)
                    .scope(ScopeCode.get((short) cancel.scope().ordinal()))
                    .attemptTag(attemptTag)
                    .clientId(cancel.id().toString())
                    .limit());
        }

        @Override
        Failure unanswered() {
            String advice = sweep.overtaken ? "sending it again could cancel later orders too" : "send it again";
            return inDoubt || request != 0
                    ? new Failure(Failure.Kind.UNKNOWN, null, "the mass cancel may have been sequenced: " + advice)
                    : super.unanswered();
        }
    }

    /** It keeps no list, since a long one would hold up trading. */
    private final class CheckQuery extends OrdersQuery {
        final Exposure.Check check;

        CheckQuery(Exposure.Check check, int instrument, Reply<List<RestingOrder>> reply) {
            super(AccountRanges.OWN_SESSION, instrument, reply);
            this.check = check;
            retryNs = CHECK_RETRY_NS;
        }

        @Override
        void take(RestingOrder order) {
            check.onListed(order);
        }
    }

    private class OrdersQuery extends Query<List<RestingOrder>> {
        final List<RestingOrder> orders = new ArrayList<>();

        OrdersQuery(int account, int instrument, Reply<List<RestingOrder>> reply) {
            super(account, instrument, reply);
        }

        void take(RestingOrder order) {
            orders.add(order);
        }

        @Override
        void send(Connection to) {
            orders.clear();
            var out = new OpenOrdersRequestEncoder().wrapAndApplyHeader(to.claim(0), 0, to.header);
            to.commit(
                    out.request(request).account(account).instrument(instrument).limit());
        }
    }
}
