package halyard.orders;

import java.util.function.IntUnaryOperator;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** A mass quote is one {@linkplain Action#setQuote quote} for each of several instruments, under one client ID. Each is an action of its own. */
public final class MassQuote {
    public static final int MAX_ENTRIES = 100;

    private MassQuote() {}

    /** Why entries with these instruments can't be one mass quote, or null. */
    public static @Nullable String problem(int count, IntUnaryOperator instrumentOfEntry) {
        if (count < 1 || count > MAX_ENTRIES) {
            return "a mass quote must have 1 to " + MAX_ENTRIES + " entries";
        }
        var seen = new IntHashSet(2 * count);
        for (int entry = 0; entry < count; entry++) {
            if (!seen.add(instrumentOfEntry.applyAsInt(entry))) {
                return "a mass quote can name an instrument only once";
            }
        }
        return null;
    }
}
