package halyard.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FreePorts;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HttpServerTest {
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final NettyLoop loop = new NettyLoop("monitor", 0, failures::add);
    private final List<Socket> sockets = new ArrayList<>();
    private int port;

    @BeforeEach
    void start() {
        port = FreePorts.one().port();
        var routes = new Routes("the-key"::equals);
        routes.open("/open", reply -> reply.accept(Reply.OK));
        routes.open(
                "/slow",
                reply -> CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, loop::execute)
                        .execute(() -> reply.accept(Reply.readiness(false))));
        routes.open("/broken", reply -> {
            throw new IllegalStateException("a bug");
        });
        routes.forOperators("/private", reply -> reply.accept(Reply.text(HttpResponseStatus.OK, "secret")));
        ConsoleFiles.serve(routes, () -> List.of("http://other:1"));
        loop.mute();
        loop.start(started -> {
            loop.sockets().listenForClients(new Address("127.0.0.1", port), new HttpServer(routes, loop)::accept);
            return nowNs -> Long.MAX_VALUE;
        });
    }

    @AfterEach
    void stop() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void aRequestMayHaveOnlySoManyHeaders() throws IOException {
        assertThat(ask("GET /open", "a:\r\n".repeat(200) + "b:")).contains("400 Bad Request");
    }

    @Test
    void onlyTheKeyInItsHeaderOpensAPrivatePage() throws IOException {
        assertThat(ask("GET /private", "Authorization: bearer the-key")).contains("200 OK", "secret");

        assertThat(List.of(
                        ask("GET /private"),
                        ask("HEAD /private"),
                        ask("OPTIONS /private"),
                        ask("GET /private?key=the-key"),
                        ask("GET /private", "Authorization: Bearer "),
                        ask("GET /private", "Authorization: Bearer another"),
                        ask("GET /private", "Authorization: the-key")))
                .allSatisfy(answer -> assertThat(answer).contains("401").doesNotContain("secret"));
        assertThat(ask("OPTIONS /private", "Access-Control-Request-Method: GET"))
                .contains("200 OK")
                .doesNotContain("secret");
    }

    @Test
    void thePageMayTalkOnlyToTheVenueAndNoOtherFileIsServed() throws IOException {
        assertThat(ask("GET /"))
                .contains("<title>Halyard", "default-src 'none'", "connect-src 'self' http://other:1\r");
        assertThat(ask("GET /../META-INF/services/halyard.adapter.Adapter")).contains("404");
        assertThat(ask("GET /%zz")).contains("404");
    }

    @Test
    void badRequestsGetAReasonAndTheServerGoesOn() throws IOException {
        assertThat(exchange("not http\r\n\r\n")).contains("400");
        assertThat(ask("GET /open", "Padding: " + "x".repeat(HttpServer.MAX_HEAD_BYTES)))
                .contains("400", "over 8 KB");
        assertThat(ask("GET /open", "Content-Length: many")).contains("400");
        assertThat(ask("POST /open", "Content-Length: 1000000")).contains("413");
        assertThat(ask("DELETE /open")).contains("405");
        assertThat(ask("GET /broken")).isEmpty();

        assertThat(ask("GET /open")).contains("200 OK");
    }

    @Test
    void aConnectionThatAsksTooFastOrWithoutWaitingIsEnded() throws IOException {
        assertThat(exchange("GET /open HTTP/1.1\r\n\r\n".repeat(5 * HttpServer.MAX_REQUESTS_PER_SECOND)))
                .containsOnlyOnce("429 Too Many Requests");
        assertThat(exchange("GET /slow HTTP/1.1\r\n\r\nGET /open HTTP/1.1\r\n\r\n"))
                .contains("not ready", "connection: close")
                .doesNotContain("200 OK");
    }

    @Test
    void aBalancerThatChecksWithOptionsGetsThePagesStatus() throws IOException {
        assertThat(exchange("OPTIONS /slow HTTP/1.0\r\n\r\n")).contains(" 503 ", "Allow: GET, HEAD, OPTIONS");
    }

    @Test
    void aClientThatHasShutItsSendingSideGetsItsAnswer() throws IOException {
        Socket socket = connect();
        socket.getOutputStream().write("GET /slow HTTP/1.1\r\n\r\n".getBytes(UTF_8));
        socket.shutdownOutput();

        assertThat(socket.getInputStream()).asString(UTF_8).endsWith("not ready\n");
    }

    @Test
    void itKeepsTheCommonRulesOfHttp() throws IOException {
        assertThat(ask("GET http://node/open")).contains("200 OK", "date: ");
        assertThat(ask("GET /open", "Host: a", "Host: b")).contains("400");
    }

    @Test
    void idleConnectionsGiveWayToANewOne() throws IOException {
        for (int i = 0; i < HttpServer.MAX_CONNECTIONS; i++) {
            connect();
        }
        assertThat(ask("GET /open")).contains("200 OK");
        assertThat(sockets.get(0).getInputStream().read()).isEqualTo(-1);
    }

    private String ask(String request, String... headers) throws IOException {
        var lines = new ArrayList<>(List.of(request + " HTTP/1.1", "Connection: close"));
        lines.addAll(List.of(headers));
        return exchange(String.join("\r\n", lines) + "\r\n\r\n");
    }

    /** Returns all that comes before the server closes. */
    private String exchange(String sent) throws IOException {
        Socket socket = connect();
        socket.getOutputStream().write(sent.getBytes(UTF_8));
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }

    private Socket connect() throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        sockets.add(socket);
        return socket;
    }
}
