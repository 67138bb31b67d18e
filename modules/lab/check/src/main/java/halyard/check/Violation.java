package halyard.check;

import java.util.List;
import java.util.Locale;

/** The breaches of one promise, kind by kind, so that a flood of one kind hides no other. The earliest comes first. */
public record Violation(Promise promise, List<Kind> kinds) {
    /** The first sign of one kind of breach, when in the run a client saw it, and how many there were. */
    public record Kind(long atMicros, String detail, long count) {
        Kind plus(Kind other) {
            Kind first = other.atMicros < atMicros ? other : this;
            return new Kind(first.atMicros, first.detail, count + other.count);
        }

        @Override
        public String toString() {
            return String.format(Locale.ROOT, "(%,d found). The first, at %.3f s: %s", count, atMicros / 1e6, detail);
        }
    }

    public String detail() {
        return kinds.get(0).detail();
    }

    @Override
    public String toString() {
        var text = new StringBuilder(promise + ": BROKEN " + kinds.get(0));
        kinds.stream()
                .skip(1)
                .forEach(kind -> text.append("\n   And in another way ").append(kind));
        return text.toString();
    }
}
