package halyard.web.socket;

import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.reports.Cursor;
import halyard.runtime.DetachedChannel;
import halyard.web.json.BadRequest;
import halyard.web.json.Fields;
import halyard.web.net.Closing;
import halyard.web.net.Peer;
import halyard.web.net.Receiver;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A WebSocket with a session: its logon. */
final class SocketConnection extends SessionSocket {

    private final WebPort port;

    private @Nullable SocketSession session;

    private boolean isClosedByGateway;

    SocketConnection(WebPort port, Peer peer, FrameDecoder decoder) {
        super(peer, decoder);
        this.port = port;
    }

    @Override
    void accept() {
        if (isHeld() && session != null) {
            List<byte[]> later = endHold();
            session.onAnswer();
            send(session.welcome());
            later.forEach(this::send);
            session.onTick(); // Its heartbeat covers the reports that were held.
            port.text().later(() -> peer.setHandling(true));
        }
    }

    @Override
    public void onClosed() {
        if (session != null) {
            session.close(isClosedByGateway);
        }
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
        if (!holdsAny() || (session != null && session.mayBeRefused())) {
            endHold();
        }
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
                Logon.read(Fields.ofJson(json), port.host().venue().current().id());
        if (peer.waitsForStart(port.text(), logon.graceMs() != 0)) {
            peer.putBack(frameOf(json));
            return;
        }
        String problem =
                logon.sameVenue() ? Cursor.problem(logon.cursors(), port.shardCount()) : "this is another venue";
        Login login = authenticate(logon);
        if (login == null) {
            return;
        }
        PoolThread<Receiver> worker = logon.session() == 0
                ? port.threads().forMarketData()
                : port.threads().forOrders(login);
        if (problem != null) {
            close(Closing.BAD_CURSOR, problem);
        } else if (!worker.equals(port.threads().own())) {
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

    private void leaveFor(PoolThread<Receiver> worker, Login login, Logon logon, byte[] json) {
        TextWebSocketFrame frame = frameOf(json);
        boolean leaves = port.threads()
                .own()
                .passLogon(
                        login.firm().id(),
                        logon.session() == 0
                                ? -peer.serial
                                : logon.session(), // Any number of connections may be session 0.
                        () -> peer.detach(DetachedChannel.withLogon(peer.channel(), peer, frame)),
                        worker,
                        arrived -> worker.server().takeWebSocket(arrived));
        if (!leaves) {
            close(Closing.UNAVAILABLE, PoolThread.TOO_OFTEN);
        }
    }

    private void open(Login login, Logon logon) {
        peer.markHeard();
        session = new SocketSession(port, this, login, logon);
        hold();
        peer.waitsForStart(port.text(), false);
        if (!session.isHeld()) {
            accept();
        }
    }

    private @Nullable Login authenticate(Logon logon) {
        Login login = port.core().logins().findForSession(logon.key(), logon.session());
        String bar = login == null ? Logins.NO_SUCH_KEY : login.barToSession(logon.session());
        if (bar == null) {
            return login;
        }
        if (login != null || port.core().isSurelyBad(logon.key())) {
            close(Closing.BAD_KEY, bar);
        } else {
            close(Closing.UNAVAILABLE, Logins.OUT_OF_TOUCH);
        }
        return null;
    }
}
