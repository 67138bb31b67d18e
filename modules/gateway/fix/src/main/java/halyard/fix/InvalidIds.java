package halyard.fix;

import halyard.gateway.core.Name;
import halyard.orders.Action;
import halyard.orders.ClientId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one connection's invalid amendments named. The client may already have sent a request that names such a one. But
 * its ID is free, and may mean another order to another connection, or once it is used again.
 */
final class InvalidIds {
    /** However short of memory the gateway is. */
    private static final int MIN_KEPT = 64;

    private final Memory memory;
    /** Oldest first. */
    private final Map<Name, ClientId> namedIds = new LinkedHashMap<>();

    InvalidIds(Memory memory) {
        this.memory = memory;
    }

    boolean isEmpty() {
        return namedIds.isEmpty();
    }

    void add(Action amendment) {
        if (amendment.clientId.isEmpty() || amendment.refId.isEmpty()) {
            return;
        }
        Name name = memory.name(amendment.account, amendment.instrument, amendment.clientId.copy());
        forget(name);
        if (namedIds.size() >= MIN_KEPT && memory.hasTooManyInvalidIds()) {
            forget(namedIds.keySet().iterator().next());
        }
        namedIds.put(name, amendment.refId.copy());
        memory.addInvalidIds(1);
    }

    /** If an action names an invalid amendment, the ID which that one named. */
    @Nullable
    ClientId earlierId(Action action) {
        return namedIds.get(memory.name(action.account, action.instrument, action.refId));
    }

    void forget(Name name) {
        if (namedIds.remove(name) != null) {
            memory.addInvalidIds(-1);
        }
    }

    void clear() {
        memory.addInvalidIds(-namedIds.size());
        namedIds.clear();
    }
}
