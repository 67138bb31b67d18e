package halyard.check;

import java.util.Locale;

/** The first breach of one promise, when in the run a client saw it, and how many signs of a breach there were in all. */
public record Violation(Promise promise, long atMicros, String detail, long count) {
    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%s: BROKEN (%,d found). The first, at %.3f s: %s",
                promise,
                count,
                atMicros / 1e6,
                detail);
    }
}
