package halyard.web.http;

import halyard.adapter.HttpRules;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Login;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.json.BadRequest;
import halyard.web.json.JsonOut;
import halyard.web.json.Reply;
import halyard.web.json.Reports;
import halyard.web.net.Peer;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One request and its answer. The first answer counts. */
final class Exchange implements Reply {
    /** No header of a response holds a client's text. */
    private static final HttpHeadersFactory HEADERS =
            DefaultHttpHeadersFactory.headersFactory().withValidation(false);

    private static final int OWN_BYTES = 768;
    private static final int HEAD_BYTES = 256;

    private final Peer peer;
    private final Runnable abandonQueries;
    /** Its line alone. The headers could be most of what a long pipeline keeps. */
    final HttpRequest request;

    /** HTTP libraries name their encodings. A program that reads lines from a bare socket doesn't. */
    private final boolean takesChunks;

    final boolean showsKey;
    final boolean isPreflight;
    /** As of when it was read. */
    final @Nullable Login login;

    /** It shows a key that may have been added while this gateway was out of touch. */
    boolean isKeyInDoubt;

    /** Once its path has been found. */
    @Nullable
    Route asked;

    final int keptBytes;
    final Deadline deadline;
    final HttpHeaders headers = HEADERS.newHeaders();
    HttpResponseStatus status = HttpResponseStatus.OK;
    byte @Nullable [] answer;
    /** Of a query that waits to be started. */
    @Nullable
    Route route;

    private Runnable onOver = () -> {};
    private boolean isOver;

    boolean started;
    boolean endsConnection;

    Exchange(Peer peer, Runnable abandonQueries, HttpRequest request, @Nullable Login login, int bodyBytes) {
        this.peer = peer;
        this.abandonQueries = abandonQueries;
        this.request = new DefaultHttpRequest(
                request.protocolVersion(), request.method(), request.uri(), EmptyHttpHeaders.INSTANCE, false);
        this.login = login;
        showsKey = request.headers().contains(HttpHeaderNames.AUTHORIZATION);
        takesChunks = request.headers().contains(HttpHeaderNames.ACCEPT_ENCODING)
                && !request.protocolVersion().equals(HttpVersion.HTTP_1_0);
        isPreflight = HttpRules.isPreflight(request);
        keptBytes = OWN_BYTES + request.method().name().length() + request.uri().length() + bodyBytes;
        deadline = peer.newDeadline();
        endsConnection = !HttpUtil.isKeepAlive(request);
    }

    @Override
    public void answer(JsonOut message) {
        respond(HttpResponseStatus.OK, message.finish());
    }

    @Override
    public void reject(RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        boolean unavailable = switch (cause) {
            case NO_PRIMARY, EPOCH_ENDED, UNREACHABLE, DISK_FULL, RECOVERING -> true;
            default -> false;
        };
        respondRetryable(
                unavailable ? HttpResponseStatus.SERVICE_UNAVAILABLE : HttpResponseStatus.TOO_MANY_REQUESTS,
                retryAfterMs,
                Reports.reject(cause, retryAfterMs, trySite));
    }

    @Override
    public void invalid(String reason) {
        refuse(HttpResponseStatus.BAD_REQUEST, reason);
    }

    @Override
    public Peer peer() {
        return peer;
    }

    @Override
    public long answerByNs() {
        return deadline.answerByNs();
    }

    /** Answers it if there is no such route. */
    @Nullable
    Route findRoute(String path) {
        HttpMethod method = request.method();
        for (Route route : Route.ALL) {
            if (route.path.equals(path)
                    && route.method().equals(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method)) {
                return route;
            }
        }
        String allowed = Route.ALL.stream()
                .filter(route -> route.path.equals(path))
                .map(route -> route.isAction() ? "POST" : "GET, HEAD")
                .collect(Collectors.joining(", "));
        if (allowed.isEmpty()) {
            refuse(HttpResponseStatus.NOT_FOUND, "there is no path " + BadRequest.quote(path) + "; see /openapi.json");
        } else if (isPreflight && Route.ALL.stream().anyMatch(route -> route.path.equals(path) && route.isPublic())) {
            headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "*");
            respond(HttpResponseStatus.OK, new byte[] {'{', '}'});
        } else {
            headers.set(HttpHeaderNames.ALLOW, allowed);
            refuse(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path takes " + allowed);
        }
        return null;
    }

    void unavailable(String reason, int retryAfterMs) {
        respondRetryable(
                HttpResponseStatus.SERVICE_UNAVAILABLE,
                retryAfterMs,
                Reports.reject(RejectCause.UNREACHABLE, retryAfterMs, null).text("reason", reason));
    }

    @Override
    public void unknown() {
        respondRetryable(HttpResponseStatus.GATEWAY_TIMEOUT, 0, Reports.unknown());
    }

    void refuse(HttpResponseStatus how, String reason) {
        respond(how, Reports.invalid(reason).finish());
    }

    void respond(HttpResponseStatus how, byte[] json) {
        if (answer == null) {
            status = how;
            answer = json;
            peer.hold(json.length);
            peer.markDue();
            markOver();
        }
    }

    /** It has its answer, or will never have a whole one. */
    void markOver() {
        if (!isOver) {
            isOver = true;
            onOver.run();
        }
    }

    boolean isOver() {
        return isOver;
    }

    void whenOver(Runnable step) {
        onOver = step;
        if (isOver) {
            step.run();
        }
    }

    /** Sends the head of an answer that lasts as long as the connection. Returns false if that has closed, as it does after a HEAD. */
    boolean beginEndlessAnswer(CharSequence contentType) {
        abandonQueries.run();
        headers.add(HttpHeaderNames.CONTENT_TYPE, contentType)
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE)
                .add("x-accel-buffering", "no");
        // Clients and proxies pass a chunk on at once, where they would wait to fill a buffer.
        if (takesChunks) {
            headers.add(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
        }
        peer().write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, headers), HEAD_BYTES);
        if (request.method().equals(HttpMethod.HEAD)) {
            peer().close();
        }
        return peer().isOpen();
    }

    static void endEndlessAnswer(Peer peer) {
        peer.write(LastHttpContent.EMPTY_LAST_CONTENT, 0);
        peer.close();
    }

    /** The header counts whole seconds, and 0 would invite a loop without a pause. */
    private void respondRetryable(HttpResponseStatus how, int retryAfterMs, JsonOut message) {
        if (answer == null) {
            headers.setInt(HttpHeaderNames.RETRY_AFTER, Math.max(1, (retryAfterMs + 999) / 1000));
            respond(how, message.finish());
        }
    }
}
