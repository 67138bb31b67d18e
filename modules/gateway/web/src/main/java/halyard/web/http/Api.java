package halyard.web.http;

import halyard.adapter.Host;
import halyard.adapter.HttpDate;
import halyard.adapter.TextCore;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import halyard.web.WebServer;
import halyard.web.WebThreads;
import halyard.web.json.BadRequest;
import halyard.web.json.Cuts;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Reports;
import halyard.web.json.Requests;
import halyard.web.json.Risk;
import halyard.web.market.MarketData;
import halyard.web.net.Allowance;
import halyard.web.net.Peer;
import halyard.web.socket.SocketServer;
import halyard.web.viewers.Viewers;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Takes each request to what answers it. */
public final class Api {
    /** Where an action's reports go unless it names a session. */
    private static final int DEFAULT_SESSION = SessionKey.MAX_NUMBER;

    private static final String BEARER = "Bearer ";
    private static final int KEYLESS_PER_SECOND = 500;
    private static final int LIMIT_RETRY_MS = 100;

    final HttpDate date;
    final PoolThread<WebServer> thread;

    private final Host host;
    private final WebThreads threads;
    private final Viewers viewers;
    private final Loop loop;
    private final TextCore text;
    private final MarketData market;
    private final SocketServer sockets;
    private final SharedSessions sessions;
    private final FillPage.Shared fillPages;
    private final Set<ClearingStream> clearingStreams = new HashSet<>();
    private final byte[] description = readDescription();
    private final Allowance keylessRequests = new Allowance(KEYLESS_PER_SECOND);

    public Api(Host host, WebThreads threads, TextCore text, Viewers viewers, MarketData market, SocketServer sockets) {
        this.host = host;
        this.threads = threads;
        this.viewers = viewers;
        thread = threads.own();
        loop = thread.loop();
        this.text = text;
        this.market = market;
        this.sockets = sockets;
        date = new HttpDate(loop);
        sessions = new SharedSessions(host.venue().current().shardCount(), host.limits(), text.meters);
        fillPages = new FillPage.Shared(sessions.shardCount, new ArrayList<>(), text::later);
    }

    /** A WebSocket's handshake may have a hurried logon behind it. */
    boolean holdsUntilStart(Peer peer, HttpRequest request) {
        return peer.waitsForStart(text, request.uri().equals(Route.STREAM.path));
    }

    /** Returns whether the connection has become a WebSocket. */
    boolean upgrade(Peer peer, HttpRequest request) {
        boolean isViewer = request.uri().equals(Route.MARKET.path);
        return (isViewer || request.uri().equals(Route.STREAM.path))
                && request.protocolVersion().minorVersion() > 0
                && sockets.upgrade(peer, request, isViewer);
    }

    PoolThread<WebServer> threadFor(HttpRequest request, @Nullable Login login) {
        if (request.uri().startsWith(Route.CLEARING)) {
            return request.uri().startsWith(Route.CLEARING_TRADES.path)
                    ? threads.forClearingTrades()
                    : threads.forClearingOrders();
        }
        if (request.uri().startsWith(Route.MARKET.path)) {
            return threads.forMarketData();
        }
        return login == null ? thread : threads.forOrders(login);
    }

    @Nullable
    Login loginOf(HttpRequest request) {
        String key = keyOf(request);
        return key == null ? null : text.core.logins().findEvenIfStale(key);
    }

    boolean isKeyInDoubt(HttpRequest request) {
        String key = keyOf(request);
        return key != null && !text.core.isSurelyBad(key);
    }

    /** Starts an action, or refuses a request. It leaves a query for {@link #query}. */
    void accept(Exchange exchange, byte[] body) {
        exchange.started = true;
        // Its next request could be an order.
        exchange.endsConnection |= threads.isFeedThread();
        String path = new QueryStringDecoder(exchange.request.uri()).rawPath();
        Route route = Route.of(exchange, path);
        if (route == null) {
            return;
        }
        if (route.isPublic()) {
            // No cookie is ever read, so a page from elsewhere learns only what anyone may.
            exchange.headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        }
        exchange.asked = route;
        boolean keyless = route.isPublic() && !exchange.showsKey && (!route.isForViewers() || viewers.arePublic());
        if (keyless ? !admitKeyless(exchange) : !admit(exchange)) {
            return;
        }
        ActionKind kind = route.kind;
        if (!route.isAction() && !keyless && text.core.logins().areStale()) {
            // An action goes on, since a resubmission is owed its first outcome.
            exchange.reject(RejectCause.UNREACHABLE, LIMIT_RETRY_MS, null);
        } else if (!route.isAction()) {
            exchange.route = route;
            exchange.started = false;
            exchange.connection.actions.watch(exchange);
        } else if (path.length() < exchange.request.uri().length()) {
            exchange.invalid("an action takes its fields in the body, and none in the URL");
        } else {
            boolean isShed = kind != null && !kind.isUrgent() && exchange.deadline.isShed();
            exchange.endsConnection |= isShed && exchange.peer().isOverrun();
            exchange.connection.actions.add(exchange, kind, () -> start(exchange, kind, body));
        }
    }

    void later(Runnable step) {
        text.later(step);
    }

    private void start(Exchange exchange, @Nullable ActionKind kind, byte[] body) {
        if (exchange.asked == Route.MASS_QUOTE) {
            onCore(exchange, (core, login) -> massQuote(exchange, Fields.ofJson(body), core, login));
        } else if (exchange.asked == Route.CHANGE_RISK) {
            onCore(
                    exchange,
                    (core, login) ->
                            callRisk(exchange, Risk.change(Fields.ofJson(body), Action.NO_ATTEMPT, core), core, login));
        } else if (kind == null) {
            onCore(exchange, (core, login) -> massCancel(exchange, Fields.ofJson(body), core, login));
        } else {
            onCore(exchange, (core, login) -> act(exchange, kind, Fields.ofJson(body), core, login));
        }
    }

    void query(Exchange exchange) {
        try {
            query(exchange, Objects.requireNonNull(exchange.route), parameters(exchange));
        } catch (BadRequest e) {
            e.tell(exchange);
        }
        loop.wake(); // The cores have had this turn already.
    }

    private void query(Exchange exchange, Route route, Fields fields) {
        switch (route) {
            case ORDER_STATUS -> onCore(exchange, (core, login) -> askStatus(exchange, fields, core, login));
            case OPEN_ORDERS -> onCore(exchange, (core, login) -> askOpenOrders(exchange, fields, core, login));
            case RISK ->
                onCore(exchange, (core, login) -> callRisk(exchange, Risk.question(fields, core), core, login));
            case FILLS -> onCore(exchange, (core, login) -> FillPage.start(fillPages, exchange, fields, core, login));
            case CLEARING_TRADES, CLEARING_ORDERS ->
                onCore(exchange, (core, login) -> ClearingStream.start(clearingStreams, exchange, fields, core, login));
            case VENUE -> {
                fields.requireAllRead();
                onCore(exchange, (core, login) -> exchange.answer(describeVenue(core, login)));
            }
            case INSTRUMENTS -> {
                fields.requireAllRead();
                market.instruments(text.core, exchange, json -> exchange.respond(HttpResponseStatus.OK, json));
            }
            case TRADING_STATUS -> market.tradingStatus(fields, exchange.connection.peer.isStranger(), exchange);
            case DEPTH -> market.depth(fields, exchange.connection.peer.isStranger(), exchange);
            case TRADES -> market.trades(fields, exchange);
            case TICKER -> market.ticker(fields, exchange);
            case CANDLES -> market.candles(fields, exchange);
            case MARKET -> stream(exchange, fields);
            case CUTS -> {
                fields.requireAllRead();
                listCuts(exchange, text.core);
            }
            case OPENAPI -> exchange.respond(HttpResponseStatus.OK, description);
            default -> {
                exchange.headers
                        .set(HttpHeaderNames.UPGRADE, "websocket")
                        .set(HttpHeaderNames.CONNECTION, HttpHeaderNames.UPGRADE)
                        .set(HttpHeaderNames.SEC_WEBSOCKET_VERSION, 13);
                exchange.refuse(HttpResponseStatus.UPGRADE_REQUIRED, "open this path as a WebSocket, with no query");
            }
        }
    }

    private void stream(Exchange exchange, Fields fields) {
        Login login = exchange.login;
        if (login == null && !viewers.admit(exchange.peer(), null)) {
            exchange.reject(RejectCause.OVERLOAD, LIMIT_RETRY_MS, null);
            return;
        }
        EventStream.start(
                exchange,
                fields,
                viewers,
                () -> login == null ? viewers.arePublic() : host.logins().renew(login) != null);
    }

    private void act(Exchange exchange, ActionKind kind, Fields fields, GatewayCore core, Login login) {
        Requests.Attempt attempt = Requests.attempt(kind, fields, core);
        int number = (int) fields.number(Field.SESSION, 1, SessionKey.MAX_NUMBER, DEFAULT_SESSION);
        fields.requireAllRead();
        SharedSession session = sessions.find(core, login, number, exchange);
        if (session != null) {
            session.submit(exchange, attempt);
        }
    }

    private void massCancel(Exchange exchange, Fields fields, GatewayCore core, Login login) {
        MassCancel cancel = Requests.massCancel(fields, core);
        fields.requireAllRead();
        SharedSession session = sessions.find(core, login, 0, exchange);
        if (session != null) {
            session.massCancel(exchange, cancel);
        }
    }

    private void massQuote(Exchange exchange, Fields fields, GatewayCore core, Login login) {
        int number = (int) fields.number(Field.SESSION, 1, SessionKey.MAX_NUMBER, DEFAULT_SESSION);
        SharedSession session = sessions.find(core, login, number, exchange);
        if (session != null) {
            session.massQuote(exchange, fields);
        }
    }

    private void callRisk(Exchange exchange, Risk.Call call, GatewayCore core, Login login) {
        SharedSession session = sessions.find(core, login, 0, exchange);
        if (session != null) {
            session.callRisk(exchange, call);
        }
    }

    private void askStatus(Exchange exchange, Fields fields, GatewayCore core, Login login) {
        Requests.OrderName name = Requests.orderName(fields, core);
        fields.requireAllRead();
        SharedSession session = sessions.find(core, login, 0, exchange);
        if (session != null) {
            session.askStatus(exchange, name);
        }
    }

    private void askOpenOrders(Exchange exchange, Fields fields, GatewayCore core, Login login) {
        Requests.Scope scope = Requests.scope(fields, core);
        fields.requireAllRead();
        SharedSession session = sessions.find(core, login, 0, exchange);
        if (session != null) {
            session.askOpenOrders(exchange, scope);
        }
    }

    /** A gateway that is out of touch with a shard must not say that it has had no cut. */
    private void listCuts(Exchange exchange, GatewayCore core) {
        if (Arrays.stream(core.shards).allMatch(shard -> shard.reports.cursors.cuts.areAllKnown())) {
            exchange.answer(Cuts.all(core, sessions.shardCount));
        } else {
            exchange.reject(RejectCause.UNREACHABLE, LIMIT_RETRY_MS, null);
        }
    }

    private JsonOut describeVenue(GatewayCore core, Login login) {
        Venue venue = host.venue().current();
        JsonOut out = Reports.welcome("venue", venue, host.site(), login).array("shards");
        for (int shard = 0; shard < venue.shardCount(); shard++) {
            out.object()
                    .integer("shard", shard)
                    .flag("reachable", core.canReach(shard))
                    .end();
        }
        return out;
    }

    /** The key is checked again, since it may have been revoked while the request waited its turn. */
    private void onCore(Exchange exchange, BiConsumer<GatewayCore, Login> work) {
        exchange.peer().guard(() -> {
            Login login = authenticate(exchange);
            try {
                if (login != null) {
                    work.accept(text.core, login);
                }
            } catch (BadRequest e) {
                e.tell(exchange);
            }
        });
    }

    private boolean admit(Exchange exchange) {
        Login login = authenticate(exchange);
        if (login != null && !exchange.peer().admit(login)) {
            exchange.endsConnection = true;
            exchange.reject(RejectCause.OVERLOAD, LIMIT_RETRY_MS, null);
            return false;
        }
        return login != null;
    }

    private boolean admitKeyless(Exchange exchange) {
        if (!keylessRequests.take(loop.nanoTime())) {
            exchange.reject(RejectCause.OVERLOAD, LIMIT_RETRY_MS, null);
            return false;
        }
        return true;
    }

    private @Nullable Login authenticate(Exchange exchange) {
        Login login = exchange.login == null ? null : text.core.logins().renew(exchange.login);
        if (login == null) {
            refuseKey(exchange);
            return null;
        }
        String bar = Objects.requireNonNull(exchange.asked).barTo(login);
        if (bar != null) {
            exchange.refuse(HttpResponseStatus.FORBIDDEN, bar);
            return null;
        }
        return login;
    }

    private void refuseKey(Exchange exchange) {
        if (exchange.isKeyInDoubt) {
            exchange.reject(RejectCause.UNREACHABLE, LIMIT_RETRY_MS, null);
            return;
        }
        exchange.headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        exchange.refuse(
                HttpResponseStatus.UNAUTHORIZED,
                (exchange.showsKey ? Logins.NO_SUCH_KEY + "; " : "")
                        + "send the firm's key as 'Authorization: Bearer KEY'");
    }

    private static @Nullable String keyOf(HttpRequest request) {
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? header.substring(BEARER.length()).strip()
                : null;
    }

    private static Fields parameters(Exchange exchange) {
        try {
            return Fields.ofQuery(QueryStringDecoder.builder()
                    .semicolonIsNormalChar(true)
                    .build(exchange.request.uri())
                    .parameters());
        } catch (IllegalArgumentException e) {
            throw new BadRequest("the query has a malformed percent escape");
        }
    }

    private static byte[] readDescription() {
        try (InputStream in = Objects.requireNonNull(Api.class.getResourceAsStream("openapi.json"))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
