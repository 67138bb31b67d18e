package halyard.web.socket;

import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.reports.Cursor;
import halyard.runtime.DetachedChannel;
import halyard.web.WebServer;
import halyard.web.json.BadRequest;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.net.Peer;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A WebSocket with a session: its logon, and what waits for the answer to that. */
final class SocketConnection extends JsonSocket {
    private static final long PING_AFTER_NS = 400_000_000;
    /** A ping at the end of a backlog comes too late, so a client that is busy reading needs some on the way. */
    private static final int PING_EVERY_BYTES = 16 << 10;

    /** Past this, requests wait for the logon's answer too. */
    private static final int MAX_HELD_BYTES = 64 << 10;

    private static final byte[] EMPTY_PING = {(byte) 0x89, 0};

    private final SocketServer server;

    private int sentSincePing;
    private @Nullable SocketSession session;
    /** What is sent while the logon has no answer, and must follow that. */
    private @Nullable List<byte[]> held;

    private int heldBytes;
    private boolean isClosedByGateway;

    SocketConnection(SocketServer server, Peer peer, FrameDecoder decoder) {
        super(peer, decoder, "logon", PING_AFTER_NS);
        this.server = server;
    }

    void send(JsonOut message) {
        send(message.finish());
    }

    int backlog() {
        return peer.backlog() + heldBytes;
    }

    boolean isHeld() {
        return held != null;
    }

    /** Answers the logon, unless that has been done. */
    void accept() {
        List<byte[]> later = held;
        if (later != null && session != null) {
            held = null;
            heldBytes = 0;
            session.onAnswer();
            send(session.welcome());
            later.forEach(this::send);
            session.onTick(); // Its heartbeat covers the reports that were held.
            server.text.later(() -> peer.setHandling(true));
        }
    }

    void send(byte[] json) {
        if (held != null) {
            held.add(json);
            heldBytes += json.length;
            peer.setHandling(heldBytes <= MAX_HELD_BYTES);
            return;
        }
        sendFrame(json);
        sentSincePing += json.length;
        if (sentSincePing >= PING_EVERY_BYTES) {
            sentSincePing = 0;
            peer.append(EMPTY_PING, EMPTY_PING.length, new byte[0]);
        }
    }

    @Override
    public void onClosed() {
        if (session != null) {
            session.close(isClosedByGateway);
        }
    }

    @Override
    public int keptBytes() {
        return super.keptBytes() + heldBytes;
    }

    @Override
    boolean isLetIn() {
        return session != null;
    }

    @Override
    void onInput() {
        Objects.requireNonNull(session).onInput(peer.inputSinceNs());
    }

    @Override
    void beforeClose() {
        isClosedByGateway = true;
        held = heldBytes == 0 || (session != null && session.mayBeRefused()) ? null : held;
        accept();
    }

    @Override
    void onText(byte[] json) {
        if (session != null) {
            session.onRequest(json, peer.newDeadline());
        } else {
            try {
                logOn(json);
            } catch (BadRequest e) {
                close(Closing.MALFORMED, e.reason());
            }
        }
    }

    private void logOn(byte[] json) {
        Logon logon =
                Logon.read(Fields.ofJson(json), server.host.venue().current().id());
        if (peer.waitsForStart(server.text, logon.graceMs() != 0)) {
            peer.putBack(frameOf(json));
            return;
        }
        String problem =
                logon.sameVenue() ? Cursor.problem(logon.cursors(), server.shardCount) : "this is another venue";
        Login login = authenticate(logon);
        if (login == null) {
            return;
        }
        PoolThread<WebServer> worker =
                logon.session() == 0 ? server.threads.forMarketData() : server.threads.forOrders(login);
        if (problem != null) {
            close(Closing.BAD_CURSOR, problem);
        } else if (!worker.equals(server.thread)) {
            leaveFor(worker, login, logon, json);
        } else if (!peer.admit(login)) {
            close(Closing.UNAVAILABLE, "this gateway has all the connections that it takes");
        } else {
            open(login, logon);
        }
    }

    private static TextWebSocketFrame frameOf(byte[] json) {
        return new TextWebSocketFrame(Unpooled.wrappedBuffer(json));
    }

    private void leaveFor(PoolThread<WebServer> worker, Login login, Logon logon, byte[] json) {
        TextWebSocketFrame frame = frameOf(json);
        boolean leaves = server.thread.passLogon(
                login.firm().id(),
                logon.session() == 0 ? -peer.serial : logon.session(), // Any number of connections may be session 0.
                () -> peer.detach(DetachedChannel.withLogon(peer.channel(), peer, frame)),
                worker,
                arrived -> worker.server().takeWebSocket(arrived));
        if (!leaves) {
            close(Closing.UNAVAILABLE, PoolThread.TOO_OFTEN);
        }
    }

    private void open(Login login, Logon logon) {
        peer.markHeard();
        session = new SocketSession(server, this, server.text.core, login, logon);
        held = new ArrayList<>();
        peer.waitsForStart(server.text, false);
        if (!session.isHeld()) {
            accept();
        }
    }

    private @Nullable Login authenticate(Logon logon) {
        Login login = server.text.core.logins().findForSession(logon.key(), logon.session());
        String bar = login == null ? Logins.NO_SUCH_KEY : login.barToSession(logon.session());
        if (bar == null) {
            return login;
        }
        if (login != null || server.text.core.isSurelyBad(logon.key())) {
            close(Closing.BAD_KEY, bar);
        } else {
            close(Closing.UNAVAILABLE, Logins.OUT_OF_TOUCH);
        }
        return null;
    }
}
