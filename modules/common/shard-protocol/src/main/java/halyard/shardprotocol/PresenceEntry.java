package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import org.jspecify.annotations.Nullable;

/**
 * What a Presence message says of one session. It replaces what the same gateway core said before.
 *
 * @param graceMs for cancel-on-disconnect; 0 unless the session is connected, responsive and has asked for it
 * @param logonNs on the gateway's clock; earlier fences don't concern it
 * @param leftNs only of {@link Kind#LEFT}, on the gateway's clock
 * @param dates of its request for cancel-on-disconnect. Only for a replica that knows {@link FeatureLevel#SESSION_HOLDERS}.
 */
public record PresenceEntry(
        int session,
        Kind kind,
        int graceMs,
        long logonNs,
        long leftNs,
        long generation,
        ProgramStart start,
        @Nullable Dates dates) {
    public static final int MAX_IN_A_MESSAGE = 1024;

    public enum Kind {
        GONE,
        /** It hears of the session's fences. A grace period keeps the guard from running out. */
        HERE,
        /** The same, and the grace period is put in force: the session has not gone on elsewhere. */
        ARMS,
        /** Only the request of a connection that has since closed or fallen silent. It has dates, and replaces nothing. */
        ASKED,
        /** It was here with a grace period until {@code leftNs}. That holds whatever the primary has been told or has missed. */
        LEFT
    }

    /** When the connection asked, and when its client was last known to be there, on the gateway's clock. */
    public record Dates(long askedNs, long heardNs) {}

    private static final int DATED = 0x40;

    private static final Kind[] KINDS = Kind.values();

    public PresenceEntry {
        if (session <= 0
                || SessionKey.number(session) == 0
                || (graceMs != 0 && Setting.Guard.problem(graceMs) != null)) {
            throw new MalformedDataException("a session or its grace period is out of range");
        }
        if (kind == Kind.ASKED && (graceMs == 0 || dates == null)) {
            throw new MalformedDataException("a request lacks its grace period or its dates");
        }
    }

    public PresenceEntry(int session, Kind kind, int graceMs, long logonNs, long generation, ProgramStart start) {
        this(session, kind, graceMs, logonNs, 0, generation, start, null);
    }

    public static PresenceEntry left(int session, int graceMs, long leftNs) {
        return new PresenceEntry(session, Kind.LEFT, graceMs, 0, leftNs, 0, ProgramStart.UNKNOWN, null);
    }

    public static PresenceEntry gone(int session) {
        return new PresenceEntry(session, Kind.GONE, 0, 0, 0, ProgramStart.UNKNOWN);
    }

    public static PresenceEntry read(ByteReader in) {
        int session = in.readVarInt();
        int kindAndFlag = in.readByte();
        return new PresenceEntry(
                session,
                ByteReader.constant(KINDS, kindAndFlag & ~DATED),
                in.readVarInt(),
                in.readWord(Long.BYTES),
                in.readWord(Long.BYTES),
                in.readVarLong(),
                ProgramStart.read(in),
                (kindAndFlag & DATED) == 0 ? null : new Dates(in.readWord(Long.BYTES), in.readWord(Long.BYTES)));
    }

    public void write(ByteWriter out) {
        out.writeVarLong(session);
        out.writeByte(kind.ordinal() | (dates == null ? 0 : DATED));
        out.writeVarLong(graceMs);
        out.writeWord(logonNs, Long.BYTES);
        out.writeWord(leftNs, Long.BYTES);
        out.writeVarLong(generation);
        start.write(out);
        if (dates != null) {
            out.writeWord(dates.askedNs, Long.BYTES);
            out.writeWord(dates.heardNs, Long.BYTES);
        }
    }
}
