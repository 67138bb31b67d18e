package halyard.web.net;

import halyard.gateway.base.EndCause;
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

    public static Closing of(EndCause cause) {
        return switch (cause) {
            case TOO_SLOW -> TOO_SLOW;
            case SUPERSEDED -> SUPERSEDED;
            case BAD_CURSOR -> BAD_CURSOR;
            case REVOKED -> BAD_KEY;
            case OUTDATED, UNAVAILABLE -> UNAVAILABLE;
        };
    }

    public WebSocketCloseStatus status() {
        return switch (this) {
            case TOO_SLOW, SILENT, UNAVAILABLE -> WebSocketCloseStatus.TRY_AGAIN_LATER;
            default -> WebSocketCloseStatus.POLICY_VIOLATION;
        };
    }
}
