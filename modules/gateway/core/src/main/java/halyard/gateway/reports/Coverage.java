package halyard.gateway.reports;

import halyard.gateway.uplink.EventFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps readers' topics in the {@link EventFilter}, and tells each reader from where the live stream covers it. */
final class Coverage {
    private final EventFilter eventFilter;
    private final List<Reader> uncovered = new ArrayList<>();

    Coverage(EventFilter eventFilter) {
        this.eventFilter = eventFilter;
    }

    /** Has the stream cover a reader soon, if it doesn't at {@code live}. */
    void add(Reader reader, Scan live) {
        if (reader.version == 0) {
            reader.version = eventFilter.add(reader.topics());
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
                eventFilter.release(topic);
            }
        }
    }

    /** Returns whether the stream covers more from {@code live} on. */
    boolean onEcho(long version, Scan live, Consumer<Reader> onCovered) {
        if (!eventFilter.onEcho(version)) {
            return false;
        }
        uncovered.removeIf(reader -> {
            if (!reader.ended && cover(reader, live)) {
                onCovered.accept(reader);
            }
            return reader.ended || reader.coveredFrom != null;
        });
        return true;
    }

    private boolean cover(Reader reader, Scan live) {
        reader.coveredFrom = eventFilter.covers(reader.version) ? live.place() : null;
        return reader.coveredFrom != null;
    }
}
