package halyard.monitor;

import halyard.adapter.HttpRules;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Which page answers a path, and whether it needs an operator's key. */
final class Routes {
    private static final String BEARER = "Bearer ";
    private static final String METHODS = "GET, HEAD, OPTIONS";
    /** A console asks every gateway, so the browser first asks whether it may send the key to another origin. */
    private static final Reply PREFLIGHT = Reply.OK
            .with("Access-Control-Allow-Headers", "Authorization")
            .with("Access-Control-Allow-Methods", METHODS)
            .with("Access-Control-Max-Age", "600");

    private static final Reply UNAUTHORIZED = Reply.text(
                    HttpResponseStatus.UNAUTHORIZED, "send an operator's key in the header 'Authorization: Bearer KEY'")
            .with("WWW-Authenticate", "Bearer");

    /** Replies once: now, or in a later turn of the loop. */
    interface Page {
        void answer(Consumer<Reply> reply);
    }

    private record Route(boolean needsKey, Page page) {}

    private final Map<String, Route> byPath = new HashMap<>();
    private final Predicate<String> isOperatorKey;

    Routes(Predicate<String> isOperatorKey) {
        this.isOperatorKey = isOperatorKey;
    }

    void open(String path, Page page) {
        byPath.put(path, new Route(false, page));
    }

    void forOperators(String path, Page page) {
        byPath.put(path, new Route(true, page));
    }

    void answer(HttpRequest request, Consumer<Reply> reply) {
        Route route = byPath.get(new QueryStringDecoder(HttpRules.targetOf(request)).rawPath());
        HttpMethod method = request.method();
        if (route == null) {
            reply.accept(Reply.text(HttpResponseStatus.NOT_FOUND, "there is no such page"));
        } else if (HttpRules.isPreflight(request)) {
            reply.accept(PREFLIGHT);
        } else if (!method.equals(HttpMethod.GET)
                && !method.equals(HttpMethod.HEAD)
                && !method.equals(HttpMethod.OPTIONS)) {
            reply.accept(
                    Reply.text(HttpResponseStatus.METHOD_NOT_ALLOWED, "use GET").with("Allow", METHODS));
        } else if (route.needsKey && !showsOperatorKey(request)) {
            reply.accept(UNAUTHORIZED);
        } else if (method.equals(HttpMethod.OPTIONS)) {
            route.page.answer(page -> reply.accept(page.with("Allow", METHODS)));
        } else {
            route.page.answer(reply);
        }
    }

    private boolean showsOperatorKey(HttpRequest request) {
        String shown = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return shown.regionMatches(true, 0, BEARER, 0, BEARER.length())
                && isOperatorKey.test(shown.substring(BEARER.length()).strip());
    }
}
