package halyard.gateway.core;

import java.util.ArrayList;
import java.util.List;

/** Keeps readers' topics in the {@link Interests}, and tells each reader from where the live stream covers it. */
final class Coverage {
    private final Interests interests;
    private final List<Reader> uncovered = new ArrayList<>();

    Coverage(Interests interests) {
        this.interests = interests;
    }

    /** Has the stream cover a reader soon, if it doesn't at {@code live}. */
    void add(Reader reader, Scan live) {
        if (reader.version == 0) {
            reader.version = interests.add(reader.topics());
            if (!cover(reader, live)) {
                uncovered.add(reader);
            }
        }
    }

    /** A topic stays until the turn ends, so a reader that replaces another leaves no hole. */
    void remove(Reader reader) {
        if (reader.version != 0) {
            reader.version = 0;
            for (int topic : reader.topics()) {
                interests.release(topic);
            }
        }
    }

    /** Returns whether the stream covers more from {@code live} on. */
    boolean onEcho(long version, Scan live) {
        if (!interests.onEcho(version)) {
            return false;
        }
        uncovered.removeIf(reader -> reader.ended || cover(reader, live));
        return true;
    }

    private boolean cover(Reader reader, Scan live) {
        reader.coveredFrom = interests.covers(reader.version) ? live.place() : null;
        return reader.coveredFrom != null;
    }
}
