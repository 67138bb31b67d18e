package halyard.fix;

import halyard.orders.ClientId;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A session's open orders by ID alone. The venue's IDs belong to an account and a symbol, but an order manager's belong
 * to its session, so it would take "no such order" under a wrong symbol for the end of a live one.
 */
final class OpenIds {
    /** One ID of one order, in a list of all with the same hash. */
    static final class Entry {
        private final long key;
        private final Order order;
        private @Nullable Entry newer;
        private @Nullable Entry older;

        private Entry(long key, Order order) {
            this.key = key;
            this.order = order;
        }
    }

    private final long seed;
    private final Long2ObjectHashMap<Entry> newest = new Long2ObjectHashMap<>();

    OpenIds(long seed) {
        this.seed = seed;
    }

    Entry add(ClientId id, Order order) {
        var entry = new Entry(id.hash(seed, 0, 0), order);
        Entry older = newest.put(entry.key, entry);
        if (older != null) {
            older.newer = entry;
            entry.older = older;
        }
        return entry;
    }

    void remove(@Nullable Entry entry) {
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
    Order elsewhere(int account, int instrument, ClientId id) {
        for (Entry entry = newest.get(id.hash(seed, 0, 0)); entry != null; entry = entry.older) {
            if (entry.order.name.account != account || entry.order.name.instrument != instrument) {
                return entry.order;
            }
        }
        return null;
    }
}
