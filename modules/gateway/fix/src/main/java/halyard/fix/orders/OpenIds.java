package halyard.fix.orders;

import halyard.gateway.core.orders.Name;
import halyard.orders.ClientId;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's open orders, or unanswered requests, by ID alone. The venue's IDs belong to an account and a symbol, but an order manager's belong
 * to its session, so it would take "no such order" under a wrong symbol for the end of a live one.
 */
public final class OpenIds<T> {
    /** One ID of one order, in a list of all with the same hash. */
    public static final class Entry<T> {
        private final long key;
        private final Name scope;
        private final T value;
        private @Nullable Entry<T> newer;
        private @Nullable Entry<T> older;

        private Entry(long key, Name scope, T value) {
            this.key = key;
            this.scope = scope;
            this.value = value;
        }
    }

    private final long seed;
    private final Long2ObjectHashMap<Entry<T>> newest = new Long2ObjectHashMap<>();

    public OpenIds(long seed) {
        this.seed = seed;
    }

    public Entry<T> add(ClientId id, Name scope, T value) {
        var entry = new Entry<>(id.hash(seed, 0, 0), scope, value);
        Entry<T> older = newest.put(entry.key, entry);
        if (older != null) {
            older.newer = entry;
            entry.older = older;
        }
        return entry;
    }

    public void remove(@Nullable Entry<T> entry) {
        if (entry == null) {
            return;
        }
        if (entry.older != null) {
            entry.older.newer = entry.newer;
        }
        if (entry.newer != null) {
            entry.newer.older = entry.older;
        } else if (entry.older == null) {
            newest.remove(entry.key);
        } else {
            newest.put(entry.key, Objects.requireNonNull(entry.older));
        }
    }

    /** One that has this ID under another of the firm's accounts, or another instrument. */
    @Nullable
    public T elsewhere(int account, int instrument, ClientId id) {
        for (Entry<T> entry = newest.get(id.hash(seed, 0, 0)); entry != null; entry = entry.older) {
            if (entry.scope.account != account || entry.scope.instrument != instrument) {
                return entry.value;
            }
        }
        return null;
    }
}
