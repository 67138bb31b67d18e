package halyard.web.http;

import halyard.adapter.Host;
import halyard.adapter.HttpDate;
import halyard.adapter.TextCore;
import halyard.gateway.base.FairPlaces;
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
import halyard.web.net.Receiver;
import halyard.web.net.WebThreads;
import halyard.web.socket.SocketServer;
import halyard.web.socket.WebPort;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each request to what answers it. */
public final class Api {
    private static final String BEARER = "Bearer ";
    private static final int KEYLESS_PER_SECOND = 500;
    private static final int LIMIT_RETRY_MS = 100;

    final HttpDate date;
    final PoolThread<Receiver> thread;

    private final Host host;
    private final WebThreads threads;
    private final Viewers viewers;
    private final Loop loop;
    private final TextCore text;
    private final GatewayCore core;
    private final MarketData market;
    private final SocketServer sockets;
    private final SharedSessions sessions;
    private final FillPage.Shared fillPages;
    private final Set<ClearingStream> clearingStreams = new HashSet<>();
    private final FairPlaces timeSearches;
    private final byte[] description = readDescription();
    private final Allowance keylessRequests = new Allowance(KEYLESS_PER_SECOND);

    public Api(WebPort port, SocketServer sockets) {
        host = port.host();
        threads = port.threads();
        viewers = port.viewers();
        thread = threads.own();
        loop = thread.loop();
        text = port.text();
        core = text.core;
        market = port.market();
        this.sockets = sockets;
        date = new HttpDate(loop);
        sessions = new SharedSessions(core, host.limits(), text.meters);
        timeSearches = host.limits().placesOf("searches for a time", StartSearch.MAX_FOR_A_TIME);
        fillPages = new FillPage.Shared(core.shards.length, new ArrayList<>(), text::later);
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

    PoolThread<Receiver> threadFor(HttpRequest request, @Nullable Login login) {
        if (request.uri().startsWith(Route.CLEARING) || request.uri().startsWith(Route.FIRM_ORDERS.path)) {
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
        return key == null ? null : core.logins().findEvenIfStale(key);
    }

    boolean isKeyInDoubt(HttpRequest request) {
        String key = keyOf(request);
        return key != null && !core.isSurelyBad(key);
    }

    /** Starts an action, or refuses a request. It leaves a query for {@link #query}. */
    void accept(Exchange exchange, byte[] body, ActionLine actions) {
        exchange.started = true;
        // Its next request could be an order.
        exchange.endsConnection |= threads.isFeedThread();
        String path = new QueryStringDecoder(exchange.request.uri()).rawPath();
        Route route = exchange.findRoute(path);
        if (route == null) {
            return;
        }
        if (route.isPublic()) {
            // No cookie is ever read, so a page from elsewhere learns only what anyone may.
            exchange.headers.set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*");
        }
        exchange.asked = route;
        boolean keyless = route.isPublic() && !exchange.showsKey && (!route.isForViewers() || viewers.arePublic());
        if (keyless ? !admitKeyless(exchange) : !admit(exchange, body)) {
            return;
        }
        ActionKind kind = route.kind;
        if (!route.isAction() && !keyless && core.logins().areStale()) {
            // An action goes on, since a resubmission is owed its first outcome.
            exchange.reject(RejectCause.UNREACHABLE, LIMIT_RETRY_MS, null);
        } else if (!route.isAction()) {
            exchange.route = route;
            exchange.started = false;
            actions.watch(exchange);
        } else if (path.length() < exchange.request.uri().length()) {
            exchange.invalid("an action takes its fields in the body, and none in the URL");
        } else {
            boolean isShed = kind != null && !kind.isUrgent() && exchange.deadline.isShed();
            exchange.endsConnection |= isShed && exchange.peer().isOverrun();
            actions.add(exchange, kind, () -> onCore(exchange, login -> act(exchange, Fields.ofJson(body), login)));
        }
    }

    void later(Runnable step) {
        text.later(step);
    }

    private void act(Exchange exchange, Fields fields, Login login) {
        Route route = Objects.requireNonNull(exchange.asked);
        if (route == Route.MASS_QUOTE) {
            sessions.use(
                    login,
                    sessionOf(fields),
                    exchange,
                    Requests.isResubmission(fields),
                    session -> session.massQuote(exchange, fields));
        } else if (route == Route.CHANGE_RISK) {
            callRisk(exchange, Risk.change(fields, Action.NO_ATTEMPT, core), login);
        } else if (route.kind == null) {
            MassCancel cancel = Requests.massCancel(fields, core);
            fields.requireAllRead();
            sessions.useUnnamed(login, exchange, session -> session.massCancel(exchange, cancel));
        } else {
            Requests.Attempt attempt = Requests.attempt(route.kind, fields, core);
            int number = sessionOf(fields);
            fields.requireAllRead();
            sessions.use(login, number, exchange, attempt.resubmission(), session -> session.submit(exchange, attempt));
        }
    }

    private static int sessionOf(Fields fields) {
        return (int) fields.number(Field.SESSION, 1, SessionKey.MAX_NUMBER, SharedSessions.DEFAULT_NUMBER);
    }

    private void callRisk(Exchange exchange, Risk.Call call, Login login) {
        sessions.useUnnamed(login, exchange, session -> session.callRisk(exchange, call));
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
            case ORDER_STATUS ->
                onCore(exchange, login -> {
                    Requests.OrderName name = Requests.orderName(fields, core);
                    fields.requireAllRead();
                    sessions.useUnnamed(login, exchange, session -> session.askStatus(exchange, name));
                });
            case OPEN_ORDERS ->
                onCore(exchange, login -> {
                    Requests.Scope scope = Requests.scope(fields, core);
                    fields.requireAllRead();
                    sessions.useUnnamed(login, exchange, session -> session.askOpenOrders(exchange, scope));
                });
            case RISK -> onCore(exchange, login -> callRisk(exchange, Risk.question(fields, core), login));
            case FILLS -> onCore(exchange, login -> FillPage.start(fillPages, requestOf(exchange, login), fields));
            case FIRM_ORDERS, CLEARING_TRADES, CLEARING_ORDERS ->
                onCore(exchange, login -> ClearingStream.start(clearingStreams, requestOf(exchange, login), fields));
            case VENUE -> {
                fields.requireAllRead();
                onCore(exchange, login -> exchange.answer(describeVenue(login)));
            }
            case INSTRUMENTS -> {
                fields.requireAllRead();
                market.instruments(core, exchange, json -> exchange.respond(HttpResponseStatus.OK, json));
            }
            case TRADING_STATUS -> market.tradingStatus(fields, exchange.peer().isStranger(), exchange);
            case DEPTH -> market.depth(fields, exchange.peer().isStranger(), exchange);
            case TRADES -> market.trades(fields, exchange);
            case TICKER -> market.ticker(fields, exchange);
            case CANDLES -> market.candles(fields, exchange);
            case MARKET -> stream(exchange, fields);
            case CUTS -> {
                fields.requireAllRead();
                listCuts(exchange);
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

    private StartSearch.Request requestOf(Exchange exchange, Login login) {
        return new StartSearch.Request(exchange, core, login, timeSearches, text::later, work -> {
            exchange.peer().inShare(() -> onCore(exchange, work));
            loop.wake();
        });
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

    /** A gateway that is out of touch with a shard must not say that it has had no cut. */
    private void listCuts(Exchange exchange) {
        if (Arrays.stream(core.shards).allMatch(shard -> shard.reports.cursors.cuts.areAllKnown())) {
            exchange.answer(Cuts.all(core, core.shards.length));
        } else {
            exchange.reject(RejectCause.UNREACHABLE, LIMIT_RETRY_MS, null);
        }
    }

    private JsonOut describeVenue(Login login) {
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
    private void onCore(Exchange exchange, Consumer<Login> work) {
        exchange.peer().guard(() -> {
            Login login = authenticate(exchange);
            try {
                if (login != null) {
                    work.accept(login);
                }
            } catch (BadRequest e) {
                e.tell(exchange);
            }
        });
    }

    private boolean admit(Exchange exchange, byte[] body) {
        Login login = authenticate(exchange);
        if (login != null && !exchange.peer().admit(login)) {
            exchange.endsConnection = true;
            exchange.turnAway(
                    isResubmission(Objects.requireNonNull(exchange.asked), body), RejectCause.OVERLOAD, LIMIT_RETRY_MS);
            return false;
        }
        return login != null;
    }

    private static boolean isResubmission(Route route, byte[] body) {
        try {
            return (route.kind != null || route == Route.MASS_QUOTE) && Requests.isResubmission(Fields.ofJson(body));
        } catch (BadRequest e) {
            return false;
        }
    }

    private boolean admitKeyless(Exchange exchange) {
        if (!keylessRequests.take(loop.nanoTime())) {
            exchange.reject(RejectCause.OVERLOAD, LIMIT_RETRY_MS, null);
            return false;
        }
        return true;
    }

    private @Nullable Login authenticate(Exchange exchange) {
        Login login = exchange.login == null ? null : core.logins().renew(exchange.login);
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
