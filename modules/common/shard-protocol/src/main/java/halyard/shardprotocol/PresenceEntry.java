package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Generation;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import org.jspecify.annotations.Nullable;

/**
 * What a Presence message says of one connection. It replaces what the same gateway core said of that one before.
 *
 * @param connection the core's own number for it
 * @param graceMs that it wants for cancel-on-disconnect, or 0
 * @param request null unless that period is to be put in force at feature level 8. Later there is {@link GuardRequest}.
 * @param leftNs only of {@link Kind#LEFT}, on the gateway's clock
 */
public record PresenceEntry(
        Kind kind,
        int session,
        long connection,
        long generation,
        int graceMs,
        @Nullable Request request,
        long leftNs) {
    public static final int MAX_IN_A_MESSAGE = 1024;

    /** In the answer Unguarded: naming the connection again would not help. */
    public static final long FOR_GOOD = Long.MAX_VALUE;

    public enum Kind {
        CLOSED,
        /** It is open, but doesn't keep a guard from running out: it has no grace period, or is silent. */
        OPEN,
        /** It keeps its session's guard from running out. */
        PRESENT,
        /** Of no connection: the session was present until {@code leftNs}, whatever the primary has been told or has missed. */
        LEFT
    }

    /**
     * A request for cancel-on-disconnect at feature level 8.
     *
     * @param holder its own generation. A connection without one gives the holder that its gateway knew of when it asked.
     * @param disconnect the position of the last one that the connection heard of while it was present, or 0
     */
    public record Request(long holder, long disconnect) {}

    private static final int HAS_REQUEST = 0x40;
    private static final Kind[] KINDS = Kind.values();

    public PresenceEntry {
        if (session <= 0
                || SessionKey.number(session) == 0
                || generation < 0
                || ((graceMs != 0 || request != null) && Setting.Guard.problem(graceMs) != null)) {
            throw new MalformedDataException("a session, its generation or its grace period is out of range");
        }
    }

    public static PresenceEntry left(int session, int graceMs, long leftNs) {
        return new PresenceEntry(Kind.LEFT, session, 0, Generation.NONE, graceMs, null, leftNs);
    }

    public static PresenceEntry read(ByteReader in) {
        int kindAndFlag = in.readByte();
        Kind kind = ByteReader.constant(KINDS, kindAndFlag & ~HAS_REQUEST);
        return new PresenceEntry(
                kind,
                in.readVarInt(),
                in.readVarLong(),
                in.readVarLong(),
                in.readVarInt(),
                (kindAndFlag & HAS_REQUEST) == 0 ? null : new Request(in.readVarLong(), in.readVarLong()),
                kind == Kind.LEFT ? in.readWord(Long.BYTES) : 0);
    }

    public void write(ByteWriter out) {
        out.writeByte(kind.ordinal() | (request == null ? 0 : HAS_REQUEST));
        out.writeVarLong(session);
        out.writeVarLong(connection);
        out.writeVarLong(generation);
        out.writeVarLong(graceMs);
        if (request != null) {
            out.writeVarLong(request.holder);
            out.writeVarLong(request.disconnect);
        }
        if (kind == Kind.LEFT) {
            out.writeWord(leftNs, Long.BYTES);
        }
    }
}
