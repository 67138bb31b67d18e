package halyard.web.orders;

import halyard.orders.Action;
import halyard.orders.ClientId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The actions that this port has sent lately, by their IDs. Any of them may have been rejected. */
public final class RecentActions {
    private static final int KEPT = 32_768;

    /** The order is named by the ID of its new, which is null for the new itself. */
    record Sent(@Nullable ClientId order, long atNs) {}

    private final Map<ScopedId, Sent> byId = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<ScopedId, Sent> eldest) {
            return size() > KEPT;
        }
    };

    void add(Action action, long nowNs) {
        byId.put(ScopedId.of(action), new Sent(action.hasRef() ? action.refId : null, nowNs));
    }

    @Nullable
    Sent namedBy(Action action) {
        return byId.get(ScopedId.namedBy(action));
    }
}
