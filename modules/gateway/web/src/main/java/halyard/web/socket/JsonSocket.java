package halyard.web.socket;

import halyard.gateway.reports.Rewind;
import halyard.web.json.Cuts;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Names;
import halyard.web.net.Closing;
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
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A WebSocket of JSON messages: its frames, its pings and its end. */
abstract class JsonSocket implements Peer.Protocol {
    private static final long FIRST_MESSAGE_LIMIT_NS = 5_000_000_000L;
    private static final long SILENCE_LIMIT_NS = 10_000_000_000L;
    private static final int CONTROL_BYTES = 128;
    private static final int MAX_EARLY_CONTROLS = 32;

    // A frame's head, from RFC 6455.
    private static final byte FINAL_TEXT = (byte) 0x81;
    private static final byte LENGTH_IN_SHORT = 126;
    private static final byte LENGTH_IN_LONG = 127;

    final Peer peer;

    private final FrameDecoder decoder;
    private final String firstType;
    private final long pingAfterNs;
    private final ByteBuffer head = ByteBuffer.allocate(2 + Long.BYTES);
    /** The start of a message that comes in fragments. Each is copied, since one of a byte takes hundreds. */
    private @Nullable ByteBuf fragments;

    private int earlyControls;

    /** A message of {@code firstType} must come first. */
    JsonSocket(Peer peer, FrameDecoder decoder, String firstType, long pingAfterNs) {
        this.peer = peer;
        this.decoder = decoder;
        this.firstType = firstType;
        this.pingAfterNs = pingAfterNs;
        peer.allowDirectWrites();
    }

    /** Whether its first message has been taken. */
    abstract boolean isLetIn();

    abstract void onText(byte[] json);

    /** Any frame has come, after the first message. */
    void onInput() {}

    void beforeClose() {}

    final void sendFrame(byte[] json) {
        sendFrame(json, json.length);
    }

    final void sendFrame(byte[] json, int length) {
        head.clear().put(FINAL_TEXT);
        if (length < LENGTH_IN_SHORT) {
            head.put((byte) length);
        } else if (length <= 0xFFFF) {
            head.put(LENGTH_IN_SHORT).putShort((short) length);
        } else {
            head.put(LENGTH_IN_LONG).putLong(length);
        }
        peer.append(head.array(), head.position(), json, length);
    }

    public final void close(Closing cause, String reason) {
        close(cause, cause.status(), reason, List.of());
    }

    final void refuseCursors(String reason, List<Rewind> rewinds) {
        close(Closing.BAD_CURSOR, Closing.BAD_CURSOR.status(), reason, rewinds);
    }

    @Override
    public final void onMessage(Object message) {
        if (isLetIn()) {
            peer.markHeard();
            onInput();
        }
        if (message instanceof TextWebSocketFrame || message instanceof ContinuationWebSocketFrame) {
            onFragment((WebSocketFrame) message);
        } else if (!isLetIn() && ++earlyControls > MAX_EARLY_CONTROLS) {
            close(Closing.MALFORMED, "the first message must be a " + firstType);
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
            refuse(WebSocketCloseStatus.INVALID_MESSAGE_TYPE, "send JSON in text frames");
        }
    }

    @Override
    public final void onSweep() {
        if (!isLetIn() && peer.silenceNs() > FIRST_MESSAGE_LIMIT_NS) {
            close(Closing.SILENT, "no " + firstType + " came within 5 seconds");
        } else if (peer.silenceNs() > SILENCE_LIMIT_NS) {
            close(Closing.SILENT, "nothing came for 10 seconds; send a ping every second");
        } else if (isLetIn() && peer.isBehind()) {
            // The echo of this shows how far behind the reading is.
            peer.write(new PingWebSocketFrame(Unpooled.copyLong(peer.stamp())), CONTROL_BYTES);
        } else if (isLetIn() && peer.silenceNs() > pingAfterNs) {
            peer.write(new PingWebSocketFrame(), CONTROL_BYTES); // Browsers and most libraries answer by themselves.
        }
    }

    @Override
    public final void onMalformed(DecoderException problem) {
        WebSocketCloseStatus status = WebSocketCloseStatus.PROTOCOL_ERROR;
        if (problem instanceof CorruptedWebSocketFrameException corrupted) {
            status = corrupted.closeStatus();
        }
        refuse(status, Objects.requireNonNullElse(problem.getMessage(), status.reasonText()));
    }

    @Override
    public int keptBytes() {
        return decoder.keptBytes() + (fragments == null ? 0 : fragments.capacity());
    }

    /** The decoder has checked that a continuation continues something. */
    private void onFragment(WebSocketFrame frame) {
        if (fragments == null && frame.isFinalFragment()) {
            onWhole(ByteBufUtil.getBytes(frame.content()));
            return;
        }
        ByteBuf whole = fragments == null ? Unpooled.buffer() : fragments;
        fragments = frame.isFinalFragment() ? null : whole;
        if (whole.readableBytes() + frame.content().readableBytes() > FrameDecoder.MAX_MESSAGE_BYTES) {
            refuse(WebSocketCloseStatus.MESSAGE_TOO_BIG, "a message may have 64 KiB");
            return;
        }
        whole.writeBytes(frame.content());
        if (frame.isFinalFragment()) {
            onWhole(ByteBufUtil.getBytes(whole));
        }
    }

    private void onWhole(byte[] json) {
        if (Fields.isUtf8(json)) {
            onText(json);
        } else {
            refuse(WebSocketCloseStatus.INVALID_PAYLOAD_DATA, "a text frame must be in UTF-8");
        }
    }

    private void refuse(WebSocketCloseStatus status, String reason) {
        close(Closing.MALFORMED, status, reason, List.of());
    }

    private void close(Closing cause, WebSocketCloseStatus status, String reason, List<Rewind> rewinds) {
        if (peer.isOpen()) {
            beforeClose();
            sendFrame(Cuts.addRewinds(JsonOut.of("close").name("cause", cause).text("reason", reason), rewinds)
                    .finish());
            end(new CloseWebSocketFrame(status, Names.of(cause)));
        }
    }

    private void end(CloseWebSocketFrame frame) {
        peer.write(frame, CONTROL_BYTES);
        peer.close();
    }
}
