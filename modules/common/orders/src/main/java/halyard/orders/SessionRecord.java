package halyard.orders;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one shard's matched state holds of a session.
 *
 * @param position where it was true
 * @param reportNumber of its last report, or 0
 * @param lastReportPosition none of its reports lies past this. For session 0, none of its firm's.
 * @param firmHasFormerNotes whether a release before 0.3.0 kept any of the firm's marks or names among the shard's actions, and
 *     they have yet to be {@linkplain Control.NotesCopied copied}. Its session 0's report number then counts them.
 * @param namesHolders whether the shard has {@link FeatureLevel#SESSION_HOLDERS}. Only an answer to a gateway says so.
 */
public record SessionRecord(
        long position,
        long reportNumber,
        long lastReportPosition,
        boolean firmHasFormerNotes,
        List<Stored> values,
        GuardMarks guardMarks,
        boolean namesHolders) {
    /** The most records that one message may read or write. */
    public static final int MAX_IN_A_MESSAGE = 2048;

    private static final int HAS_FORMER_NOTES = 1;
    private static final int NAMES_HOLDERS = 2;
    private static final int HAS_GUARD_MARK = 4;
    private static final int HAS_UNTIED_ORDERS = 8;
    private static final int HAS_LASTING_MARK = 16;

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

    public SessionRecord(
            long position,
            long reportNumber,
            long lastReportPosition,
            boolean firmHasFormerNotes,
            List<Stored> values) {
        this(position, reportNumber, lastReportPosition, firmHasFormerNotes, values, GuardMarks.NONE, false);
    }

    public static SessionRecord read(ByteReader in) {
        long position = in.readVarLong();
        long reportNumber = in.readVarLong();
        long lastReportPosition = in.readVarLong();
        int flags = in.readByte();
        return new SessionRecord(
                position,
                reportNumber,
                lastReportPosition,
                (flags & HAS_FORMER_NOTES) != 0,
                EncodedLists.readCounted(in, Stored::read),
                new GuardMarks(
                        (flags & HAS_GUARD_MARK) != 0 ? in.readWord(Long.BYTES) : 0,
                        (flags & HAS_LASTING_MARK) != 0 ? in.readVarLong() : 0,
                        (flags & HAS_UNTIED_ORDERS) != 0 ? in.readVarLong() : 0,
                        (flags & HAS_UNTIED_ORDERS) != 0 ? in.readVarLong() : 0),
                (flags & NAMES_HOLDERS) != 0);
    }

    public SessionRecord atLevel(int featureLevel) {
        return new SessionRecord(
                position,
                reportNumber,
                lastReportPosition,
                firmHasFormerNotes,
                values,
                guardMarks,
                featureLevel >= FeatureLevel.SESSION_HOLDERS);
    }

    public void write(ByteWriter out) {
        out.writeVarLong(position);
        out.writeVarLong(reportNumber);
        out.writeVarLong(lastReportPosition);
        boolean hasUntiedOrders = guardMarks.holdersOrder() != 0 || guardMarks.sharersOrder() != 0;
        out.writeByte((firmHasFormerNotes ? HAS_FORMER_NOTES : 0)
                | (namesHolders ? NAMES_HOLDERS : 0)
                | (guardMarks.decided() != 0 ? HAS_GUARD_MARK : 0)
                | (guardMarks.lasting() != 0 ? HAS_LASTING_MARK : 0)
                | (hasUntiedOrders ? HAS_UNTIED_ORDERS : 0));
        EncodedLists.writeCounted(values, Stored::write, out);
        if (guardMarks.decided() != 0) {
            out.writeWord(guardMarks.decided(), Long.BYTES);
        }
        if (guardMarks.lasting() != 0) {
            out.writeVarLong(guardMarks.lasting());
        }
        if (hasUntiedOrders) {
            out.writeVarLong(guardMarks.holdersOrder());
            out.writeVarLong(guardMarks.sharersOrder());
        }
    }

    /** 0 if the slot is empty. */
    public long versionOf(SessionValue.Slot slot) {
        Stored stored = in(slot);
        return stored == null ? 0 : stored.value.version();
    }

    /** The latest. Only a checkpoint has earlier ones too. */
    public @Nullable Stored in(SessionValue.Slot slot) {
        return values.stream()
                .filter(stored -> stored.value.slot() == slot)
                .reduce((earlier, later) -> later)
                .orElse(null);
    }
}
