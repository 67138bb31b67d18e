package halyard.web.socket;

import halyard.web.json.JsonOut;
import halyard.web.net.Peer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The output of a WebSocket with a session. What is sent before the logon's answer waits for that. */
abstract class SessionSocket extends JsonSocket {
    /** A ping at the end of a backlog comes too late, so a client that is busy reading needs some on the way. */
    private static final int PING_EVERY_BYTES = 16 << 10;

    /** Past this, requests wait for the logon's answer too. */
    private static final int MAX_HELD_BYTES = 64 << 10;

    private static final byte[] EMPTY_PING = {(byte) 0x89, 0};

    private static final long PING_AFTER_NS = 400_000_000;

    private final ObjIntConsumer<byte[]> sender = this::send;
    private int sentSincePing;

    /** What is sent while the logon has no answer, and must follow that. */
    private @Nullable List<byte[]> held;

    private int heldBytes;

    SessionSocket(Peer peer, FrameDecoder decoder) {
        super(peer, decoder, "logon", PING_AFTER_NS);
    }

    /** Answers the logon, unless that has been done. */
    abstract void accept();

    void hold() {
        held = new ArrayList<>();
    }

    boolean holdsAny() {
        return heldBytes > 0;
    }

    /** Returns what was held, for the caller to send or drop. */
    List<byte[]> endHold() {
        List<byte[]> later = Objects.requireNonNullElse(held, List.of());
        held = null;
        heldBytes = 0;
        return later;
    }

    void send(JsonOut message) {
        message.finish(sender);
    }

    int backlog() {
        return peer.backlog() + heldBytes;
    }

    boolean isHeld() {
        return held != null;
    }

    void send(byte[] json) {
        send(json, json.length);
    }

    private void send(byte[] json, int length) {
        if (held != null) {
            held.add(Arrays.copyOf(json, length));
            heldBytes += length;
            peer.setHandling(heldBytes <= MAX_HELD_BYTES);
            return;
        }
        sendFrame(json, length);
        sentSincePing += length;
        if (sentSincePing >= PING_EVERY_BYTES) {
            sentSincePing = 0;
            peer.append(EMPTY_PING, EMPTY_PING.length, new byte[0]);
        }
    }

    @Override
    public int keptBytes() {
        return super.keptBytes() + heldBytes;
    }
}
