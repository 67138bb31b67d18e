package halyard.fix.session;

import halyard.gateway.base.Deadline;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The messages that came behind a gap in the numbers. They can't be dropped and asked for again: an engine that goes on
 * sending while it resends may fill over them.
 */
public final class HeldMessages {
    public static final int MAX_BYTES = 256 << 10;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Held(long number, byte[] frame, Deadline deadline) {}

    private final NavigableMap<Long, Held> byNumber = new TreeMap<>();
    private int bytes;

    /** Returns false if there is no room. Of two with one number, the first stays. */
    boolean add(Held message) {
        if (byNumber.putIfAbsent(message.number, message) == null) {
            bytes += message.frame.length;
        }
        return bytes <= MAX_BYTES;
    }

    /** The first, if its number is no higher than this. */
    @Nullable
    Held takeUpTo(long number) {
        Map.Entry<Long, Held> first = byNumber.firstEntry();
        if (first == null || first.getKey() > number) {
            return null;
        }
        byNumber.remove(first.getKey());
        bytes -= first.getValue().frame.length;
        return first.getValue();
    }
}
