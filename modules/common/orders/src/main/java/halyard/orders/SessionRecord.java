package halyard.orders;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's matched state holds of a session.
 *
 * @param position where it was true
 * @param reportNumber of its last report, or 0
 * @param lastReportPosition none of its reports lies past this. For session 0, none of its firm's.
 * @param firmHasFormerNotes whether a release before 0.3.0 kept any of the firm's marks or names among the shard's actions
 */
public record SessionRecord(
        long position, long reportNumber, long lastReportPosition, boolean firmHasFormerNotes, List<Stored> values) {
    /** The most records that one message may read or write. */
    public static final int MAX_IN_A_MESSAGE = 2048;

    /** A value, with the position, epoch and time of the entry that set it. */
    public record Stored(SessionValue value, long position, int epoch, long timeMicros) {
        public static Stored read(ByteReader in) {
            return new Stored(SessionValue.read(in), in.readVarLong(), in.readVarInt(), in.readWord(Long.BYTES));
        }

        public void write(ByteWriter out) {
            value.write(out);
            out.writeVarLong(position);
            out.writeVarLong(epoch);
            out.writeWord(timeMicros, Long.BYTES);
        }
    }

    public static SessionRecord read(ByteReader in) {
        return new SessionRecord(
                in.readVarLong(),
                in.readVarLong(),
                in.readVarLong(),
                in.readByte() != 0,
                EncodedLists.readCounted(in, Stored::read));
    }

    public void write(ByteWriter out) {
        out.writeVarLong(position);
        out.writeVarLong(reportNumber);
        out.writeVarLong(lastReportPosition);
        out.writeByte(firmHasFormerNotes ? 1 : 0);
        EncodedLists.writeCounted(values, Stored::write, out);
    }

    /** 0 if the slot is empty. */
    public long versionOf(SessionValue.Slot slot) {
        Stored stored = in(slot);
        return stored == null ? 0 : stored.value.version();
    }

    public @Nullable Stored in(SessionValue.Slot slot) {
        return values.stream()
                .filter(stored -> stored.value.slot() == slot)
                .findAny()
                .orElse(null);
    }
}
