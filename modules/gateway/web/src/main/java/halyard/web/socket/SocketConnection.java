package halyard.web.socket;

import halyard.gateway.core.directory.Login;
import halyard.gateway.core.directory.Logins;
import halyard.gateway.core.session.EndCause;
import halyard.gateway.core.session.LogonOrder;
import halyard.gateway.core.streams.Cursor;
import halyard.gateway.core.streams.Rewind;
import halyard.gateway.pool.PoolThread;
import halyard.runtime.DetachedChannel;
import halyard.web.WebServer;
import halyard.web.json.BadRequest;
import halyard.web.json.Cuts;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Names;
import halyard.web.net.Peer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One WebSocket: its frames, its logon and its end. */
final class SocketConnection implements Peer.Protocol {
    private static final long LOGON_LIMIT_NS = 5_000_000_000L;
    private static final long PING_AFTER_NS = 400_000_000;
    private static final long SILENCE_LIMIT_NS = 10_000_000_000L;
    /** A ping at the end of a backlog comes too late, so a client that is busy reading needs some on the way. */
    private static final int PING_EVERY_BYTES = 16 << 10;

    /** Past this, requests wait for the logon's answer too. */
    private static final int MAX_HELD_BYTES = 64 << 10;

    private static final int CONTROL_BYTES = 128;
    private static final int MAX_CONTROLS_BEFORE_LOGON = 32;
    // A frame's head, from RFC 6455.
    private static final byte FINAL_TEXT = (byte) 0x81;
    private static final byte[] EMPTY_PING = {(byte) 0x89, 0};
    private static final byte LENGTH_IN_SHORT = 126;
    private static final byte LENGTH_IN_LONG = 127;

    final Peer peer;

    private final SocketServer server;
    private final long serial;
    final LogonOrder.Ticket ticket;
    private final ByteBuffer head = ByteBuffer.allocate(2 + Long.BYTES);
    private final FrameDecoder decoder;
    /** The start of a message that comes in fragments. Each is copied, since one of a byte takes hundreds. */
    private @Nullable ByteBuf fragments;

    private int controlsBeforeLogon;
    private int sentSincePing;
    private @Nullable SocketSession session;
    /** What is sent while the logon has no answer, and must follow that. */
    private @Nullable List<byte[]> held;

    private int heldBytes;

    SocketConnection(SocketServer server, Peer peer, FrameDecoder decoder, long serial) {
        this.serial = serial;
        this.decoder = decoder;
        this.server = server;
        this.peer = peer;
        ticket = server.logonOrder.issue(serial, peer::silenceNs);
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
            session.tellOffer();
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
        head.clear().put(FINAL_TEXT);
        if (json.length < LENGTH_IN_SHORT) {
            head.put((byte) json.length);
        } else if (json.length <= 0xFFFF) {
            head.put(LENGTH_IN_SHORT).putShort((short) json.length);
        } else {
            head.put(LENGTH_IN_LONG).putLong(json.length);
        }
        peer.append(head.array(), head.position(), json);
        sentSincePing += json.length;
        if (sentSincePing >= PING_EVERY_BYTES) {
            sentSincePing = 0;
            peer.append(EMPTY_PING, EMPTY_PING.length, new byte[0]);
        }
    }

    void close(Closing cause, String reason) {
        close(cause, cause.status(), reason);
    }

    void refuseCursors(String reason, List<Rewind> rewinds) {
        close(Closing.BAD_CURSOR, Closing.BAD_CURSOR.status(), reason, rewinds);
    }

    @Override
    public void onMessage(Object message) {
        if (session != null) {
            peer.markHeard();
            session.onInput(peer.inputSinceNs());
        }
        if (message instanceof TextWebSocketFrame || message instanceof ContinuationWebSocketFrame) {
            onFragment((WebSocketFrame) message);
        } else if (session == null && ++controlsBeforeLogon > MAX_CONTROLS_BEFORE_LOGON) {
            close(Closing.MALFORMED, "the first message must be a logon");
        } else if (message instanceof PingWebSocketFrame ping) {
            byte[] payload = ByteBufUtil.getBytes(ping.content());
            peer.write(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload)), CONTROL_BYTES);
        } else if (message instanceof CloseWebSocketFrame closing) {
            int code = closing.statusCode();
            end(code < 0 ? new CloseWebSocketFrame() : new CloseWebSocketFrame(code, ""));
        } else if (message instanceof PongWebSocketFrame pong) {
            if (pong.content().readableBytes() == Long.BYTES) {
                peer.excuseUpTo(pong.content().readLong());
            }
        } else {
            close(Closing.MALFORMED, WebSocketCloseStatus.INVALID_MESSAGE_TYPE, "send JSON in text frames");
        }
    }

    @Override
    public void onSweep() {
        if (session == null && peer.silenceNs() > LOGON_LIMIT_NS) {
            close(Closing.SILENT, "no logon came within 5 seconds");
        } else if (peer.silenceNs() > SILENCE_LIMIT_NS) {
            close(Closing.SILENT, "nothing came for 10 seconds; send a ping every second");
        } else if (session != null && peer.isBehind()) {
            // The echo of this shows how far behind the reading is.
            peer.write(new PingWebSocketFrame(Unpooled.copyLong(peer.stamp())), CONTROL_BYTES);
        } else if (session != null && peer.silenceNs() > PING_AFTER_NS) {
            peer.write(new PingWebSocketFrame(), CONTROL_BYTES); // Browsers and most libraries answer by themselves.
        }
    }

    @Override
    public void onMalformed(DecoderException problem) {
        WebSocketCloseStatus status = WebSocketCloseStatus.PROTOCOL_ERROR;
        if (problem instanceof CorruptedWebSocketFrameException corrupted) {
            status = corrupted.closeStatus();
        }
        close(Closing.MALFORMED, status, Objects.requireNonNullElse(problem.getMessage(), status.reasonText()));
    }

    @Override
    public void onClosed() {
        ticket.release();
        if (session != null) {
            session.close();
        }
    }

    @Override
    public int keptBytes() {
        return decoder.keptBytes() + heldBytes + (fragments == null ? 0 : fragments.capacity());
    }

    /** The decoder has checked that a continuation continues something. */
    private void onFragment(WebSocketFrame frame) {
        if (fragments == null && frame.isFinalFragment()) {
            onText(ByteBufUtil.getBytes(frame.content()));
            return;
        }
        ByteBuf whole = fragments == null ? Unpooled.buffer() : fragments;
        fragments = frame.isFinalFragment() ? null : whole;
        if (whole.readableBytes() + frame.content().readableBytes() > SocketServer.MAX_MESSAGE_BYTES) {
            close(Closing.MALFORMED, WebSocketCloseStatus.MESSAGE_TOO_BIG, "a message may have 64 KiB");
            return;
        }
        whole.writeBytes(frame.content());
        if (frame.isFinalFragment()) {
            onText(ByteBufUtil.getBytes(whole));
        }
    }

    private void onText(byte[] json) {
        if (!Fields.isUtf8(json)) {
            close(Closing.MALFORMED, WebSocketCloseStatus.INVALID_PAYLOAD_DATA, "a text frame must be in UTF-8");
        } else if (session != null) {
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
        String problem =
                logon.sameVenue() ? Cursor.problem(logon.cursors(), server.shardCount) : "this is another venue";
        Login login = authenticate(logon);
        if (login == null) {
            return;
        }
        PoolThread<WebServer> worker = server.thread.workerOfFirm(login);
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

    private void leaveFor(PoolThread<WebServer> worker, Login login, Logon logon, byte[] json) {
        var frame = new TextWebSocketFrame(Unpooled.wrappedBuffer(json));
        boolean leaves = server.thread.passLogon(
                login.firm().id(),
                logon.session() == 0 ? -serial : logon.session(), // Any number of connections may be session 0.
                () -> peer.detach(DetachedChannel.withLogon(peer.channel(), peer, frame)),
                worker,
                arrived -> worker.server().takeWebSocket(arrived, serial));
        if (!leaves) {
            close(Closing.UNAVAILABLE, PoolThread.TOO_OFTEN);
        }
    }

    private void open(Login login, Logon logon) {
        LogonOrder.Refusal refusal = ticket.take(login, logon.session(), logon.program(), peer.clockNs());
        if (refusal != null) {
            close(refusal.cause() == EndCause.SUPERSEDED ? Closing.SUPERSEDED : Closing.UNAVAILABLE, refusal.reason());
            return;
        }
        peer.markHeard();
        session = new SocketSession(server, this, server.text.core, login, logon);
        session.onInput(peer.inputSinceNs());
        held = new ArrayList<>();
        if (!session.isHeld()) {
            accept();
        }
    }

    private @Nullable Login authenticate(Logon logon) {
        Login login = server.text.core.authenticate(logon.key());
        String bar = login == null ? Logins.NO_SUCH_KEY : login.barToSession(logon.session());
        if (bar == null) {
            return login;
        }
        if (login != null || server.text.core.logins().isSurelyBad(logon.key())) {
            close(Closing.BAD_KEY, bar);
        } else {
            close(Closing.UNAVAILABLE, Logins.OUT_OF_TOUCH);
        }
        return null;
    }

    private void close(Closing cause, WebSocketCloseStatus status, String reason) {
        close(cause, status, reason, List.of());
    }

    private void close(Closing cause, WebSocketCloseStatus status, String reason, List<Rewind> rewinds) {
        if (peer.isOpen()) {
            held = heldBytes == 0 ? null : held;
            accept();
            send(Cuts.addRewinds(JsonOut.of("close").name("cause", cause).text("reason", reason), rewinds));
            end(new CloseWebSocketFrame(status, Names.of(cause)));
        }
    }

    private void end(CloseWebSocketFrame frame) {
        peer.write(frame, CONTROL_BYTES);
        peer.close();
    }
}
