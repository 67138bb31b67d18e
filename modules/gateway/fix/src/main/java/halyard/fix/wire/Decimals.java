package halyard.fix.wire;

import halyard.venue.Step;
import org.jspecify.annotations.Nullable;

/** Remembers the texts of recent prices and quantities. A report has up to six, and most have come before. */
final class Decimals {
    private static final int SLOTS = 1024;

    private record Known(Step step, long count, String text) {}

    private final @Nullable Known[] slots = new Known[SLOTS];

    String format(Step step, long count) {
        int slot = (int) count & (SLOTS - 1);
        Known known = slots[slot];
        if (known == null || known.count != count || !known.step.equals(step)) {
            known = new Known(step, count, step.format(count));
            slots[slot] = known;
        }
        return known.text;
    }
}
