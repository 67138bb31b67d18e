package halyard.shardprotocol;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.MalformedDataException;
import halyard.orders.SessionKey;
import halyard.orders.Setting;

/**
 * What a Presence message says of one session. It replaces what the same gateway core said before.
 *
 * @param graceMs for cancel-on-disconnect; 0 unless the session is connected, responsive and has asked for it
 * @param logonNs on the gateway's clock; earlier fences don't concern it
 */
public record PresenceEntry(int session, Kind kind, int graceMs, long logonNs, long generation, ProgramStart start) {
    public static final int MAX_IN_A_MESSAGE = 1024;

    public enum Kind {
        GONE,
        /** It hears of the session's fences. A grace period keeps the guard from running out. */
        HERE,
        /** The same, and the grace period is put in force: the session has not gone on elsewhere. */
        ARMS
    }

    private static final Kind[] KINDS = Kind.values();

    public PresenceEntry {
        if (session <= 0
                || SessionKey.number(session) == 0
                || (graceMs != 0 && Setting.Guard.problem(graceMs) != null)) {
            throw new MalformedDataException("a session or its grace period is out of range");
        }
    }

    public static PresenceEntry gone(int session) {
        return new PresenceEntry(session, Kind.GONE, 0, 0, 0, ProgramStart.UNKNOWN);
    }

    /** The primary then asks to be told again. */
    public PresenceEntry unarmed() {
        return kind == Kind.ARMS ? new PresenceEntry(session, Kind.HERE, graceMs, logonNs, generation, start) : this;
    }

    public static PresenceEntry read(ByteReader in) {
        return new PresenceEntry(
                in.readVarInt(),
                ByteReader.constant(KINDS, in.readByte()),
                in.readVarInt(),
                in.readWord(Long.BYTES),
                in.readVarLong(),
                ProgramStart.read(in));
    }

    public void write(ByteWriter out) {
        out.writeVarLong(session);
        out.writeByte(kind.ordinal());
        out.writeVarLong(graceMs);
        out.writeWord(logonNs, Long.BYTES);
        out.writeVarLong(generation);
        start.write(out);
    }
}
