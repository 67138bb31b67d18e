package halyard.gateway.binary;

import halyard.gateway.core.GatewayCore;
import halyard.runtime.Link;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Keeps, for a moment, the frames of clients that come before a starting gateway has heard which instruments there are. */
final class EarlyLogons {
    /** With the core's own 1.5 s for an answer, it must stay under the promised 2. */
    private static final long LIMIT_NS = 350_000_000;

    private static final int MAX_BYTES = 16 << 10;

    private static final class Held {
        final Link link;
        final long sinceNs;
        final List<byte[]> frames = new ArrayList<>();
        int bytes;

        Held(Link link, long sinceNs) {
            this.link = link;
            this.sinceNs = sinceNs;
        }
    }

    private final GatewayCore core;
    /** Oldest first. */
    private final Map<Connection, Held> waiting = new LinkedHashMap<>();

    private boolean releasing;

    EarlyLogons(GatewayCore core) {
        this.core = core;
    }

    /** If it returns true, the connection is given the frame again later. */
    boolean holds(Connection connection, Link link, DirectBuffer frame, int length) {
        if (releasing || (!waiting.containsKey(connection) && core.hasListingsToTell())) {
            return false;
        }
        Held held = waiting.computeIfAbsent(connection, first -> new Held(link, core.awakeNs()));
        var copy = new byte[length];
        frame.getBytes(0, copy);
        held.frames.add(copy);
        held.bytes += length + Long.BYTES;
        if (held.bytes > MAX_BYTES) {
            release(connection);
        }
        return true;
    }

    /** Whether the frame being read is one that was held. */
    boolean isReleasing() {
        return releasing;
    }

    void forget(Connection connection) {
        waiting.remove(connection);
    }

    void work() {
        while (!waiting.isEmpty()) {
            Map.Entry<Connection, Held> oldest = waiting.entrySet().iterator().next();
            if (core.awakeNs() - oldest.getValue().sinceNs < LIMIT_NS && !core.hasListingsToTell()) {
                return;
            }
            release(oldest.getKey());
        }
    }

    private void release(Connection connection) {
        Held held = Objects.requireNonNull(waiting.remove(connection));
        releasing = true;
        held.frames.forEach(frame -> connection.onFrame(held.link, new UnsafeBuffer(frame), frame.length));
        releasing = false;
    }
}
