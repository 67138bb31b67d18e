package halyard.clientprotocol;

import halyard.clientprotocol.sbe.GroupSizeEncodingDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import java.nio.ByteOrder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The shape of a message. SBE's decoders trust their input, so each frame is first measured against this. */
public final class Layout {
    private static final int GROUP_HEADER_LENGTH = GroupSizeEncodingDecoder.ENCODED_LENGTH;

    private final String name;
    private final int blockLength;
    private final List<Integer> groupEntryLengths;
    private final int dataFields;
    private final int dataPrefixLength;
    private boolean entriesEndInId;

    public Layout(String name, int blockLength, List<Integer> groupEntryLengths, int dataFields, int dataPrefixLength) {
        this.name = name;
        this.blockLength = blockLength;
        this.groupEntryLengths = groupEntryLengths;
        this.dataFields = dataFields;
        this.dataPrefixLength = dataPrefixLength;
    }

    /** For a message whose group entries each end in an ID. */
    public static Layout withIdInEachEntry(String name, int blockLength, int entryLength) {
        var layout = new Layout(name, blockLength, List.of(entryLength), 0, 0);
        layout.entriesEndInId = true;
        return layout;
    }

    /** Why the frame can't be this message, or null. A later version may have longer blocks and more at the end. */
    public @Nullable String problem(MessageHeaderDecoder header, DirectBuffer frame, int length) {
        if (header.blockLength() < blockLength) {
            return "the block of a " + name + " has at least " + blockLength + " bytes";
        }
        long end = (long) MessageHeaderDecoder.ENCODED_LENGTH + header.blockLength();
        for (int i = 0; i < groupEntryLengths.size(); i++) {
            if (end + GROUP_HEADER_LENGTH > length) {
                return cutShort();
            }
            int entryLength = unsigned(frame, end, Short.BYTES);
            if (entryLength < groupEntryLengths.get(i)) {
                return "the entries of a group in a " + name + " are too short";
            }
            int count = unsigned(frame, end + Short.BYTES, Short.BYTES);
            end = endOfEntries(frame, length, end + GROUP_HEADER_LENGTH, entryLength, count);
        }
        for (int i = 0; i < dataFields; i++) {
            if (end + dataPrefixLength > length) {
                return cutShort();
            }
            end += dataPrefixLength + unsigned(frame, end, dataPrefixLength);
        }
        if (end > length) {
            return cutShort();
        }
        boolean laterVersion = header.version() > MessageHeaderDecoder.SCHEMA_VERSION;
        return end == length || laterVersion ? null : "a " + name + " has bytes after its end";
    }

    /** Past the frame's length if they don't fit. */
    private long endOfEntries(DirectBuffer frame, int length, long first, int entryLength, int count) {
        if (!entriesEndInId) {
            return first + (long) entryLength * count;
        }
        long end = first;
        for (int i = 0; i < count && end <= length; i++) {
            end += entryLength;
            end += Byte.BYTES + (end < length ? unsigned(frame, end, Byte.BYTES) : 0);
        }
        return end;
    }

    private String cutShort() {
        return "a " + name + " is cut short";
    }

    private static int unsigned(DirectBuffer frame, long offset, int bytes) {
        return bytes == 1
                ? frame.getByte((int) offset) & 0xFF
                : frame.getShort((int) offset, ByteOrder.LITTLE_ENDIAN) & 0xFFFF;
    }
}
