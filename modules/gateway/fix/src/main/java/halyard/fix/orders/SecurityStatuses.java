package halyard.fix.orders;

import halyard.fix.session.SessionContext;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Permissions;
import halyard.gateway.feed.StatusListener;
import halyard.gateway.feed.StatusWatch;
import halyard.gateway.session.Session;
import halyard.orders.InstrumentStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.orders.StatusChange;
import halyard.venue.Instrument;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers SecurityStatusRequests, and keeps a connection's subscriptions: one for each instrument. */
final class SecurityStatuses {
    private static final int MAX_SUBSCRIPTIONS = 10_000;

    // Values of SecurityTradingStatus.
    private static final int HALT = 2;
    private static final int READY = 17;
    private static final int NOT_AVAILABLE = 18;
    private static final int UNKNOWN = 20;
    private static final int PRE_OPEN = 21;

    private final SessionContext context;
    private final Session session;
    private final Requests requests;
    private final Refusals refusals;
    private final Map<Integer, Asker> subscribers = new HashMap<>();

    SecurityStatuses(SessionContext context, Session session, Requests requests, Refusals refusals) {
        this.requests = requests;
        this.context = context;
        this.session = session;
        this.refusals = refusals;
    }

    void onRequest(Message message, long number, Deadline deadline) {
        AllowedTags.check(message, MsgType.SECURITY_STATUS_REQUEST);
        String id = Fields.required(message, Tag.SECURITY_STATUS_REQ_ID).toString();
        String symbol = Fields.required(message, Tag.SYMBOL).toString();
        Interest interest = Interest.of(message);
        long answerByNs = deadline.answerByNs();
        requests.keepOpen(new Request(number, MsgType.SECURITY_STATUS_REQUEST, deadline));
        Instrument instrument = context.core().instruments().bySymbol(symbol);
        if (instrument != null) {
            ask(new Asker(number, id, instrument, answerByNs), interest);
            return;
        }
        session.permissions.check(
                context.core().names.ofSymbol(symbol),
                answerByNs,
                () -> {
                    requests.take(number);
                    begin(id, symbol, UNKNOWN).put(Tag.TEXT, Permissions.NOT_LISTED);
                    context.sender().send();
                },
                cause -> retry(number, id, cause, null));
    }

    private void retry(long number, String id, RejectCause cause, @Nullable Site trySite) {
        requests.take(number);
        refusals.retryQuery(number, MsgType.SECURITY_STATUS_REQUEST, id, cause, trySite);
    }

    private void ask(Asker asker, Interest interest) {
        int instrument = asker.instrument.id();
        Asker earlier = interest == Interest.ONCE ? null : subscribers.remove(instrument);
        if (earlier != null) {
            earlier.unsubscribe();
        }
        if (interest != Interest.CHANGES_TOO) {
            session.feed.queryStatus(instrument, asker.answerByNs, asker);
        } else if (subscribers.size() < MAX_SUBSCRIPTIONS) {
            subscribers.put(instrument, asker);
            asker.watch = session.feed.watchStatus(instrument, asker.answerByNs, asker);
        } else {
            String problem = "a connection may subscribe to " + MAX_SUBSCRIPTIONS + " instruments";
            requests.take(asker.number);
            refusals.invalidWithNoStatus(asker.number, MsgType.SECURITY_STATUS_REQUEST, asker.id, problem);
        }
    }

    private Draft begin(String id, String symbol, int status) {
        return context.sender()
                .begin(MsgType.SECURITY_STATUS)
                .put(Tag.SECURITY_STATUS_REQ_ID, id)
                .put(Tag.SYMBOL, symbol)
                .put(Tag.SECURITY_TRADING_STATUS, status);
    }

    private final class Asker implements StatusListener {
        private final long number;
        private final String id;
        private final Instrument instrument;
        private final long answerByNs;
        private @Nullable StatusWatch watch;
        private boolean answered;

        Asker(long number, String id, Instrument instrument, long answerByNs) {
            this.answerByNs = answerByNs;
            this.number = number;
            this.id = id;
            this.instrument = instrument;
        }

        @Override
        public void onStatuses(List<InstrumentStatus> statuses) {
            answered = true;
            requests.take(number);
            write(statuses.get(0));
            context.sender().send();
        }

        @Override
        public void onChange(InstrumentStatus status, StatusChange change) {
            write(status)
                    .putFlag(Tag.UNSOLICITED_INDICATOR, true)
                    .putTime(Tag.TRANSACT_TIME, change.timeMicros())
                    .put(Tag.POSITION, change.position());
            context.sender().send();
        }

        @Override
        public void onFailed(RejectCause cause, @Nullable Site trySite) {
            answered = true;
            retry(number, id, cause, trySite);
            if (subscribers.remove(instrument.id(), this)) {
                context.thread().stir(this::unsubscribe);
            }
        }

        void unsubscribe() {
            if (watch != null) {
                watch.end();
            }
            if (!answered) {
                session.feed.queryStatus(instrument.id(), answerByNs, this);
            }
        }

        private Draft write(InstrumentStatus status) {
            int code = switch (status.state()) {
                case OPEN -> status.phase().isCall() ? PRE_OPEN : READY;
                case CANCEL_ONLY -> NOT_AVAILABLE;
                case HALTED -> HALT;
            };
            Draft out = begin(id, instrument.symbol(), code)
                    .put(Tag.TRADING_STATE, status.state().name());
            if (status.phase().isCall()) {
                out.put(Tag.TRADING_SESSION_SUB_ID, status.phase().name());
            }
            if (status.hasMaxPrice()) {
                out.put(Tag.HIGH_PX, instrument.tick(), status.maxPrice());
            }
            if (status.hasMinPrice()) {
                out.put(Tag.LOW_PX, instrument.tick(), status.minPrice());
            }
            if (status.hasMaxQuantity()) {
                out.put(Tag.MAX_ORDER_QTY, instrument.lot(), status.maxQuantity());
            }
            return out;
        }
    }
}
