package halyard.orders;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A short text that gateways keep in a {@link SessionRecord}. No engine reads the text.
 *
 * @param version counts the slot's values from 1. Only the next is taken, so a writer can't replace what it hasn't read.
 */
public record SessionValue(int session, Slot slot, long version, String text) {
    public enum Slot {
        /** Whose the session's number is: a FIX name's, or its own. */
        OWNER,
        FIX_MARK,
        DROP_COPY_MARK,
        /** Its version is the holder's {@link Generation}. At feature level 7, its text said when that program had started. */
        GENERATION,
        /** Its version is the greatest {@linkplain Generation#rankOf rank} that has been given, and it has no text. */
        RANK,
        /** Only of feature level 7. Its version becomes {@link GuardMarks#decided}, and the value itself is not kept. */
        GUARD_DATE,
        /** Only 0.4.0 wrote and read it. The latest {@link #MAX_KEPT} values are kept, since the state's hash covers them. */
        FAILED_IDS,
        /** Its version is the first generation that the holder's program has had on this shard, from feature level 8. */
        PROGRAM
    }

    public static final int MAX_KEPT = 128;

    public static final int MAX_TEXT_LENGTH = 255;
    private static final int MAX_LENGTH_WITHOUT_TEXT = 16;
    // Level 7's text of a generation: a start in milliseconds, above these bits of a later rank that had been compared
    // with it.
    private static final Pattern START = Pattern.compile("[0-9a-z]{1,12}");
    private static final int CLEARED_RANK_BITS = 20;
    private static final int START_BITS = 42;

    private static final Slot[] SLOTS = Slot.values();

    public SessionValue {
        if (session <= 0 || SessionKey.number(session) == 0 || version < 1) {
            throw new MalformedDataException("a session's value needs a session and a version");
        }
        if (text.length() > MAX_TEXT_LENGTH || !text.chars().allMatch(each -> each >= ' ' && each <= '~')) {
            throw new MalformedDataException("a session's value is up to 255 printable ASCII characters");
        }
    }

    public static SessionValue generation(int session, long generation) {
        return new SessionValue(session, Slot.GENERATION, generation, "");
    }

    public static SessionValue program(int session, long firstGeneration) {
        return new SessionValue(session, Slot.PROGRAM, firstGeneration, "");
    }

    /** Raises the session's rank by one, or to {@code least} if that is more. */
    public static SessionValue rank(int session, long least) {
        return new SessionValue(session, Slot.RANK, least, "");
    }

    private static SessionValue guardDate(int session, long micros) {
        return new SessionValue(session, Slot.GUARD_DATE, Math.max(1, micros), "");
    }

    /** The {@link Slot#GUARD_DATE}s that a control with that stamp stands for. */
    public static List<SessionValue> guardDatesIn(Control control, long timeMicros) {
        if (control instanceof Control.Disconnect gone) {
            return gone.sessions().stream()
                    .filter(session -> session > 0 && SessionKey.number(session) != 0)
                    .map(session -> guardDate(session, timeMicros))
                    .toList();
        }
        return control instanceof Control.SetSessionValues set
                ? set.values().stream()
                        .filter(value -> value.slot == Slot.GUARD_DATE)
                        .toList()
                : List.of();
    }

    /** What it puts in place of that version of its slot, or null if that stays. Generations may skip numbers. */
    public @Nullable SessionValue after(long lastVersion) {
        return switch (slot) {
            case RANK -> rank(session, Math.max(version, lastVersion + 1));
            case GENERATION -> (version > lastVersion || (version == lastVersion && clearsARank())) ? this : null;
            case PROGRAM -> version > lastVersion ? this : null;
            case GUARD_DATE -> null;
            default -> version == lastVersion + 1 ? this : null;
        };
    }

    /** Level 7 wrote such a generation again at the same version, and that must replay alike. */
    private boolean clearsARank() {
        long packed = START.matcher(text).matches() ? Long.parseLong(text, Character.MAX_RADIX) : 0;
        long startMillis = packed >>> CLEARED_RANK_BITS;
        return startMillis > 0 && startMillis < 1L << START_BITS && packed != startMillis << CLEARED_RANK_BITS;
    }

    public static SessionValue read(ByteReader in) {
        return new SessionValue(
                in.readVarInt(),
                ByteReader.constant(SLOTS, in.readByte()),
                in.readVarLong(),
                ControlCodec.readText(in));
    }

    public void write(ByteWriter out) {
        out.writeVarLong(session);
        out.writeByte(slot.ordinal());
        out.writeVarLong(version);
        ControlCodec.writeText(text, out);
    }

    public int maxEncodedLength() {
        return MAX_LENGTH_WITHOUT_TEXT + text.length();
    }
}
