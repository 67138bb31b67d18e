package halyard.web.http;

import halyard.gateway.directory.Login;
import halyard.orders.ActionKind;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every path. Those of actions take POST, and the others GET. */
enum Route {
    NEW("/v1/orders", ActionKind.NEW),
    CANCEL("/v1/orders/cancel", ActionKind.CANCEL),
    REDUCE("/v1/orders/reduce", ActionKind.REDUCE),
    REPLACE("/v1/orders/replace", ActionKind.REPLACE),
    MASS_CANCEL("/v1/orders/mass_cancel", null),
    MASS_QUOTE("/v1/quotes", ActionKind.NEW),
    CHANGE_RISK("/v1/risk", null),
    RISK("/v1/risk", null),
    OPEN_ORDERS("/v1/orders", null),
    ORDER_STATUS("/v1/orders/status", null),
    FILLS("/v1/fills", null),
    FIRM_ORDERS("/v1/firm/orders", null),
    CLEARING_TRADES(Route.CLEARING + "trades", null),
    CLEARING_ORDERS(Route.CLEARING + "orders", null),
    VENUE("/v1/venue", null),
    STREAM("/v1/stream", null),
    INSTRUMENTS("/v1/instruments", null),
    TRADING_STATUS("/v1/instruments/status", null),
    DEPTH("/v1/depth", null),
    TRADES("/v1/trades", null),
    MARKET("/v1/market", null),
    TICKER("/v1/ticker", null),
    CANDLES("/v1/candles", null),
    CUTS("/v1/cuts", null),
    OPENAPI("/openapi.json", null);

    static final String CLEARING = "/v1/clearing/";

    static final List<Route> ALL = List.of(values());

    final String path;
    final @Nullable ActionKind kind;

    Route(String path, @Nullable ActionKind kind) {
        this.path = path;
        this.kind = kind;
    }

    HttpMethod method() {
        return isAction() ? HttpMethod.POST : HttpMethod.GET;
    }

    boolean isAction() {
        return kind != null || this == MASS_CANCEL || this == CHANGE_RISK;
    }

    /** Whether it needs no key. A WebSocket shows its key in its first message. */
    boolean isPublic() {
        return switch (this) {
            case STREAM, INSTRUMENTS, TRADING_STATUS, DEPTH, TRADES, CUTS, OPENAPI -> true;
            default -> isForViewers();
        };
    }

    /** Whether it needs a key after all, unless the venue file says otherwise. */
    boolean isForViewers() {
        return this == MARKET || this == TICKER || this == CANDLES;
    }

    /** Why the key's role doesn't allow it, or null. */
    @Nullable
    String barTo(Login login) {
        if (isAction()) {
            return login.barToTrading();
        }
        if (path.startsWith(CLEARING)) {
            return login.barToClearing();
        }
        return isPublic() || this == VENUE ? null : login.barToReading();
    }
}
