package halyard.web.orders;

import halyard.orders.Action;
import halyard.orders.ClientId;
import java.util.Comparator;

/**
 * A client ID in its scope, as a key. The ID must not change while this is in a map. A firm can choose IDs whose hashes
 * collide, and a hash map stays quick then only if its keys have an order.
 */
public record ScopedId(int account, int instrument, ClientId id) implements Comparable<ScopedId> {
    private static final Comparator<ScopedId> ORDER = Comparator.comparingInt(ScopedId::account)
            .thenComparingInt(ScopedId::instrument)
            .thenComparing(key -> key.id.toString());

    @Override
    public int compareTo(ScopedId other) {
        return ORDER.compare(this, other);
    }

    public static ScopedId of(Action action) {
        return new ScopedId(action.account, action.instrument, action.clientId);
    }
}
