package halyard.gateway.uplink;

import halyard.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Keeps a new session's attempts off a link until the live stream covers that session, since one that was sequenced
 * unseen would later be called dead. To the rest of the gateway they have been sent, and the link is slow.
 */
final class FilterBarrier {
    @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
    private record Waiting(long version, byte[] frame) {}

    private final List<Waiting> waiting = new ArrayList<>();
    private int bytes;

    int bytes() {
        return bytes;
    }

    void hold(long version, DirectBuffer frame, int length) {
        var copy = new byte[length];
        frame.getBytes(0, copy);
        waiting.add(new Waiting(version, copy));
        bytes += length;
    }

    /** Returns false, having done nothing, if no frame waits. */
    boolean holdBehindAll(DirectBuffer frame, int length) {
        waiting.stream().mapToLong(Waiting::version).max().ifPresent(last -> hold(last, frame, length));
        return !waiting.isEmpty();
    }

    void release(long coveredVersion, Link link) {
        for (Waiting each : waiting) {
            if (each.version <= coveredVersion) {
                link.claim(each.frame.length).putBytes(0, each.frame);
                link.commit(each.frame.length);
                bytes -= each.frame.length;
            }
        }
        waiting.removeIf(each -> each.version <= coveredVersion);
    }

    void clear() {
        waiting.clear();
        bytes = 0;
    }
}
