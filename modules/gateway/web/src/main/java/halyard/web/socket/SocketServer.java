package halyard.web.socket;

import halyard.web.net.Peer;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;

/** Turns HTTP connections into WebSockets. */
public final class SocketServer {

    private static final WebSocketDecoderConfig DECODING = WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(FrameDecoder.MAX_MESSAGE_BYTES)
            .closeOnProtocolViolation(false) // The client is told why first.
            .build();

    private final WebPort port;

    public SocketServer(WebPort port) {
        this.port = port;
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
        peer.speak(isViewer ? new ViewerSocket(port, peer, decoder) : new SocketConnection(port, peer, decoder));
        return true;
    }

    /** Goes on with a WebSocket that another thread has opened. */
    public void resume(Peer peer) {
        peer.speak(new SocketConnection(port, peer, peer.channel().pipeline().get(FrameDecoder.class)));
        peer.channel().pipeline().addLast(peer);
    }
}
