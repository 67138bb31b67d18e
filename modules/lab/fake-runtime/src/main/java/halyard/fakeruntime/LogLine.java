package halyard.fakeruntime;

import java.util.Locale;

/** What a loop logged, at the world's time. */
public record LogLine(long timeNs, String loop, String text) {
    @Override
    public String toString() {
        return String.format(Locale.ROOT, "%11.6f %s: %s", timeNs / 1e9, loop, text);
    }
}
