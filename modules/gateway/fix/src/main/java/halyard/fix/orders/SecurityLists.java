package halyard.fix.orders;

import halyard.fix.session.SessionContext;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Instruments;
import halyard.gateway.session.Session;
import halyard.orders.RejectCause;
import halyard.venue.Instrument;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers SecurityListRequests. Each instrument has a message of its own, because FIX 4.4 has no field for the tick, and
 * many engines can't read a group that holds a field they don't know.
 */
public final class SecurityLists {
    private static final int MAX_UNFINISHED = 16;
    /** A long list gives way to the session's reports, and to other sessions. */
    private static final int MAX_BACKLOG = 32 << 10;

    /** Stands for the MsgSeqNum of a request where a subscriber is told of a listing. */
    private static final long UNASKED = 0;

    // Values of SecurityRequestResult.
    private static final int VALID = 0;
    private static final int UNSUPPORTED = 1;
    private static final int NONE_FOUND = 2;

    private static final class Answer {
        final long number;
        final String requestId;
        final List<Instrument> instruments;
        int sent;

        Answer(long number, String requestId, List<Instrument> instruments) {
            this.number = number;
            this.requestId = requestId;
            this.instruments = instruments;
        }
    }

    private final SessionContext context;
    private final Session session;
    private final Requests requests;
    private final Refusals refusals;
    private final Instruments listed;
    private final ArrayDeque<Answer> unfinished = new ArrayDeque<>();
    private final BitSet toldToSubscriber = new BitSet();
    private @Nullable String subscription;
    private int toldVersion;
    /** Counts the requests that start or end a subscription, so that one that had to wait undoes no later one. */
    private int latestTurn;

    private int turnInForce;

    SecurityLists(SessionContext context, Session session, Requests requests, Refusals refusals) {
        this.requests = requests;
        this.session = session;
        this.context = context;
        this.refusals = refusals;
        listed = context.core().instruments();
    }

    void onRequest(Message message, long number, Deadline deadline) {
        AllowedTags.check(message, MsgType.SECURITY_LIST_REQUEST);
        String id = Fields.required(message, Tag.SECURITY_REQ_ID).toString();
        char scope = Fields.oneOf(message, Tag.SECURITY_LIST_REQUEST_TYPE, "01234");
        Interest interest = Interest.of(message);
        Consumer<RejectCause> retry = cause -> {
            requests.take(number);
            refusals.retryQuery(number, MsgType.SECURITY_LIST_REQUEST, id, cause, null);
        };
        String symbol = scope == '0' ? Fields.required(message, Tag.SYMBOL).toString() : null;
        Instrument one = symbol == null ? null : listed.bySymbol(symbol);
        long answerByNs = deadline.answerByNs();
        requests.keepOpen(new Request(number, MsgType.SECURITY_LIST_REQUEST, deadline));
        if (scope != '0' && scope != '4') {
            sendEmpty(number, id, UNSUPPORTED);
        } else if (interest == Interest.NO_MORE) {
            turnInForce = ++latestTurn;
            subscription = null;
            sendEmpty(number, id, VALID);
        } else if (one != null) {
            sendNext(new Answer(number, id, List.of(one)));
        } else if (symbol != null) {
            session.permissions.check(
                    context.core().names.ofSymbol(symbol), answerByNs, () -> sendEmpty(number, id, NONE_FOUND), retry);
        } else {
            listAllOnceFresh(number, id, interest == Interest.CHANGES_TOO, answerByNs, retry);
        }
    }

    public boolean hasWork() {
        return !unfinished.isEmpty() || (subscription != null && toldVersion != listed.version());
    }

    void advance() {
        if (unfinished.isEmpty() && subscription != null && toldVersion != listed.version()) {
            queueNews(UNASKED, subscription);
        }
        while (!unfinished.isEmpty() && context.sender().outbox.backlog() < MAX_BACKLOG) {
            Answer answer = unfinished.element();
            sendNext(answer);
            if (answer.sent == answer.instruments.size()) {
                unfinished.remove();
            }
        }
    }

    private void listAllOnceFresh(
            long number, String id, boolean subscribes, long answerByNs, Consumer<RejectCause> retry) {
        int turn = subscribes ? ++latestTurn : 0;
        context.core().names.awaitListings(session.firmId(), answerByNs, missingShards -> {
            if (!session.isOpen()) {
                return;
            }
            if (!missingShards.isEmpty()) {
                retry.accept(RejectCause.UNREACHABLE);
            } else if (unfinished.size() >= MAX_UNFINISHED) {
                retry.accept(RejectCause.OVERLOAD);
            } else {
                listAll(number, id, turn > turnInForce);
                turnInForce = Math.max(turnInForce, turn);
            }
        });
    }

    private void listAll(long number, String id, boolean subscribes) {
        List<Instrument> all = listed.all();
        if (all.isEmpty()) {
            sendEmpty(number, id, NONE_FOUND);
        }
        if (subscribes) {
            subscription = id;
            toldToSubscriber.clear();
            queueNews(number, id);
        } else if (!all.isEmpty()) {
            unfinished.add(new Answer(number, id, List.copyOf(all)));
        }
        context.stir().run();
    }

    private void queueNews(long number, String id) {
        toldVersion = listed.version();
        List<Instrument> news = listed.all().stream()
                .filter(instrument -> !toldToSubscriber.get(instrument.id()))
                .toList();
        news.forEach(instrument -> toldToSubscriber.set(instrument.id()));
        if (!news.isEmpty()) {
            unfinished.add(new Answer(number, id, news));
        }
    }

    private void sendNext(Answer answer) {
        Instrument instrument = answer.instruments.get(answer.sent++);
        begin(answer.requestId, VALID, answer.instruments.size(), answer.sent == answer.instruments.size())
                .put(Tag.TICK_SIZE, instrument.tick(), 1)
                .put(Tag.NO_RELATED_SYM, 1)
                .put(Tag.SYMBOL, instrument.symbol())
                .put(Tag.SECURITY_ID, instrument.id())
                .putChar(Tag.SECURITY_ID_SOURCE, '8')
                .put(Tag.ROUND_LOT, instrument.lot(), 1);
        context.sender().send();
        if (answer.sent == answer.instruments.size()) {
            requests.take(answer.number);
        }
    }

    private void sendEmpty(long number, String id, int result) {
        requests.take(number);
        begin(id, result, 0, true);
        context.sender().send();
    }

    private Draft begin(String id, int result, int total, boolean last) {
        return context.sender()
                .begin(MsgType.SECURITY_LIST)
                .put(Tag.SECURITY_REQ_ID, id)
                .put(Tag.SECURITY_RESPONSE_ID, context.sender().nextNumber())
                .put(Tag.SECURITY_REQUEST_RESULT, result)
                .put(Tag.TOT_NO_RELATED_SYM, total)
                .putChar(Tag.LAST_FRAGMENT, last ? 'Y' : 'N');
    }
}
