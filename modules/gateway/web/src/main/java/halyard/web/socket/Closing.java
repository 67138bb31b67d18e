package halyard.web.socket;

import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;

/** Why a gateway closes a WebSocket. */
public enum Closing {
    MALFORMED,
    BAD_KEY,
    BAD_CURSOR,
    TOO_SLOW,
    SILENT,
    SUPERSEDED,
    UNAVAILABLE;

    WebSocketCloseStatus status() {
        return switch (this) {
            case TOO_SLOW, SILENT, UNAVAILABLE -> WebSocketCloseStatus.TRY_AGAIN_LATER;
            default -> WebSocketCloseStatus.POLICY_VIOLATION;
        };
    }
}
