package halyard.web.orders;

import halyard.orders.Action;
import halyard.orders.ClientId;

/** A client ID in its scope, as a key. The ID must not change while this is in a map. */
public record ScopedId(int account, int instrument, ClientId id) {
    public static ScopedId of(Action action) {
        return new ScopedId(action.account, action.instrument, action.clientId);
    }

    static ScopedId namedBy(Action action) {
        return new ScopedId(action.account, action.instrument, action.refId);
    }
}
