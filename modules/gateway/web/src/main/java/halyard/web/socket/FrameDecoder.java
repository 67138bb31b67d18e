package halyard.web.socket;

import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;

/** Netty's decoder. It knows what an unfinished frame takes. */
final class FrameDecoder extends WebSocket13FrameDecoder {
    static final int MAX_MESSAGE_BYTES = 64 << 10;

    FrameDecoder(WebSocketDecoderConfig config) {
        super(config);
    }

    int keptBytes() {
        return internalBuffer().capacity();
    }
}
