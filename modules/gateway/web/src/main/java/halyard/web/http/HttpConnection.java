package halyard.web.http;

import halyard.adapter.HeaderLimit;
import halyard.adapter.HttpRules;
import halyard.gateway.directory.Login;
import halyard.gateway.pool.PoolThread;
import halyard.runtime.DetachedChannel;
import halyard.web.net.Peer;
import halyard.web.net.Receiver;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. Pipelined actions start as they arrive, a query waits for the requests before it, and the
 * answers leave in the order of the requests.
 */
public final class HttpConnection implements Peer.Protocol {
    private static final int MAX_BODY_BYTES = 4096;
    private static final int MAX_MASS_QUOTE_BYTES = 32 << 10;
    private static final int MAX_PIPELINED = 1024;
    private static final int MAX_PIPELINED_WITHOUT_KEY = 16;
    private static final long FIRST_REQUEST_LIMIT_NS = 10_000_000_000L;
    private static final long IDLE_LIMIT_NS = 60_000_000_000L;
    /** A long answer goes in pieces, so that a reader's progress shows. */
    private static final int PIECE_BYTES = 64 << 10;

    private static final int HEAD_BYTES = 160;
    private static final byte[] NOTHING = {};
    private static final AsciiString TYPE_OPTIONS = AsciiString.cached("x-content-type-options");
    private static final AsciiString NO_SNIFF = AsciiString.cached("nosniff");

    private final Peer peer;
    private final ActionLine actions;
    private final Runnable abandonQueries = this::abandonQueries;

    private final Api api;
    private final RequestDecoder decoder;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
    private @Nullable HttpRequest head;
    /** Of the request that is being read. */
    private @Nullable Login login;

    private byte[] body = NOTHING;
    private boolean owesContinue;
    private boolean used;
    /** The next request is for another thread, and waits for the answers before it to leave. */
    private boolean awaitsMove;
    /** Reading has paused until the client takes its answers. */
    private boolean awaitsReader;

    private long lastTurnStamp;
    /** No more requests are taken. */
    private boolean ending;
    /** The last answer has been queued. */
    private boolean closing;

    private HttpConnection(Peer peer, Api api) {
        decoder = peer.channel().pipeline().get(RequestDecoder.class);
        this.peer = peer;
        this.api = api;
        actions = new ActionLine(api::later);
    }

    public static void serve(Peer peer, Api api) {
        peer.channel().pipeline().addLast(new RequestDecoder(new HeaderLimit()), new HttpResponseEncoder());
        resume(peer, api);
    }

    /** Goes on with a connection that another thread has served. */
    public static void resume(Peer peer, Api api) {
        var connection = new HttpConnection(peer, api);
        peer.speak(connection, connection::onInputEnded);
        peer.channel().pipeline().addLast(peer);
    }

    @Override
    public void onMessage(Object message) {
        if (ending || !(message instanceof HttpObject part)) {
            return;
        }
        if (part instanceof HttpRequest request) {
            if (api.holdsUntilStart(peer, request)) {
                peer.putBack(request);
                return;
            }
            login = api.loginOf(request);
            if (leavesFor(api.threadFor(request, login), request)) {
                return;
            }
            onHead(request);
        } else if (part.decoderResult().isFailure()) {
            refuseMalformed("its chunks or trailers are malformed, too long or too many");
        }
        if (part instanceof HttpContent content && head != null) {
            onContent(head, content);
        }
    }

    @Override
    public void onTurn() {
        for (Exchange first = exchanges.peek(); first != null && peer.isOpen(); first = exchanges.peek()) {
            if (!first.started && peer.channel().isWritable()) {
                first.started = true;
                Exchange query = first;
                peer.inShare(() -> api.query(query));
            }
            if (first.answer == null) {
                break;
            }
            exchanges.remove();
            send(first, first.answer);
        }
        continueInTurn();
        closing |= ending && exchanges.isEmpty();
        if (awaitsReader) {
            peer.excusePauseSince(lastTurnStamp);
        }
        lastTurnStamp = peer.stamp();
        awaitsReader = !peer.channel().isWritable();
        if (closing) {
            closeOnceSent();
        } else if (awaitsMove && isIdle()) {
            awaitsMove = false;
            peer.setHandling(true);
        } else if (peer.isOpen()) {
            peer.setReading(hasRoom());
        }
    }

    @Override
    public void onSweep() {
        if (awaitsMove) {
            peer.markDue();
        } else if (isIdle() && (closing || idleTimeLeftNs() < 0)) {
            peer.close();
        }
    }

    @Override
    public long restNs() {
        return isIdle() && !closing && !awaitsMove ? idleTimeLeftNs() : 0;
    }

    @Override
    public void onMalformed(DecoderException problem) {
        refuseMalformed(String.valueOf(problem.getMessage()));
    }

    /** Its actions go on, unanswered. */
    @Override
    public void onClosed() {
        abandonQueries();
        exchanges.clear();
    }

    /** No mass cancel waits for them any longer. */
    private void abandonQueries() {
        exchanges.stream().filter(exchange -> exchange.route != null).forEach(Exchange::markOver);
    }

    @Override
    public int keptBytes() {
        return decoder.keptBytes() + (head == null ? 0 : head.uri().length() + body.length);
    }

    /** Returns whether the request is for another thread. A proxy's connection may bring those of many firms. */
    private boolean leavesFor(PoolThread<Receiver> worker, HttpRequest request) {
        if (worker.equals(api.thread)) {
            return false;
        }
        if (isIdle() && peer.channel().isActive()) {
            long dueNs = peer.dueToBeReadNs();
            peer.detach(DetachedChannel.withRequest(peer.channel(), peer, ReferenceCountUtil.retain(request)))
                    .attach(worker.loop(), arrived -> worker.server().takeRequests(arrived, dueNs));
        } else {
            awaitsMove = true;
            peer.putBack(request);
        }
        return true;
    }

    private boolean isIdle() {
        return exchanges.isEmpty() && peer.backlog() == 0;
    }

    private void onHead(HttpRequest request) {
        head = request;
        body = NOTHING;
        HttpRules.Refusal refusal = HttpRules.check(request);
        if (refusal != null) {
            refuseAndEnd(refusal.status(), refusal.reason());
        } else if (HttpUtil.getContentLength(request, 0L) > bodyLimitOf(request)) {
            refuseBody(request);
        } else {
            request.setUri(HttpRules.targetOf(request));
            owesContinue = HttpUtil.is100ContinueExpected(request);
            continueInTurn();
        }
    }

    private void onInputEnded() {
        if (awaitsMove) {
            return; // The next thread hears of it.
        }
        if (head != null) {
            refuseMalformed("it ends in the middle of its body");
        }
        ending = true;
        peer.markDue();
    }

    private void continueInTurn() {
        if (owesContinue && head != null && exchanges.isEmpty()) {
            owesContinue = false;
            peer.write(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE), HEAD_BYTES);
        }
    }

    private void onContent(HttpRequest request, HttpContent content) {
        ByteBuf piece = content.content();
        int length = piece.readableBytes();
        if (body.length + length > bodyLimitOf(request)) {
            refuseBody(request);
            return;
        }
        body = Arrays.copyOf(body, body.length + length);
        piece.readBytes(body, body.length - length, length);
        if (content instanceof LastHttpContent) {
            head = null;
            onRequest(request);
        }
    }

    private void onRequest(HttpRequest request) {
        used = true;
        peer.markHeard();
        if (exchanges.isEmpty() && api.upgrade(peer, request)) {
            return;
        }
        boolean isKeyInDoubt = login == null && api.isKeyInDoubt(request);
        boolean isOneTooMany = peer.isStranger() && login == null && exchanges.size() >= MAX_PIPELINED_WITHOUT_KEY;
        if (isOneTooMany && !isKeyInDoubt) {
            refuseAndEnd(HttpResponseStatus.BAD_REQUEST, "pipeline at most 16 requests without a key");
            return;
        }
        var exchange = new Exchange(peer, abandonQueries, request, login, body.length);
        exchange.isKeyInDoubt = isKeyInDoubt;
        exchange.endsConnection |= isOneTooMany; // Its key may be good, so it is not called invalid.

        exchanges.add(exchange);
        peer.hold(exchange.keptBytes);
        api.accept(exchange, body, actions);
        body = NOTHING;
        ending = exchange.endsConnection;
        if (!exchange.started || !hasRoom()) {
            peer.markDue();
            peer.setReading(hasRoom());
        }
    }

    /** Closing leaves the client only a second to read, so a long answer waits for a later sweep. */
    private void closeOnceSent() {
        peer.channel().flush();
        if (peer.backlog() == 0) {
            peer.close();
        }
    }

    private long idleTimeLeftNs() {
        return (used ? IDLE_LIMIT_NS : FIRST_REQUEST_LIMIT_NS) - peer.silenceNs();
    }

    private boolean hasRoom() {
        return !awaitsMove && exchanges.size() < MAX_PIPELINED && peer.channel().isWritable();
    }

    private void refuseMalformed(String reason) {
        refuseAndEnd(HttpResponseStatus.BAD_REQUEST, "this is not an HTTP/1.1 request: " + reason);
    }

    private static int bodyLimitOf(HttpRequest request) {
        return request.uri().endsWith(Route.MASS_QUOTE.path) ? MAX_MASS_QUOTE_BYTES : MAX_BODY_BYTES;
    }

    private void refuseBody(HttpRequest request) {
        refuseAndEnd(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "a body may have " + bodyLimitOf(request) + " bytes");
    }

    /** The requests before it still get their answers. */
    private void refuseAndEnd(HttpResponseStatus status, String reason) {
        if (!ending) {
            ending = true;
            HttpMethod method = head == null ? HttpMethod.GET : head.method();
            head = null;
            var exchange = new Exchange(
                    peer, abandonQueries, new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, "/"), null, 0);
            peer.hold(exchange.keptBytes);
            exchange.started = true;
            exchange.endsConnection = true;
            exchanges.add(exchange);
            exchange.refuse(status, reason);
        }
    }

    private void send(Exchange exchange, byte[] json) {
        peer.hold(-json.length - exchange.keptBytes);
        HttpHeaders headers = exchange.headers
                .add(HttpHeaderNames.DATE, api.date.now())
                .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .addInt(HttpHeaderNames.CONTENT_LENGTH, json.length)
                .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .add(TYPE_OPTIONS, NO_SNIFF);
        if (exchange.endsConnection) {
            headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
        } else if (!exchange.request.protocolVersion().isKeepAliveDefault()) {
            headers.add(HttpHeaderNames.CONNECTION, HttpHeaderValues.KEEP_ALIVE);
        }
        byte[] content = exchange.request.method().equals(HttpMethod.HEAD) ? NOTHING : json;
        if (content.length <= PIECE_BYTES) {
            ByteBuf whole = Unpooled.wrappedBuffer(content);
            peer.write(
                    new DefaultFullHttpResponse(
                            HttpVersion.HTTP_1_1, exchange.status, whole, headers, EmptyHttpHeaders.INSTANCE),
                    HEAD_BYTES + content.length);
        } else {
            peer.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, exchange.status, headers), HEAD_BYTES);
            for (int from = 0; from < content.length; from += PIECE_BYTES) {
                int length = Math.min(PIECE_BYTES, content.length - from);
                peer.write(new DefaultHttpContent(Unpooled.wrappedBuffer(content, from, length)), length);
            }
            peer.write(LastHttpContent.EMPTY_LAST_CONTENT, 0);
        }
        closing |= exchange.endsConnection;
    }
}
