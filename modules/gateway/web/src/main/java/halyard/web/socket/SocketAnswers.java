package halyard.web.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.json.JsonOut;
import halyard.web.json.Reply;
import halyard.web.json.Reports;
import halyard.web.json.Requests;
import halyard.web.net.Peer;
import halyard.web.orders.MassQuotes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends one WebSocket's answers, each with the number that its client gave the request. */
final class SocketAnswers {
    private static final long NO_REQUEST = SocketReports.NO_REQUEST;

    private record StatusQuery(long request, Requests.OrderName name) {}

    /** They gather the answers to their entries, which are not sent one by one. */
    final MassQuotes quotes;

    private final SessionSocket connection;

    /** By numbers of our own, below {@link #NO_REQUEST}: a client that reuses one must not get another's tick. */
    private final Map<Long, StatusQuery> statusQueries = new HashMap<>();

    private long lastStatusQuery = NO_REQUEST;

    SocketAnswers(SessionSocket connection, MassQuotes quotes) {
        this.connection = connection;
        this.quotes = quotes;
    }

    Reply replyTo(long request) {
        return new Answer(request);
    }

    /** Returns the number to ask the core under. */
    long numberStatusQuery(long request, Requests.OrderName name) {
        statusQueries.put(--lastStatusQuery, new StatusQuery(request, name));
        return lastStatusQuery;
    }

    void orderStatus(long request, long position, OrderStatus status, OpenOrder order) {
        StatusQuery query = statusQueries.get(request);
        if (query != null) {
            send(request, Reports.orderStatus(query.name, position, status, order));
        }
    }

    void reject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        quotes.onReject(request, cause, retryAfterMs);
        send(request, Reports.reject(cause, retryAfterMs, trySite));
    }

    void invalid(long request, String reason) {
        quotes.onInvalid(request, reason);
        send(request, Reports.invalid(reason));
    }

    void unknown(long request) {
        quotes.onUnknown(request);
        send(request, Reports.unknown());
    }

    void send(long number, JsonOut message) {
        if (MassQuotes.owns(number)) {
            return;
        }

        StatusQuery query = number < NO_REQUEST ? statusQueries.remove(number) : null;
        long request = query == null ? number : query.request;
        connection.send(message.text("request", request == NO_REQUEST ? null : Long.toString(request)));
    }

    /** Adds the request's number to an object that was encoded once for all. */
    void sendEncoded(long request, byte[] json) {
        byte[] tail =
                (",\"request\":" + (request == NO_REQUEST ? "null" : "\"" + request + "\"") + "}").getBytes(US_ASCII);
        byte[] message = Arrays.copyOf(json, json.length - 1 + tail.length);
        System.arraycopy(tail, 0, message, json.length - 1, tail.length);
        connection.send(message);
    }

    private final class Answer implements Reply {
        private final long request;

        Answer(long request) {
            this.request = request;
        }

        @Override
        public Peer peer() {
            return connection.peer;
        }

        @Override
        public void answer(JsonOut message) {
            send(request, message);
        }

        @Override
        public void reject(RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
            SocketAnswers.this.reject(request, cause, retryAfterMs, trySite);
        }

        @Override
        public void invalid(String reason) {
            SocketAnswers.this.invalid(request, reason);
        }

        @Override
        public void unknown() {
            answer(Reports.unknown());
        }
    }
}
