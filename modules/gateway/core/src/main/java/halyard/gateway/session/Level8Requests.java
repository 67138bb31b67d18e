package halyard.gateway.session;

import halyard.gateway.queries.SessionRecords;
import halyard.orders.Generation;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.PresenceEntry.Kind;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Requests for cancel-on-disconnect as a shard takes them before {@link halyard.orders.FeatureLevel#SEEN_GUARDS}: within a
 * connection's presence, and naming the holder and the last disconnect that it knew of. Delete it once no peer is that old.
 */
final class Level8Requests {
    private static final class Request {
        final Attendance entry;

        /** Its own generation, or else the holder that the shard had when it asked. */
        long holder;

        boolean isOwed;
        /** The position of the last disconnect that it heard of while it was present. */
        long disconnect;

        long inheritedGeneration = Generation.NONE;

        Request(Attendance entry) {
            this.entry = entry;
        }

        long generation() {
            return entry.generation == Generation.NONE ? inheritedGeneration : entry.generation;
        }

        /** It takes the other's place in the order, which the shard may or may not have heard of. */
        void succeed(Request earlier) {
            inheritedGeneration = earlier.generation();
            holder = earlier.holder;
            disconnect = Math.max(disconnect, earlier.disconnect);
        }
    }

    private final Long2ObjectHashMap<Request> byConnection = new Long2ObjectHashMap<>();
    /** By session, the latest closed connection whose request is owed. */
    private final Int2ObjectHashMap<Request> closed = new Int2ObjectHashMap<>();

    private final Consumer<Attendance> onChanged;
    private final Consumer<Attendance> onSettled;

    Level8Requests(Consumer<Attendance> onChanged, Consumer<Attendance> onSettled) {
        this.onChanged = onChanged;
        this.onSettled = onSettled;
    }

    void add(Attendance entry, SessionRecords records) {
        Request request = byConnection.computeIfAbsent(entry.connection, (long absent) -> new Request(entry));
        request.holder = entry.generation;
        request.isOwed = true;
        if (entry.generation == Generation.NONE && entry.kind != Kind.CLOSED) {
            records.read(entry.session, record -> onRecord(request, record));
        }
    }

    boolean owes(Attendance entry) {
        Request request = byConnection.get(entry.connection);
        return request != null && request.isOwed;
    }

    /** The higher generation's request stays, unless a connection without one was here after it. */
    void onClosed(Attendance entry) {
        Request request = byConnection.get(entry.connection);
        if (request == null || !request.isOwed) {
            return;
        }
        Request kept = request;
        Request other = closed.get(entry.session);
        if (other != null) {
            Request higher = other.holder > request.holder ? other : request;
            Request lower = other.holder > request.holder ? request : other;
            if (lower.entry.generation == Generation.NONE && lower.entry.leftOrder > higher.entry.leftOrder) {
                lower.succeed(higher);
                onChanged.accept(lower.entry);
                settle(higher.entry);
                kept = lower;
            } else {
                settle(lower.entry);
                kept = higher;
            }
        }
        closed.put(entry.session, kept);
    }

    /** Returns whether to name it again. {@code disconnect} is the one that a request must name, or 0. */
    boolean onUnguarded(Attendance entry, long disconnect) {
        Request request = byConnection.get(entry.connection);
        if (request != null && disconnect > request.disconnect) {
            if (entry.kind != Kind.PRESENT) {
                settle(entry); // Its orders have been cancelled, and the guard must not run out twice.
                return false;
            }
            request.disconnect = disconnect == PresenceEntry.FOR_GOOD ? request.disconnect : disconnect;
        }
        return true;
    }

    void onHolder(int session, long holder) {
        Request request = closed.get(session);
        if (request != null && request.holder < holder) {
            settle(request.entry);
        }
    }

    /** A lost position could pass for a later disconnect, and the guard would run out twice. */
    void onNewEra() {
        byConnection.values().forEach(request -> request.disconnect = 0);
    }

    /** The last primary's word may not have been final. */
    void onNewEpoch() {
        byConnection.values().stream()
                .filter(request -> request.generation() != Generation.NONE)
                .forEach(request -> request.disconnect = 0);
    }

    void settle(Attendance entry) {
        Request request = byConnection.get(entry.connection);
        if (request != null) {
            request.isOwed = false;
            closed.remove(entry.session, request);
            onSettled.accept(entry);
        }
    }

    void forget(Attendance entry) {
        byConnection.remove(entry.connection);
    }

    void clear() {
        byConnection.clear();
        closed.clear();
    }

    PresenceEntry describe(Attendance entry) {
        Request request = byConnection.get(entry.connection);
        boolean asks = request != null && (request.isOwed || (entry.asksForGuard && entry.kind == Kind.PRESENT));
        return new PresenceEntry(
                entry.kind,
                entry.session,
                entry.connection,
                request == null ? entry.generation : request.generation(),
                entry.graceMs,
                request != null && asks
                        ? new PresenceEntry.Request(
                                entry.generation == Generation.NONE ? request.holder : entry.generation,
                                request.disconnect)
                        : null,
                0);
    }

    private static void onRecord(Request request, @Nullable SessionRecord record) {
        if (record != null && request.entry.generation == Generation.NONE && request.entry.kind == Kind.PRESENT) {
            request.holder = record.versionOf(SessionValue.Slot.GENERATION);
            request.disconnect = record.guardMarks().decided();
        }
    }
}
