package halyard.web.socket;

import halyard.adapter.Host;
import halyard.adapter.TextCore;
import halyard.gateway.pool.PoolThread;
import halyard.web.WebServer;
import halyard.web.WebThreads;
import halyard.web.market.MarketData;
import halyard.web.net.Peer;
import halyard.web.viewers.Viewers;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;

/** Turns HTTP connections into WebSockets, and holds what those share. */
public final class SocketServer {
    static final int MAX_MESSAGE_BYTES = 64 << 10;
    private static final WebSocketDecoderConfig DECODING = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .closeOnProtocolViolation(false) // The client is told why first.
            .build();

    final Host host;
    final PoolThread<WebServer> thread;
    final TextCore text;
    final MarketData market;
    final WebThreads threads;
    final Viewers viewers;
    final int shardCount;

    public SocketServer(Host host, WebThreads threads, TextCore text, Viewers viewers, MarketData market) {
        this.host = host;
        this.threads = threads;
        this.viewers = viewers;
        thread = threads.own();
        this.text = text;
        this.market = market;
        shardCount = host.venue().current().shardCount();
    }

    /** Returns false, having changed nothing, if the request is not a WebSocket's handshake. */
    @SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
    public boolean upgrade(Peer peer, HttpRequest request, boolean isViewer) {
        if (!request.headers().contains(HttpHeaderNames.SEC_WEBSOCKET_VERSION, "13", false) || peer.backlog() > 0) {
            return false;
        }
        var whole = new DefaultFullHttpRequest(
                request.protocolVersion(),
                request.method(),
                request.uri(),
                Unpooled.EMPTY_BUFFER,
                request.headers(),
                EmptyHttpHeaders.INSTANCE);
        var decoder = new FrameDecoder(DECODING);
        var handshaker = new WebSocketServerHandshaker13(request.uri(), null, DECODING) {
            @Override
            protected WebSocketFrameDecoder newWebsocketDecoder() {
                return decoder;
            }
        };
        try {
            handshaker.handshake(peer.channel(), whole);
        } catch (WebSocketHandshakeException e) {
            return false;
        }
        peer.speak(isViewer ? new ViewerSocket(this, peer, decoder) : new SocketConnection(this, peer, decoder));
        return true;
    }

    /** Goes on with a WebSocket that another thread has opened. */
    public void resume(Peer peer) {
        peer.speak(new SocketConnection(this, peer, peer.channel().pipeline().get(FrameDecoder.class)));
        peer.channel().pipeline().addLast(peer);
    }
}
