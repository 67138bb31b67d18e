package halyard.monitor;

import halyard.adapter.HeaderLimit;
import halyard.adapter.HttpDate;
import halyard.adapter.HttpRules;
import halyard.runtime.Loop;
import halyard.runtime.ReadGate;
import halyard.runtime.Sockets;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;

/** HTTP/1.1 for small pages that are only read. It keeps the limits, and {@link Routes} gives the answers. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
final class HttpServer {
    static final int MAX_CONNECTIONS = 256;
    static final int MAX_REQUESTS_PER_SECOND = 100;
    static final int MAX_HEAD_BYTES = 8192;

    private static final long SECOND_NS = 1_000_000_000;

    private final Routes routes;
    private final Loop loop;
    private final HttpDate date;
    /** The one that has been idle longest comes first. */
    private final Set<SocketChannel> connections = new LinkedHashSet<>();

    HttpServer(Routes routes, Loop loop) {
        this.routes = routes;
        this.loop = loop;
        date = new HttpDate(loop);
    }

    /** Makes room rather than refuse, or idle connections could keep the health checks out. */
    void accept(SocketChannel channel) {
        if (connections.size() == MAX_CONNECTIONS) {
            SocketChannel idlest = connections.iterator().next();
            connections.remove(idlest);
            Sockets.abort(idlest);
        }
        connections.add(channel);
        channel.closeFuture().addListener(closed -> connections.remove(channel));
        var limits =
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_HEAD_BYTES).setMaxHeaderSize(MAX_HEAD_BYTES);
        channel.pipeline().addLast(new HttpServerCodec(new HeaderLimit().applyTo(limits)), new Connection(channel));
    }

    private final class Connection extends SimpleChannelInboundHandler<Object> {
        private final SocketChannel channel;
        private boolean answering;
        private boolean ending;
        private long secondEndsNs;
        private int requestsThisSecond;

        Connection(SocketChannel channel) {
            this.channel = channel;
            ReadGate.of(channel).setAfterInput(this::endOnceAnswered);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (!(message instanceof HttpRequest request) || ending) {
                return;
            }
            HttpRules.Refusal refusal = HttpRules.check(request);
            if (!channel.isWritable()) {
                ending = true;
                Sockets.abort(channel);
            } else if (answering) {
                // Nothing is queued. A client that pipelines sends the rest again when it sees the close.
                endOnceAnswered();
            } else if (refusal != null) {
                refuse(refusal.status(), refusal.reason());
            } else if (HttpUtil.getContentLength(request, 0L) > 0 || HttpUtil.isTransferEncodingChunked(request)) {
                refuse(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "no page here takes a body");
            } else if (isOverRate()) {
                Reply reply = Reply.text(HttpResponseStatus.TOO_MANY_REQUESTS, "over 100 requests in a second");
                send(reply.with("Retry-After", "1"), false);
            } else {
                answer(request);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException || cause instanceof DecoderException)) {
                loop.log("could not answer a request: " + cause);
            }
            channel.close();
        }

        private void answer(HttpRequest request) {
            if (connections.remove(channel)) {
                connections.add(channel);
            }
            answering = true;
            boolean keepAlive = request.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(request);
            routes.answer(request, reply -> send(reply, keepAlive && !ending));
        }

        private void endOnceAnswered() {
            if (!ending && !answering) {
                Sockets.closeGently(channel);
            }
            ending = true;
        }

        private boolean isOverRate() {
            long nowNs = loop.nanoTime();
            if (nowNs >= secondEndsNs) {
                secondEndsNs = nowNs + SECOND_NS;
                requestsThisSecond = 0;
            }
            return ++requestsThisSecond > MAX_REQUESTS_PER_SECOND;
        }

        private void refuse(HttpResponseStatus status, String reason) {
            send(Reply.text(status, reason), false);
        }

        private void send(Reply reply, boolean keepAlive) {
            var response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, reply.status(), Unpooled.wrappedBuffer(reply.body()));
            // Any origin may ask: there are no cookies, so a page gets only what its own key allows.
            response.headers()
                    .set(HttpHeaderNames.DATE, date.now())
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                    .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                    .set("X-Content-Type-Options", "nosniff");
            reply.headers().forEach(response.headers()::set);
            HttpUtil.setContentLength(response, reply.body().length);
            HttpUtil.setKeepAlive(response, keepAlive);
            answering = false;
            channel.writeAndFlush(response);
            if (!keepAlive) {
                ending = true;
                Sockets.closeGently(channel);
            }
        }
    }
}
