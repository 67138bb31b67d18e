package halyard.gateway.reports;

import halyard.gateway.uplink.GroupReader;
import org.jspecify.annotations.Nullable;

/**
 * A point in a shard's history. Behind it lie all groups up to {@code position} and all blocks before {@code offset}.
 *
 * @param offset of a block, or {@link #NO_OFFSET}: a client's cursor has only a position
 * @param group set if that block continues a group
 */
public record Place(long position, long offset, GroupReader.@Nullable Progress group) {
    static final long NO_OFFSET = -1;
    public static final Place START = new Place(0, 0, null);

    public static Place after(long position) {
        return new Place(position, NO_OFFSET, null);
    }

    /** Whether a scan that starts at {@code start}, which has an offset, misses nothing that is ahead of this place. */
    boolean isReachedFrom(Place start) {
        return offset >= start.offset
                || position > start.position
                || (position == start.position && start.group == null);
    }

    boolean isBefore(Place other) {
        return position < other.position || (position == other.position && offset < other.offset);
    }

    Place orLater(Place other) {
        return isBefore(other) ? other : this;
    }

    /** This place, after a scan up to {@code end}. */
    Place advancedTo(Place end) {
        if (offset >= end.offset) {
            return this;
        }
        return position <= end.position ? end : new Place(position, end.offset, end.group);
    }
}
